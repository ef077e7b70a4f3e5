"""SIGKILL of nodes under load loses and duplicates nothing. Each test has its own cluster."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from support.clients import Client, ConfluentClient, Record, make_values
from support.cluster import Cluster, run_cluster
from support.loads import run_loads, wait_for_progress
from support.raw import (
    LATEST_TIMESTAMP,
    ErrorCode,
    RawClient,
    build_batch,
    check_leader_epochs,
    is_retriable,
    retry_request,
)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path) as cluster:
        yield cluster


def test_leader_kill_under_load(
    cluster: Cluster, client: Client, raw: RawClient, name: str, fork: str
) -> None:
    with run_loads(client, name, fork) as loads:
        first_leader_id = raw.find_leader(name)
        cluster.kill_nodes([first_leader_id])
        wait_for_progress(loads)
        second_leader_id = raw.find_leader(name)
        cluster.restart_nodes([first_leader_id])
        # From here on, every quorum includes the restarted node.
        cluster.kill_nodes([second_leader_id])
    for load in loads:
        load.check_records(client.read_topic(load.topic))
        check_leader_epochs(raw.connect_leader(load.topic), load.topic)


def test_kill_of_all_nodes_under_load(
    cluster: Cluster, client: Client, name: str, fork: str
) -> None:
    with run_loads(client, name, fork) as loads:
        cluster.kill_nodes(cluster.nodes)
        cluster.restart_nodes(cluster.nodes)
    for load in loads:
        load.check_records(client.read_topic(load.topic))


def test_state_survives_failover_and_restart(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    history = raw.append_values(topic, make_values("a", 10), codec="gzip")
    with confluent.open_consumer(topic, group_id=topic) as consumer:
        consumer.read_records(10)
        consumer.commit_offsets()
    confluent.create_fork(fork, topic, offsets="0:4")
    confluent.create_fork(f"{fork}-dropped", topic)
    confluent.delete_topic(f"{fork}-dropped")
    producer_id = raw.allocate_producer_id()
    batch = build_batch([b"retried"], producer_id)

    def produce_batch(log: str) -> int:
        return retry_request(lambda: raw.connect_leader(log).produce_batch(log, batch)).base_offset

    assert (produce_batch(topic), produce_batch(fork)) == (10, 4)
    leader_id = raw.find_leader(topic)
    cluster.kill_nodes([leader_id])
    assert (produce_batch(topic), produce_batch(fork)) == (10, 4)
    cluster.kill_nodes(cluster.nodes.keys() - {leader_id})
    cluster.restart_nodes(cluster.nodes)
    assert (produce_batch(topic), produce_batch(fork)) == (10, 4)

    assert raw.allocate_producer_id() != producer_id
    assert confluent.read_topic(fork) == [*history[:4], Record(0, 4, b"retried")]
    assert raw.describe_topic(f"{fork}-dropped").error_code == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
    with confluent.open_consumer(topic, group_id=topic) as consumer:
        assert consumer.read_records(1) == [Record(0, 10, b"retried")]


def test_one_node_of_three_refuses_writes(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient, topic: str
) -> None:
    history = raw.append_values(topic, make_values("a", 10))
    batch = build_batch([b"retried"], raw.allocate_producer_id())
    leader_id = raw.find_leader(topic)
    connection = raw.connect_node(leader_id)
    follower_ids = cluster.nodes.keys() - {leader_id}
    cluster.kill_nodes(follower_ids)

    # The first attempt reaches a node that still considers itself the leader.
    for _ in range(2):
        result = connection.produce_batch(topic, batch)
        assert is_retriable(result.error_code), result
        assert result.base_offset == -1
    result = connection.list_offset(topic, LATEST_TIMESTAMP)
    assert is_retriable(result.error_code), result
    assert result.offset == -1
    assert connection.fetch_partition(topic, 10).records == b""

    cluster.restart_nodes(follower_ids)
    result = retry_request(lambda: raw.connect_leader(topic).produce_batch(topic, batch))
    assert result.base_offset == 10
    assert confluent.read_topic(topic) == [*history, Record(0, 10, b"retried")]
