"""A node that was paused during a change of configs applies the new ones to the next request."""

import contextlib
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import Cluster, run_cluster
from support.http import RETRIABLE_STATUSES, HttpClient, Response, get_records_path
from support.raw import Connection, ErrorCode, RawClient, build_batch, is_retriable

EVENT_TIME_MS = 1_700_000_000_000
KEYED_BODY = {"records": [{"key": f"SHP-{index}", "value": "v"} for index in range(9)]}


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, ["initial_shard_count=1"]) as cluster:
        cluster.wait_until_healthy()
        yield cluster


def test_requests_follow_the_new_configs(cluster: Cluster, raw: RawClient) -> None:
    changes = {
        "state": ("cleanup.policy=delete", "cleanup.policy=compact"),
        "events": ("message.timestamp.type=LogAppendTime", "message.timestamp.type=CreateTime"),
        "keyed": ("partitioner=murmur2", "partitioner=crc32"),
    }
    for name, (config, _) in changes.items():
        cluster.create_topic(name, 4, config)
    status = cluster.get_status()
    leader_ids = {status["controller_leader"], status["shards"][0]["leader"]}
    node = next(node for node_id, node in cluster.nodes.items() if node_id not in leader_ids)
    other_ids = [node_id for node_id in cluster.nodes if node_id != node.node_id]
    api, other_api = cluster.open_http(node.node_id), cluster.open_failover_http(other_ids)
    api.append_records("state", [{"key": "first"}], partition=1)
    batch = build_batch([b"no key"], raw.allocate_producer_id())
    dated_body = {"records": [{"value": "v", "timestamp_ms": EVENT_TIME_MS}]}
    requests = {
        "unkeyed": (get_records_path("state"), dated_body),
        "dated": (get_records_path("events"), dated_body),
        "keyed": ("/v1/topics/keyed/records", KEYED_BODY),
        "retry": ("/v1/topics/keyed/records", KEYED_BODY),
        "fork": ("/v1/forks", {"name": "what-if", "parent": "events"}),
    }

    def send_request(key: str, api: HttpClient = api) -> Response:
        return api.send_request("POST", *requests[key], {"Idempotency-Key": key})

    with contextlib.closing(Connection(node.kafka_address)) as connection:
        connection.fetch_partition("state", 0)
        node.pause()
        with ThreadPoolExecutor(len(requests) + 1) as executor:
            try:
                for name, (_, config) in changes.items():
                    arguments = ["topic", "alter", name, f"--config={config}"]
                    cluster.run_command(*arguments, node_ids=other_ids)
                assert send_request("retry", other_api).status == 200
                futures = {key: executor.submit(send_request, key) for key in requests}
                produce = executor.submit(connection.produce_batch, "state", batch, version=11)
                time.sleep(0.1)
            finally:
                node.resume()
    error_code = produce.result().error_code
    assert error_code == ErrorCode.INVALID_RECORD or is_retriable(error_code)
    statuses = {key: future.result().status for key, future in futures.items()}
    for key, status in statuses.items():
        if status in RETRIABLE_STATUSES:
            statuses[key] = send_request(key, other_api).status
    assert statuses.pop("unkeyed") == 400
    assert set(statuses.values()) <= {200, 201}, statuses

    other_api.append_records("what-if", dated_body["records"])
    for name in "events", "what-if":
        records = other_api.fetch_json("GET", get_records_path(name))["records"]
        assert {record["timestamp_ms"] for record in records} == {EVENT_TIME_MS}, name
    records = other_api.search_records("keyed")
    assert len(records) == 2 * len(KEYED_BODY["records"])
    assert all(zlib.crc32(item["key"].encode()) % 4 == item["partition"] for item in records)


@pytest.mark.parametrize("is_retry", [False, True])
def test_keyed_append_follows_the_new_partitioner(cluster: Cluster, is_retry: bool) -> None:
    """The append is the node's only request, so it runs before the node has the new map."""
    cluster.create_topic("keyed", 4, "partitioner=murmur2")
    status = cluster.get_status()
    leader_ids = {status["controller_leader"], status["shards"][0]["leader"]}
    node = next(node for node_id, node in cluster.nodes.items() if node_id not in leader_ids)
    other_ids = [node_id for node_id in cluster.nodes if node_id != node.node_id]
    other_api = cluster.open_failover_http(other_ids)
    cluster.open_failover_http([node.node_id]).append_values("keyed", ["no key"])
    request = ("POST", "/v1/topics/keyed/records", KEYED_BODY, {"Idempotency-Key": "keyed"})

    with ThreadPoolExecutor(1) as executor:
        node.pause()
        try:
            cluster.run_command(
                "topic", "alter", "keyed", "--partitioner=crc32", node_ids=other_ids
            )
            if is_retry:
                assert other_api.send_request(*request).status == 200
            future = executor.submit(cluster.open_http(node.node_id).send_request, *request)
            time.sleep(0.1)
        finally:
            node.resume()
    response = future.result()
    if response.status in RETRIABLE_STATUSES:
        response = other_api.send_request(*request)
    assert response.status == 200, response.body
    records = [record for record in other_api.search_records("keyed") if record.get("key")]
    assert len(records) == len(KEYED_BODY["records"])
    assert all(zlib.crc32(item["key"].encode()) % 4 == item["partition"] for item in records)
