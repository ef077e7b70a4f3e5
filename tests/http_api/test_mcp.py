"""The MCP server, driven by the official client over HTTP and over standard input and output."""

import base64
import json
import random
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any
from unittest.mock import ANY

import mcp
import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient

pytestmark = pytest.mark.anyio

MAX_RESULT_LENGTH = 60_000


@dataclass
class Agent:
    client: mcp.Client

    async def call_tool(self, tool: str, **arguments: object) -> Any:
        result = await self.client.call_tool(tool, arguments)
        text = result.content[0].text
        assert not result.is_error, text
        assert json.loads(text) == result.structured_content
        assert len(text) < MAX_RESULT_LENGTH
        return result.structured_content

    async def get_error_text(self, tool: str, **arguments: object) -> str:
        result = await self.client.call_tool(tool, arguments)
        assert result.is_error
        return result.content[0].text

    async def collect_pages(self, tool: str, field: str, **arguments: object) -> list[Any]:
        items, cursor = [], None
        while True:
            page = await self.call_tool(tool, cursor=cursor, **arguments)
            items += page[field]
            if not (cursor := page["next_cursor"]):
                return items


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


@pytest.fixture(params=["http", "http-handshake", "stdio"])
async def agent(request: pytest.FixtureRequest, cluster: Cluster) -> AsyncIterator[Agent]:
    node = cluster.get_node(1)
    arguments = ["mcp", "--bootstrap-server", cluster.bootstrap_servers]
    stdio = mcp.StdioServerParameters(command=node.command[0], args=arguments)
    server = stdio if request.param == "stdio" else f"http://{node.http_address}/mcp"
    mode = "legacy" if request.param == "http-handshake" else "auto"
    async with mcp.Client(server, mode=mode) as client:
        yield Agent(client)


async def test_runs_a_what_if_task(
    agent: Agent, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 3)
    stops = ["Hamburg", "Kassel", "Basel"]
    for hour, stop in enumerate(stops):
        for partition in range(3):
            keys = [f"SHP-{partition}-{index}" for index in range(50)]
            event = {"value": json.dumps({"stop": stop}), "timestamp_ms": hour * 3_600_000}
            api.append_records(name, [{"key": key, **event} for key in keys], partition)

    tools = {tool.name: tool for tool in (await agent.client.list_tools()).tools}
    assert all(tool.description for tool in tools.values())
    assert tools["search_records"].annotations.read_only_hint
    assert name in [topic["name"] for topic in await agent.collect_pages("list_topics", "topics")]

    # What if shipment SHP-2-7 had gone from Kassel to Munich?
    for _ in range(2):
        created = await agent.call_tool(
            "create_fork", name=fork, parent=name, at="1970-01-01T02:00:00Z"
        )
    assert (created["parent"], created["owner"]) == (name, "agent-mcp")
    history = await agent.collect_pages(
        "search_records", "records", name=fork, key="SHP-2-7", limit=1
    )
    assert [(json.loads(record["value"])["stop"], record["time"]) for record in history] == [
        ("Hamburg", "1970-01-01T00:00:00.000Z"),
        ("Kassel", "1970-01-01T01:00:00.000Z"),
    ]
    partition = history[0]["partition"]
    reroute = {"key": "SHP-2-7", "value": {"stop": "Munich"}, "headers": {"scenario": "south"}}
    for _ in range(2):
        receipt = await agent.call_tool(
            "append_records", name=fork, partition=partition, records=[reroute], idempotency_key="1"
        )
        assert receipt["base_offset"] == 100
    page = await agent.call_tool("read_records", name=fork, partition=partition, offset=-1)
    assert [(record["value"], record["headers"]) for record in page["records"]] == [
        ('{"stop":"Munich"}', [["scenario", "south"]])
    ]
    found = await agent.call_tool("search_records", name=fork, headers={"scenario": None})
    assert found["records"] == page["records"]

    diff = await agent.call_tool("diff_fork", name=fork)
    assert (diff["fork_offset_count"], diff["parent_offset_count"]) == (1, 150)
    assert [change["fork"]["records"] for change in diff["partitions"]] == [page["records"]]
    assert (await agent.call_tool("describe_topic", name=fork))["record_count"] == 301
    assert await agent.collect_pages("list_forks", "forks", topic=name) == [
        {**created, "expires_at": ANY}
    ]
    await agent.call_tool("drop_fork", name=fork)
    assert "not_found" in await agent.get_error_text("read_records", name=fork, partition=0)
    assert len(api.read_values(name, partition)) == 150


async def test_numbers_are_stored_exactly(
    agent: Agent, api: HttpClient, topic: str, fork: str
) -> None:
    generator = random.Random(1)
    tracking_number = 9400111899223197428490
    value = {"id": tracking_number, "weights": [generator.random() for _ in range(50)]}
    records = [
        {"key": number, "value": value, "headers": {"ids": [number]}}
        for number in (tracking_number, tracking_number + 1)
    ]
    await agent.call_tool("create_fork", name=fork, parent=topic)
    await agent.call_tool("append_records", name=fork, records=records, expected_offset=0)
    expected_text = json.dumps(value, separators=(",", ":"))
    assert api.read_values(fork) == [expected_text] * 2
    for condition in ({"key": tracking_number}, {"headers": {"ids": [tracking_number]}}):
        found = (await agent.call_tool("search_records", name=fork, **condition))["records"]
        assert [(r["key"], r["value"]) for r in found] == [(str(tracking_number), expected_text)]
    diff = await agent.call_tool("diff_fork", name=fork, record_limit=1)
    assert diff["partitions"][0]["fork"]["records"] == found


@pytest.mark.parametrize(
    ("text", "expected_values"),
    [
        ("[1.10, -0, 1E5, 1e400, 2.5e-400]", ["[1.10,-0,1E5,1e400,2.5e-400]"]),
        (r'{"b": "\u00e9 \"", "a": {"base64": 1}}', [r'{"a":{"base64":1},"b":"é \""}']),
        ('"{ \\"a\\": 1.0 }"', ['{ "a": 1.0 }']),
        ("null", [None]),
        pytest.param("[" * 5000 + "]" * 5000, [], id="too-deep"),
    ],
)
def test_json_text_is_stored_as_written(
    api: HttpClient, topic: str, fork: str, text: str, expected_values: list[str | None]
) -> None:
    HttpClient(api.address, {"X-Client-Id": "agent-mcp"}).create_fork(fork, topic)
    arguments = {"name": fork, "records": [{"value": "VALUE"}], "expected_offset": 0}
    parameters = {"name": "append_records", "arguments": arguments}
    message = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": parameters})
    headers = {"Content-Type": "application/json", "Accept": "application/json, text/event-stream"}
    api.send_request("POST", "/mcp", message.replace('"VALUE"', text).encode(), headers)
    assert api.read_values(fork) == expected_values


async def test_bounds_results(agent: Agent, api: HttpClient, topic: str, fork: str) -> None:
    headers = [{"key": f"h{index}", "value": "v" * 1000} for index in range(100)]
    records = [{"key": "k" * 5000, "value": "x" * 100_000, "headers": headers}]
    api.append_records(topic, records + [{"value": "\0" * 1500}] * 200)
    page = await agent.call_tool("read_records", name=topic, partition=0, max_value_bytes=10**9)
    assert (page["records"][0]["is_truncated"], page["records"][0]["value_size"]) == (True, 100_000)
    page = await agent.call_tool("read_records", name=topic, partition=0, offset=1, limit=10_000)
    assert 1 < page["next_offset"] < page["end_offset"]
    binary_value = page["records"][0]["value"]
    assert base64.b64decode(binary_value["base64"]) == bytes(1500)

    await agent.call_tool("create_fork", name=fork, parent=topic, offsets={"0": 0})
    records = [{"value": binary_value}] * 400
    await agent.call_tool("append_records", name=fork, records=records, expected_offset=0)
    assert api.read_values(fork) == ["\0" * 1500] * 400
    diff = await agent.call_tool("diff_fork", name=fork, record_limit=10_000)
    assert diff["fork_offset_count"] == 400


async def test_errors_tell_the_model_what_to_do(agent: Agent, topic: str) -> None:
    append = {"name": topic, "records": [{"value": "x"}]}
    assert "fork" in await agent.get_error_text("append_records", **append, idempotency_key="1")
    assert "idempotency key" in await agent.get_error_text("append_records", **append)
    assert "0 to 0" in await agent.get_error_text("read_records", name=topic, partition=0, offset=9)
    assert "`keys`" in await agent.get_error_text("search_records", name=topic, keys="a")
    assert "-2h" in await agent.get_error_text("search_records", name=topic, since="noon")


async def test_search_refuses_a_list_of_keys(agent: Agent, topic: str, fork: str) -> None:
    await agent.call_tool("create_fork", name=fork, parent=topic)
    record = {"key": ["a", "b"], "value": "x"}
    await agent.call_tool("append_records", name=fork, records=[record], idempotency_key="1")
    text = await agent.get_error_text("search_records", name=fork, key=["a", "b"])
    assert "search once for each element" in text
    page = await agent.call_tool("search_records", name=fork, key='["a","b"]')
    assert len(page["records"]) == 1


async def test_branches_and_promotes(agent: Agent, api: HttpClient, topic: str, fork: str) -> None:
    branch = await agent.call_tool("create_branch", name=fork, topics=[topic])
    assert "bootstrap.servers" in branch["kafka_config"]
    append = {"records": [{"key": "k", "value": "v"}], "idempotency_key": "1"}
    await agent.call_tool("append_records", name=f"{fork}:{topic}", **append)
    await agent.call_tool("drop_branch", name=fork)

    agent_api = HttpClient(api.address, {"X-Client-Id": "agent-mcp"})
    agent_api.create_fork(f"{fork}-plan", topic, configs={"fork.promote.enable": "true"})
    await agent.call_tool("create_fork", name=f"{fork}-step", parent=f"{fork}-plan")
    await agent.call_tool("append_records", name=f"{fork}-step", **append)
    assert (await agent.call_tool("promote_fork", name=f"{fork}-step"))["status"] == "promoted"
    assert "forbidden" in await agent.get_error_text("promote_fork", name=f"{fork}-plan")
    assert (api.read_values(f"{fork}-plan"), api.read_values(topic)) == (["v"], [])
