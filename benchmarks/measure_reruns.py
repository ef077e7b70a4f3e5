"""Times a rerun branch, a keyed append and a query through each interface, on three local nodes.
Run it with PYTHONPATH=tests:python.
"""

import argparse
import contextlib
import json
import multiprocessing
import statistics
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import confluent_kafka
import forklog

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.links import commit_offsets
from support.waiting import TIMEOUT_S, wait_until

LANE_COUNT = 50
PRODUCER_COUNT = 8
KEYED_RECORD_COUNT = 3000
SQL = """SELECT value ->> 'lane' AS lane, count(*), avg(value ->> 'delay_minutes')
FROM shipments GROUP BY lane ORDER BY lane"""
Calls = dict[str, Callable[[], Any]]


def produce_history(servers: str, arguments: argparse.Namespace, first_index: int) -> None:
    errors: list[Any] = []
    config = {"bootstrap.servers": servers, "enable.idempotence": True, "linger.ms": 200}
    config |= {"delivery.report.only.error": True, "queue.buffering.max.kbytes": 50_000}
    producer = confluent_kafka.Producer(config)
    padding = "x" * (arguments.record_size - 55)
    for index in range(first_index, arguments.records, PRODUCER_COUNT):
        value = f'{{"lane":{index % LANE_COUNT},"delay_minutes":{index % 97},"note":"{padding}"}}'
        while True:
            with contextlib.suppress(BufferError):
                producer.produce(
                    "shipments",
                    value,
                    f"SHP-{index}",
                    partition=index % arguments.partitions,
                    on_delivery=lambda error, _: errors.append(error),
                )
                break
            producer.poll(0.01)
    assert producer.flush(10 * TIMEOUT_S) == 0 and not any(errors), errors[:3]


def compute_expected_rows(record_count: int) -> list[list[float]]:
    lanes = (range(lane, record_count, LANE_COUNT) for lane in range(LANE_COUNT))
    return [[r.start, len(r), sum(index % 97 for index in r) / len(r)] for r in lanes]


def time_calls(label: str, calls: Calls, repeat_count: int) -> None:
    """Prints the median and the maximum of each interface."""
    times_ms: dict[str, list[float]] = {name: [] for name in calls}
    for _ in range(repeat_count):
        for name, call in calls.items():
            start_time = time.perf_counter()
            call()
            times_ms[name].append(1000 * (time.perf_counter() - start_time))
    cells = (f"{name} {statistics.median(t):.0f}/{max(t):.0f}" for name, t in times_ms.items())
    print(f"{label}:", ", ".join(cells), flush=True)


class Interfaces:
    def __init__(self, cluster: Cluster, client: forklog.Client) -> None:
        self.cluster, self.client, self.api = cluster, client, cluster.open_http(1, 90)

    def call_tool(self, name: str, /, **arguments: object) -> Any:
        parameters = {"name": name, "arguments": arguments}
        body = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": parameters}
        headers = {"Accept": "application/json, text/event-stream"}
        headers["Content-Type"] = "application/json"
        result = self.api.fetch_json("POST", "/mcp", body, headers)["result"]
        assert not result.get("isError"), result
        return result["structuredContent"]

    def wait_for_branch_point(self) -> int:
        options = {"copy_groups": ["router"], "rerun_topics": ["shipments"]}

        def has_branch_point() -> bool:
            response = self.api.send_request(
                "POST", "/v1/branches", options | {"timestamp": "-1ms"}
            )
            return bool(response.parse_json().get("copied_group_count") == 1)

        wait_until(has_branch_point, "a branch point", interval_s=0.5)
        return get_time_ms()

    def list_rerun_calls(self, time_ms: int) -> Calls:
        edit = {"topic": "shipments", "partition": 0, "offset": 0, "operation": "replace"}
        options: dict[str, Any] = {
            "topics": ["routes"],
            "edits": [edit | {"record": {"value": "x"}}],
        }
        options |= {"copy_groups": ["router"], "rerun_topics": ["shipments"]}
        flags = ["--topics=routes", f"--at={time_ms}", "--copy-groups=router", "--rerun=shipments"]

        def run_command() -> None:
            arguments = ["branch", "create", uuid.uuid4().hex, *flags, "--edits=-"]
            self.cluster.run_command(*arguments, input_text=json.dumps(options["edits"][0]))

        body = options | {"timestamp": time_ms}
        return {
            "HTTP": lambda: self.api.fetch_json("POST", "/v1/branches", body),
            "MCP": lambda: self.call_tool("create_branch", at=time_ms, **options),
            "Python": lambda: self.client.branch(at=time_ms, **options),
            "CLI": run_command,
        }

    def list_append_calls(self, name: str) -> Calls:
        records = [{"key": f"SHP-{i}", "value": "v" * 100} for i in range(KEYED_RECORD_COUNT)]
        path, fork = f"/v1/topics/{name}/records", self.client.get_fork(name)
        return {
            "HTTP": lambda: self.api.fetch_json(
                "POST", path, {"records": records}, {"Idempotency-Key": uuid.uuid4().hex}
            ),
            "MCP": lambda: self.call_tool(
                "append_records", name=name, records=records, idempotency_key=uuid.uuid4().hex
            ),
            "Python": lambda: fork.append_records(records),
        }

    def list_query_calls(self, expected: list[list[float]]) -> Calls:
        def check_rows(rows: Any) -> None:
            assert list(map(list, rows)) == expected, rows

        body = {"sql": SQL}
        return {
            "HTTP": lambda: check_rows(self.api.fetch_json("POST", "/v1/query", body)["rows"]),
            "MCP": lambda: check_rows(self.call_tool("query_records", sql=SQL)["rows"]),
            "Python": lambda: check_rows(self.client.query_records(SQL).rows),
            "CLI": lambda: check_rows(self.cluster.run_command("query", SQL)["rows"]),
        }


def measure_interfaces(interfaces: Interfaces, arguments: argparse.Namespace) -> None:
    cluster, api = interfaces.cluster, interfaces.api
    for topic in ("shipments", "routes"):
        cluster.create_topic(topic, arguments.partitions, "partitioner=murmur2")
    commit_offsets(cluster, "router", "shipments", dict.fromkeys(range(arguments.partitions), 0))
    time_ms = interfaces.wait_for_branch_point()
    with multiprocessing.get_context("spawn").Pool(PRODUCER_COUNT) as pool:
        tasks = [(cluster.bootstrap_servers, arguments, index) for index in range(PRODUCER_COUNT)]
        pool.starmap(produce_history, tasks)
    cluster.wait_until_healthy()

    print(f"{arguments.partitions} partitions, {arguments.records} records; median/maximum ms")
    rerun_calls = interfaces.list_rerun_calls(time_ms)
    time_calls("rerun", rerun_calls, arguments.repeats)
    name = f"{rerun_calls['HTTP']()['name']}:shipments"
    append_calls = interfaces.list_append_calls(name)
    time_calls("append", append_calls, arguments.repeats)
    appended_count = KEYED_RECORD_COUNT * len(append_calls) * arguments.repeats
    record_count = api.fetch_json("GET", f"/v1/topics/{name}")["record_count"]
    assert record_count == arguments.records + appended_count, record_count
    if arguments.query_repeats:
        query_calls = interfaces.list_query_calls(compute_expected_rows(arguments.records))
        time_calls("query", query_calls, arguments.query_repeats)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--partitions", type=int, default=1)
    parser.add_argument("--records", type=int, default=400_000)
    parser.add_argument("--record-size", type=int, default=110, help="about, in bytes")
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--query-repeats", type=int, default=3)
    parser.add_argument("--memory-limit-mb", type=int, default=4096, help="of each node")
    arguments = parser.parse_args()
    settings = {"memory_limit_mb": arguments.memory_limit_mb}
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(Cluster(Path(directory), settings)) as cluster,
    ):
        cluster.create_nodes(3)
        cluster.initialize()
        cluster.wait_until_healthy()
        with forklog.Client(cluster.bootstrap_servers) as client:
            measure_interfaces(Interfaces(cluster, client), arguments)


if __name__ == "__main__":
    main()
