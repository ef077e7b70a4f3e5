"""The manual's main example: `examples/router.py` reruns the last 20 minutes with one edit."""

import contextlib
import json
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import confluent_kafka
import forklog
import mcp
import pytest

from support.clocks import ShiftedClocks
from support.cluster import Cluster
from support.commands import run_command_with_input
from support.http import HttpClient
from support.waiting import TIMEOUT_S, wait_until

ROUTER_PATH = Path(__file__).parents[2] / "examples/router.py"
PARTITION_COUNT = 3
EARLY_COUNT, TOTAL_COUNT = 100, 400
EDITED_KEY = "SHP-250"
# A route is "route of " and its shipment.
COMPARISON_SQL = """
WITH delays AS (
  SELECT 'original' AS run, substr(value, 10) ->> 'lane' AS lane,
    sum(substr(value, 10) ->> 'delay_minutes') AS minutes FROM routes GROUP BY lane
  UNION ALL
  SELECT 'rerun', substr(value, 10) ->> 'lane' AS lane,
    sum(substr(value, 10) ->> 'delay_minutes') FROM "{rerun}" GROUP BY lane
)
SELECT lane, sum(iif(run = 'rerun', minutes, -minutes)) AS added_minutes
FROM delays GROUP BY lane ORDER BY lane
"""


def create_shipment(index: int, delay_minutes: int | None = None) -> str:
    delay_minutes = index % 10 if delay_minutes is None else delay_minutes
    fields = {"delay_minutes": delay_minutes, "lane": f"lane-{index % 2}"}
    return json.dumps(fields, separators=(",", ":"))


@contextlib.contextmanager
def run_router(kafka_config: dict[str, str]) -> Iterator[None]:
    with subprocess.Popen([sys.executable, ROUTER_PATH], stdin=subprocess.PIPE) as process:
        try:
            assert process.stdin
            process.stdin.write(json.dumps(kafka_config).encode())
            process.stdin.close()
            yield
        finally:
            process.terminate()
    assert process.returncode == 0


def wait_for_record_count(api: HttpClient, name: str, expected_count: int) -> None:
    def has_all_records() -> bool:
        return bool(api.fetch_json("GET", f"/v1/topics/{name}")["record_count"] >= expected_count)

    wait_until(has_all_records, f"{expected_count} records in {name}")


def read_values_by_key(api: HttpClient, name: str) -> list[tuple[str, str]]:
    return sorted((record["key"], record["value"]) for record in api.search_records(name))


@dataclass
class Production:
    cluster: Cluster
    api: HttpClient
    # The partition and the offset of the shipment with EDITED_KEY.
    position: dict[str, int]

    def create_edit(self) -> dict[str, Any]:
        record = {"value": create_shipment(250, 400)}
        return {"topic": "shipments", **self.position, "operation": "replace", "record": record}


@pytest.fixture(scope="module")
def production(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Production]:
    """The router has processed some shipments over 20 minutes ago, and the others since."""
    directory = tmp_path_factory.mktemp("rerun")
    with contextlib.closing(Cluster(directory, {})) as cluster:
        cluster.create_nodes(1)
        clocks = ShiftedClocks(directory, ["REALTIME"])
        clocks.preload_library(cluster.get_node())
        clocks.set_lag_ns(21 * 60 * 10**9)
        cluster.initialize()
        cluster.wait_until_healthy()
        api = cluster.open_failover_http()
        for name in ("shipments", "routes"):
            cluster.create_topic(name, PARTITION_COUNT)

        def route_shipments(indexes: range, partition_count: int) -> None:
            for partition in range(partition_count):
                selected = indexes[partition::partition_count]
                records = [{"key": f"SHP-{i}", "value": create_shipment(i)} for i in selected]
                api.append_records("shipments", records, partition)
            with run_router({"bootstrap.servers": cluster.bootstrap_servers}):
                wait_for_record_count(api, "routes", indexes.stop)

        def has_final_branch_point() -> bool:
            options = {"timestamp": "-1ms", "copy_groups": ["router"]}
            body = {**options, "rerun_topics": ["shipments"]}
            reply = api.send_request("POST", "/v1/branches", body).parse_json()
            is_group_copied = reply.get("copied_group_count") == 1
            return bool(is_group_copied and reply.get("uncommitted_record_count") == 0)

        # The group has no offset in the last partition at the branch point.
        route_shipments(range(EARLY_COUNT), PARTITION_COUNT - 1)
        wait_until(has_final_branch_point, "a branch point without lag", interval_s=0.5)
        cluster.stop_nodes(cluster.nodes)
        clocks.set_lag_ns(0)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_healthy()
        route_shipments(range(EARLY_COUNT, TOTAL_COUNT), PARTITION_COUNT)
        [record] = api.search_records("shipments", key=EDITED_KEY)
        yield Production(cluster, api, {name: record[name] for name in ("partition", "offset")})


@pytest.mark.anyio
@pytest.mark.parametrize("anyio_backend", ["asyncio"])
async def test_agent_reruns_the_router_with_one_replaced_input(production: Production) -> None:
    api, called_tools = production.api, []

    async def call_tool(tool: str, **arguments: object) -> Any:
        called_tools.append(tool)
        result = await agent.call_tool(tool, arguments)
        assert not result.is_error, result.content
        return result.structured_content

    async with mcp.Client(f"http://{api.address}/mcp") as agent:
        [found] = (await call_tool("search_records", name="shipments", key=EDITED_KEY))["records"]
        edit = {
            "topic": "shipments",
            "partition": found["partition"],
            "offset": found["offset"],
            "operation": "replace",
            "record": {"value": {"lane": "lane-0", "delay_minutes": 400}},
        }
        branch = await call_tool(
            "create_branch",
            topics=["routes"],
            at="-20m",
            copy_groups=["router"],
            rerun_topics=["shipments"],
            edits=[edit],
        )
        routes = f"{branch['name']}:routes"
        assert api.fetch_json("GET", f"/v1/topics/{routes}")["record_count"] == EARLY_COUNT
        with run_router(branch["kafka_config"]):
            wait_for_record_count(api, routes, TOTAL_COUNT)

        original, rerun = read_values_by_key(api, "routes"), read_values_by_key(api, routes)
        assert len(original) == len(rerun) == TOTAL_COUNT
        [(key, value)] = set(rerun) - set(original)
        assert key == EDITED_KEY and '"delay_minutes":400' in value

        diff = await call_tool("diff_fork", name=routes, compare="content")
        [pair] = diff["differences"]
        assert diff["equal_record_count"] == TOTAL_COUNT - EARLY_COUNT - 1
        assert [(pair[side]["key"], pair[side]["value"]) for side in ("parent", "fork")] == [
            (EDITED_KEY, f"route of {create_shipment(250)}"),
            (EDITED_KEY, f"route of {create_shipment(250, 400)}"),
        ]
        comparison = await call_tool("query_records", sql=COMPARISON_SQL.format(rerun=routes))
        assert comparison["rows"] == [["lane-0", 400], ["lane-1", 0]]
        await call_tool("drop_branch", name=branch["name"])
    assert len(called_tools) <= 6


def test_command_and_python_create_the_same_rerun(production: Production) -> None:
    cluster, api, edit = production.cluster, production.api, production.create_edit()
    flags = ["--topics=routes", "--at=-20m", "--copy-groups=router", "--rerun=shipments"]
    arguments = ["branch", "create", "by-command", *flags, "--edits=-", "--history=1h"]
    result = run_command_with_input(cluster, arguments, json.dumps(edit).encode())
    assert b"It reruns shipments, of which 0 records" in result.stdout, result.stderr
    edited = {**dict(read_values_by_key(api, "shipments")), EDITED_KEY: edit["record"]["value"]}
    with (
        forklog.Client(cluster.bootstrap_servers) as client,
        client.branch(
            ["routes"],
            at="-20m",
            copy_groups="router",
            rerun_topics="shipments",
            edits=[edit],
            mode="continuous",
        ) as branch,
    ):
        for name in ("by-command", branch.name):
            assert read_values_by_key(api, f"{name}:shipments") == sorted(edited.items())
            assert len(api.search_records(f"{name}:routes")) == EARLY_COUNT
        config = {**branch.kafka_config, "group.id": "router"}
        with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
            partitions = [confluent_kafka.TopicPartition("shipments", index) for index in range(3)]
            assert [p.offset for p in consumer.committed(partitions, TIMEOUT_S)] == [50, 50, 0]


def test_refuses_a_rerun_that_would_not_read_its_edit(production: Production) -> None:
    options = {"timestamp": "-20m", "copy_groups": ["router"], "rerun_topics": ["shipments"]}
    edit = production.create_edit()
    for change, expected_message in [
        ({"edits": [edit, {**edit, "partition": 0, "offset": 49}]}, "edits[1]: the group router"),
        ({"edits": [{**edit, "topic": None}]}, "edits[0]: an edit of a branch needs a topic"),
        ({"copy_groups": []}, "needs timestamp (--at) and copy_groups"),
    ]:
        response = production.api.send_request("POST", "/v1/branches", {**options, **change})
        assert response.status == 400 and expected_message in response.body.decode()
