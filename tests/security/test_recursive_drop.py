"""Each interface drops a fork with all of its descendants."""

import asyncio

import forklog
import mcp
import pytest

from support.cluster import Cluster
from support.http import HttpClient


async def drop_through_mcp(address: str, fork: str) -> object:
    async with mcp.Client(f"http://{address}/mcp") as client:
        result = await client.call_tool("drop_fork", {"name": fork, "recursive": True})
        return result.structured_content


@pytest.mark.parametrize("interface", ["cli", "http", "mcp", "python"])
def test_recursive_drop(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, interface: str
) -> None:
    child, grandchild, sibling = (f"{fork}-{kind}" for kind in ("child", "grandchild", "sibling"))
    for name, parent in ((fork, topic), (child, fork), (grandchild, child), (sibling, topic)):
        api.create_fork(name, parent)

    if interface == "cli":
        assert cluster.run_command("fork", "drop", "--recursive", fork, child)["fork_count"] == 3
    elif interface == "http":
        api.fetch_json("DELETE", f"/v1/forks/{fork}", recursive="true")
    elif interface == "mcp":
        result = asyncio.run(drop_through_mcp(api.address, fork))
        assert result == {"dropped": fork, "fork_count": 3}
    else:
        with forklog.Client(cluster.bootstrap_servers) as client:
            handle = client.get_fork(fork)
            handle.drop(recursive=True)
            with pytest.raises(forklog.NotFoundError):
                handle.drop(recursive=True)

    forks = api.fetch_json("GET", "/v1/forks", topic=topic)["forks"]
    assert [item["name"] for item in forks] == [sibling]
