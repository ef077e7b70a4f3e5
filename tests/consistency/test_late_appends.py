"""Appends that arrive after another node has finally refused their retry."""

import contextlib
import http.client
import json
from collections.abc import Iterator

import pytest

from support.cluster import Cluster, Node, run_cluster
from support.http import HttpClient, get_records_path
from support.raw import (
    Connection,
    ErrorCode,
    RawClient,
    build_batch,
    build_metadata,
    is_retriable,
    retry_request,
)
from support.waiting import TIMEOUT_S

LARGE_VALUE = "x" * 5000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("late-appends"), replay_node_count=1) as cluster:
        cluster.nodes = cluster.storage_nodes
        yield cluster


def set_size_limit(cluster: Cluster, topic: str, byte_count: int) -> None:
    cluster.run_command("topic", "alter", topic, "--config", f"max.message.bytes={byte_count}")
    for node in cluster.get_all_nodes().values():
        # A node answers this only from the current map.
        HttpClient(node.http_address).fetch_json("GET", f"/v1/topics/{topic}")


def open_idle_connection(node: Node) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(node.http_address, timeout=TIMEOUT_S)
    connection.request("GET", "/v1/principal")
    connection.getresponse().read()
    return connection


@pytest.mark.parametrize("cause", ["size", "offset"])
def test_http_append_does_not_follow_a_refusal_by_another_node(
    cluster: Cluster, api: HttpClient, topic: str, cause: str
) -> None:
    path, node = get_records_path(topic), cluster.nodes[1]
    records = [{"value": LARGE_VALUE}]
    body = {"records": records, "expected_offset": None if cause == "size" else 1}
    headers = {"Idempotency-Key": "1"} if cause == "size" else {}
    set_size_limit(cluster, topic, 1000 if cause == "size" else 10_000)
    with (
        contextlib.closing(open_idle_connection(node)) as late_connection,
        contextlib.closing(open_idle_connection(node)) as other_connection,
    ):
        retry = HttpClient(cluster.nodes[2].http_address).send_request("POST", path, body, headers)
        assert retry.status == (413 if cause == "size" else 409)
        set_size_limit(cluster, topic, 10_000)
        other_body = {"records": [{"value": "small"}], "expected_offset": 0}
        other_connection.request("POST", path, json.dumps(other_body))
        assert other_connection.getresponse().status == 200
        late_connection.request("POST", path, json.dumps(body), headers)
        assert late_connection.getresponse().status == 503
    assert api.read_values(topic) == ["small"]
    assert HttpClient(node.http_address).fetch_json("POST", path, body, headers)["base_offset"] == 1


@pytest.mark.parametrize("is_refused_by_replay_node", [False, True])
def test_batch_does_not_follow_a_refusal_by_another_node(
    cluster: Cluster, raw: RawClient, topic: str, is_refused_by_replay_node: bool
) -> None:
    batch = build_batch([LARGE_VALUE.encode()], raw.allocate_producer_id())
    set_size_limit(cluster, topic, 1000)
    (replay_node,) = cluster.replay_nodes.values()
    with contextlib.closing(Connection(replay_node.kafka_address)) as replay_connection:
        connections = [raw.connect_leader(topic), replay_connection]
        late, other = connections if is_refused_by_replay_node else reversed(connections)
        late.call(build_metadata(topic))
        assert other.produce_batch(topic, batch).error_code == ErrorCode.MESSAGE_TOO_LARGE
        set_size_limit(cluster, topic, 10_000)
        result = late.produce_batch(topic, batch)
        assert is_retriable(result.error_code)
        assert "may be outdated" in result.error_message
        assert retry_request(lambda: late.produce_batch(topic, batch)).base_offset == 0
