"""Consumers that read from followers (KIP-392)."""

import contextlib
import statistics
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import confluent_kafka
import pytest

from support.clients import ConfluentClient, make_records, make_values
from support.cluster import Cluster
from support.java import build_java_command
from support.raw import Connection, ErrorCode, RawClient, build_fetch, decode_records
from support.usage import sum_metric
from support.waiting import TIMEOUT_S, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path_factory.mktemp("racks"), {})) as cluster:
        cluster.create_nodes(3)
        for node_id, node in cluster.nodes.items():
            node.update_settings(rack=f"rack-{node_id}", memory_limit_mb=256)
        cluster.initialize()
        cluster.wait_until_healthy()
        yield cluster


def fetch_from_rack(connection: Connection, topic: str, offset: int, node_id: int) -> Any:
    request = build_fetch(topic, offset, max_wait_ms=0)
    request.rack_id = f"rack-{node_id}"
    return connection.call(request).responses[0].partitions[0]


def read_fetched_bytes(cluster: Cluster, node_id: int) -> float:
    return sum_metric({node_id: cluster.nodes[node_id]}, "production_fetched_bytes_total")


def test_leader_redirects_once_to_the_clients_rack(raw: RawClient, topic: str) -> None:
    expected = raw.append_values(topic, make_values("a", 3))
    leader_id = raw.find_leader(topic)
    follower_id, leader = leader_id % 3 + 1, raw.connect_node(leader_id)
    for rack_id in leader_id, 99:
        result = fetch_from_rack(raw.connect_node(leader_id), topic, 0, rack_id)
        assert (result.preferred_read_replica, decode_records(result.records)) == (-1, expected)
    result = fetch_from_rack(leader, topic, 0, follower_id)
    assert (result.error_code, result.preferred_read_replica) == (0, follower_id)
    assert (result.high_watermark, result.records) == (3, b"")
    result = fetch_from_rack(leader, topic, 0, follower_id)
    assert (result.preferred_read_replica, decode_records(result.records)) == (-1, expected)


def test_follower_shows_each_acknowledged_record(raw: RawClient, topic: str) -> None:
    follower_id = raw.find_leader(topic) % 3 + 1
    follower = raw.connect_node(follower_id)
    for offset, value in enumerate(make_values("a", 20)):
        assert fetch_from_rack(follower, topic, offset, follower_id).high_watermark == offset
        raw.append_values(topic, [value])
        result = fetch_from_rack(follower, topic, offset, follower_id)
        assert decode_records(result.records) == make_records([value], start=offset)
    expected = ErrorCode.NOT_LEADER_OR_FOLLOWER
    assert follower.fetch_partition(topic, 20).error_code == expected
    assert fetch_from_rack(follower, topic, 21, follower_id).error_code == expected


@contextlib.contextmanager
def open_librdkafka_consumer(servers: str, topic: str, rack: str) -> Iterator[Callable[[], Any]]:
    config = {"bootstrap.servers": servers, "group.id": topic, "client.rack": rack}
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.assign([confluent_kafka.TopicPartition(topic, 0, 0)])
        yield lambda: consumer.consume(1, TIMEOUT_S)[0].value()


@contextlib.contextmanager
def open_java_consumer(servers: str, topic: str, rack: str) -> Iterator[Callable[[], Any]]:
    command = [*build_java_command("FollowLog"), servers, topic, "assign", "earliest", rack]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        read_line = process.stdout.readline
        yield lambda: read_line().strip()


@pytest.mark.parametrize("open_consumer", [open_librdkafka_consumer, open_java_consumer])
def test_consumer_reads_in_its_rack_and_survives_that_node(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient, name: str, open_consumer: Any
) -> None:
    confluent.create_topic(name, 3)
    wait_until(
        lambda: (
            (item := raw.describe_topic(name).partitions[0]).leader_id == item.replica_nodes[0]
            and len(item.isr_nodes) == 3
        ),
        "the preferred leader",
    )
    follower_id, values = raw.find_leader(name) % 3 + 1, make_values("a", 20)
    initial_bytes = read_fetched_bytes(cluster, follower_id)
    with open_consumer(cluster.bootstrap_servers, name, f"rack-{follower_id}") as read_value:
        for index, value in enumerate(values):
            if index == 10:
                assert read_fetched_bytes(cluster, follower_id) - initial_bytes > 10 * len(value)
                cluster.kill_nodes([follower_id])
            raw.append_values(name, [value])
            assert read_value() == value
        cluster.start_nodes([follower_id])
    cluster.wait_until_healthy()


def test_follower_without_a_leader_does_not_answer(
    cluster: Cluster, raw: RawClient, topic: str
) -> None:
    follower_id = raw.find_leader(topic) % 3 + 1
    follower = raw.connect_node(follower_id)
    assert fetch_from_rack(follower, topic, 0, follower_id).error_code == ErrorCode.NONE
    others = [node for node_id, node in cluster.nodes.items() if node_id != follower_id]
    with contextlib.ExitStack() as stack:
        for node in others:
            node.pause()
            stack.callback(node.resume)
        result = fetch_from_rack(follower, topic, 0, follower_id)
        assert result.error_code == ErrorCode.NOT_LEADER_OR_FOLLOWER
    cluster.wait_until_healthy()


def test_client_that_names_no_software_is_not_redirected_in_version_11(
    raw: RawClient, topic: str
) -> None:
    """These are the requests of kafkajs, which would stay with a failed follower."""
    expected = raw.append_values(topic, make_values("a", 3))
    leader_id = raw.find_leader(topic)
    request = build_fetch(topic, 0, version=11)
    request.rack_id = f"rack-{leader_id % 3 + 1}"
    result = raw.connect_node(leader_id).call(request).responses[0].partitions[0]
    assert (result.preferred_read_replica, decode_records(result.records)) == (-1, expected)


def test_leader_keeps_one_of_several_partitions_that_one_follower_would_get(
    confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    """Its fetches let the leader report that follower's silence."""
    confluent.create_topic(name, 12)

    def count_redirects() -> tuple[int, int] | None:
        leader_ids = [raw.find_leader(name, index) for index in range(12)]
        leader_id = statistics.mode(leader_ids)
        request = build_fetch(name, 0, max_wait_ms=0)
        request.rack_id = f"rack-{leader_id % 3 + 1}"
        request.topics[0].partitions = [
            build_fetch(name, 0, index).topics[0].partitions[0]
            for index, node_id in enumerate(leader_ids)
            if node_id == leader_id
        ]
        results = raw.connect_node(leader_id).call(request).responses[0].partitions
        count = sum(result.preferred_read_replica >= 0 for result in results)
        has_error = any(result.error_code for result in results)
        return (count, len(results)) if count and not has_error else None

    redirect_count, partition_count = wait_until(count_redirects, "a redirect")
    assert redirect_count < partition_count


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="docs/known-issues.md")
def test_consumer_with_one_partition_on_each_leader_keeps_two_nodes(
    confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    confluent.create_topic(name, 12)
    indexes = {raw.find_leader(name, index): index for index in range(12)}
    node_ids = set()
    for leader_id, index in indexes.items():
        request = build_fetch(name, 0, index, max_wait_ms=0)
        request.rack_id = "rack-1"
        result = raw.connect_node(leader_id).call(request).responses[0].partitions[0]
        replica_id = result.preferred_read_replica
        node_ids.add(replica_id if replica_id >= 0 else leader_id)
    assert len(node_ids) > 1


def test_setting_turns_redirects_off(tmp_path: Path) -> None:
    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.create_nodes(3)
        for node_id, node in cluster.nodes.items():
            node.update_settings(rack=f"rack-{node_id}", follower_reads_enabled="false")
        cluster.initialize()
        cluster.create_topic("orders", 1)
        cluster.wait_until_healthy()
        with contextlib.closing(RawClient(cluster)) as raw:
            leader_id = raw.find_leader("orders")
            result = fetch_from_rack(raw.connect_node(leader_id), "orders", 0, leader_id % 3 + 1)
        assert result.preferred_read_replica == -1
