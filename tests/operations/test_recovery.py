"""SIGKILL of nodes under load loses and duplicates nothing. Each test has its own cluster."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.clients import Client, ConfluentClient, Producer, Record, make_records, make_values
from support.cluster import Cluster, run_cluster
from support.raw import (
    LATEST_TIMESTAMP,
    ErrorCode,
    RawClient,
    build_batch,
    check_leader_epochs,
    is_retriable,
    retry_request,
)
from support.waiting import wait_until

PARTITION_COUNT = 6
MAX_PENDING_RECORDS = 2000
SEND_INTERVAL_S = 0.001


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path) as cluster:
        yield cluster


class Load:
    """Sends numbered values to the partitions of one topic in turn."""

    def __init__(self, producer: Producer, topic: str) -> None:
        self.producer = producer
        self.topic = topic
        self.sent_values: list[bytes] = []
        self.stop_event = threading.Event()

    def send_until_stopped(self) -> None:
        with contextlib.closing(self.producer):
            while not self.stop_event.wait(SEND_INTERVAL_S):
                self.producer.poll_outcomes()
                pending_count = len(self.sent_values) - len(self.producer.acknowledged)
                for partition in range(PARTITION_COUNT):
                    if pending_count < MAX_PENDING_RECORDS:
                        value = f"{self.topic}-{len(self.sent_values)}".encode()
                        self.sent_values.append(value)
                        self.producer.send_value(self.topic, partition, value)

    def wait_for_progress(self) -> None:
        """Waits until every partition has acknowledged a value that was sent after this call."""
        target_count = len(self.sent_values) + MAX_PENDING_RECORDS
        target_offset = len(self.sent_values) // PARTITION_COUNT + 1

        def has_progressed() -> bool:
            assert self.producer.errors == []
            records = list(self.producer.acknowledged)
            partitions = {item.partition for item in records if item.offset >= target_offset}
            return len(records) >= target_count and len(partitions) == PARTITION_COUNT

        wait_until(has_progressed, f"acknowledgements on {self.topic}", interval_s=0.2)

    def check_records(self, records: list[Record]) -> None:
        """Checks that each sent value is in `records` once, at its acknowledged offset."""
        expected = [
            record
            for partition in range(PARTITION_COUNT)
            for record in make_records(self.sent_values[partition::PARTITION_COUNT], partition)
        ]
        assert self.producer.errors == []
        assert sorted(self.producer.acknowledged) == expected
        assert records == expected


@contextlib.contextmanager
def run_loads(
    client: Client, topic: str, fork: str, second_fork: str | None = None
) -> Iterator[list[Load]]:
    """Creates a topic and an empty fork of it, and loads both, or the fork and `second_fork`."""
    client.create_topic(topic, PARTITION_COUNT)
    client.create_fork(fork, topic)
    if second_fork:
        client.create_fork(second_fork, topic)
    loads = [Load(client.open_producer(), log) for log in [second_fork or topic, fork]]
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(load.send_until_stopped) for load in loads]
        try:
            wait_for_progress(loads)
            yield loads
            wait_for_progress(loads)
        finally:
            for load in loads:
                load.stop_event.set()
    for future in futures:
        future.result()


def wait_for_progress(loads: list[Load]) -> None:
    for load in loads:
        load.wait_for_progress()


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
