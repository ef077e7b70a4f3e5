"""One call appends to many partitions, and a promotion of its records skips their conflicts."""

from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import forklog
import mcp
import pytest

from support.clients import Client, ConfluentClient
from support.cluster import Cluster, run_cluster
from support.http import HttpClient, Response, get_records_path

CONFIGS = {"partitioner": "murmur2", "fork.promote.enable": "true"}


def create_records(indexes: range, value: str) -> list[dict[str, str]]:
    return [{"key": f"SHP-{index}", "value": value} for index in indexes]


def append_by_key(api: HttpClient, name: str, records: object, key: str) -> Response:
    path = f"/v1/topics/{name}/records"
    return api.send_request("POST", path, {"records": records}, {"Idempotency-Key": key})


def test_retry_appends_nothing_after_the_keys_map_to_other_partitions(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 1, CONFIGS)
    api, records, receipts = cluster.open_failover_http(), create_records(range(200), "v"), {}
    changes = [["add-partitions", name, "--total=60"], ["alter", name, "--partitioner=crc32"]]
    for index, change in enumerate([*changes, None]):
        receipts[str(index)] = append_by_key(api, name, records, str(index)).parse_json()
        for key, receipt in receipts.items():
            assert append_by_key(api, name, records, key).parse_json() == receipt
        if change:
            cluster.run_command("topic", *change)
    assert (receipts["0"]["next_offset"], receipts["1"]["next_offset"]) == (200, None)
    assert receipts["1"]["record_count"] == 200 and receipts["1"]["partition_count"] > 50
    assert append_by_key(api, name, records[1:], "1").get_error() == (422, "idempotency_key_reused")
    assert len(api.search_records(name)) == 600


def test_limit_refuses_all_new_records_but_no_retry(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 100, CONFIGS)
    api = cluster.open_failover_http()
    records = create_records(range(300), "v") + create_records(range(1), "x" * 5000)
    assert append_by_key(api, name, records, "stored").status == 200
    cluster.run_command("topic", "alter", name, "--config=max.message.bytes=2000")
    assert append_by_key(api, name, records, "stored").status == 200
    api.fetch_json("GET", f"/v1/topics/{name}")
    assert append_by_key(api, name, records, "new").get_error() == (413, "too_large")
    assert len(api.search_records(name)) == 301


@pytest.mark.anyio
@pytest.mark.parametrize("anyio_backend", ["asyncio"])
async def test_agent_proposes_3000_records_and_all_but_56_are_promoted(
    cluster: Cluster, client: Client, api: HttpClient, name: str, fork: str
) -> None:
    client.create_topic(name, 8, CONFIGS)
    async with mcp.Client(f"http://{api.address}/mcp") as agent:
        await agent.call_tool("create_fork", {"name": fork, "parent": name, "at": "-1s"})
        records = create_records(range(3000), "proposed")
        arguments = {"name": fork, "records": records, "idempotency_key": "proposal"}
        for _ in range(2):
            receipt = (await agent.call_tool("append_records", arguments)).structured_content
            assert (receipt["record_count"], receipt["partition_count"]) == (3000, 8)
        with forklog.Client(cluster.bootstrap_servers, client_id="service") as service:
            service.get_topic(name).append_records(create_records(range(2944, 3000), "newer"))
        dry_run = {"name": fork, "dry_run": True}
        for options, status in [({}, "refused"), ({"skip_conflicts": True}, "ready")]:
            report = (await agent.call_tool("promote_fork", dry_run | options)).structured_content
            assert (report["status"], report["conflict_count"]) == (status, 56)
        assert (await agent.call_tool("promote_fork", {"name": fork})).is_error

    for _ in range(2):
        report = cluster.run_command("fork", "promote", fork, "--skip-conflicts")
        assert (report["promoted_record_count"], report["skipped_record_count"]) == (2944, 56)
        keys = [
            conflict["key"] for entry in report["partitions"] for conflict in entry["conflicts"]
        ]
        assert sorted(keys) == [f"SHP-{index}" for index in range(2944, 3000)]
    with client.open_consumer(name, name) as consumer:
        values = sorted(record.value for record in consumer.read_records(3000))
    assert values == [b"newer"] * 56 + [b"proposed"] * 2944
    latest_values = {record["key"]: record["value"] for record in api.search_records(name)}
    assert {latest_values[key] for key in keys} == {"newer"}


def test_retries_store_each_record_once_while_nodes_are_killed(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster, ThreadPoolExecutor(8) as executor:
        cluster.create_topic("shipments", 12, "partitioner=murmur2")
        api = cluster.open_failover_http()
        api.create_fork("what-if", "shipments")

        def restart_nodes() -> None:
            for index, node_ids in enumerate([[1], [2], [3], [1, 2, 3]]):
                cluster.run_command("topic", "add-partitions", "shipments", f"--total={13 + index}")
                cluster.kill_nodes(node_ids)
                cluster.start_nodes(node_ids)
                cluster.wait_until_healthy()

        def append_during_restarts(name: str, writer_index: int) -> list[tuple[str, str]]:
            acknowledged = []
            while not restarts.done():
                key = f"{writer_index}-{len(acknowledged)}"
                records = create_records(range(20), key)
                response = append_by_key(api, name, records, key)
                assert response.status == 200, response.body
                acknowledged += [(record["key"], key) for record in records]
            return acknowledged

        restarts = executor.submit(restart_nodes)
        writers = {
            name: [executor.submit(append_during_restarts, name, index) for index in range(3)]
            for name in ["shipments", "what-if"]
        }
        restarts.result()
        for name, futures in writers.items():
            expected = sorted(record for future in futures for record in future.result())
            stored = sorted((record["key"], record["value"]) for record in api.search_records(name))
            assert expected and stored == expected


@pytest.mark.parametrize("is_single_first", [False, True])
@pytest.mark.parametrize("partition_count", [4, 600])
def test_key_cannot_serve_one_partition_and_several(
    cluster: Cluster,
    confluent: ConfluentClient,
    name: str,
    partition_count: int,
    is_single_first: bool,
) -> None:
    confluent.create_topic(name, partition_count, CONFIGS)
    api, records = cluster.open_failover_http(), create_records(range(200), "v")
    first, second = (records[-1:], records) if is_single_first else (records, records[-1:])
    receipt = append_by_key(api, name, first, "key").parse_json()
    assert append_by_key(api, name, second, "key").get_error() == (422, "idempotency_key_reused")
    assert append_by_key(api, name, first, "key").parse_json() == receipt
    assert len(api.search_records(name)) == len(first)


def test_refused_one_of_two_overlapping_bodies_appends_nothing(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 12, CONFIGS)
    api, expected_values = cluster.open_failover_http(), []

    def append_single_record(key: str) -> Response:
        body = {"records": [{"value": f"{key}-single"}]}
        return api.send_request("POST", get_records_path(name), body, {"Idempotency-Key": key})

    with ThreadPoolExecutor() as executor:
        for index in range(60):
            key = str(index)
            wide = executor.submit(append_by_key, api, name, create_records(range(50), key), key)
            # The offset only varies the overlap; every order is correct.
            wait([wide], index / 2000)
            statuses = append_single_record(key).status, wide.result().status
            assert sorted(statuses) == [200, 422]
            expected_values += [f"{key}-single"] if statuses[0] == 200 else [key] * 50
    values = [record["value"] for record in api.search_records(name)]
    assert sorted(values) == sorted(expected_values)
