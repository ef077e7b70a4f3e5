"""Stock consumers start at their committed offsets after their OffsetFetch has failed."""

import asyncio
import contextlib
import logging
import os
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from aiokafka import AIOKafkaConsumer
from aiokafka import TopicPartition as AsyncTopicPartition
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, TopicPartition
from kafka.protocol.metadata import FindCoordinatorRequest, MetadataRequest

from support.clients import ConfluentClient, make_values
from support.cluster import Cluster, Node, run_cluster
from support.proxy import run_proxy
from support.raw import Connection
from support.waiting import TIMEOUT_S, wait_until

COMMITTED_OFFSET = 10
PAUSE_S = 2
# librdkafka logs this if it has closed the connection of an unanswered OffsetFetch.
LOCAL_FAILURE_MESSAGE = "Offset fetch error: Local: Broker transport failure"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("offset-fetch"), []) as cluster:
        yield cluster


@pytest.fixture
def group(confluent: ConfluentClient, name: str) -> str:
    """The name of a group, and of a topic with a backlog in both of its partitions."""
    confluent.create_topic(name, 2)
    confluent.produce_values(name, {index: make_values("a", 20) for index in range(2)})
    partitions = [TopicPartition(name, index, COMMITTED_OFFSET) for index in range(2)]

    def commit_offsets() -> bool:
        offsets = [ConsumerGroupTopicPartitions(name, partitions)]
        result = confluent.admin.alter_consumer_group_offsets(offsets)[name].result(TIMEOUT_S)
        return not any(item.error for item in result.topic_partitions)

    wait_until(commit_offsets, "the commit")
    return name


@contextlib.contextmanager
def pause_coordinator(cluster: Cluster, confluent: ConfluentClient, group: str) -> Iterator[None]:
    """The coordinator loses its shard, and then answers the requests in its sockets."""
    description = confluent.admin.describe_consumer_groups([group])[group].result(TIMEOUT_S)
    pid = cluster.get_all_nodes()[description.coordinator.id].pid
    os.kill(pid, signal.SIGSTOP)
    # On a loaded machine, the node still answers until one of its threads has taken the signal.
    wait_until(lambda: "T (stopped)" in Path(f"/proc/{pid}/status").read_text(), "the pause")
    timer = threading.Timer(PAUSE_S, os.kill, (pid, signal.SIGCONT))
    timer.start()
    try:
        yield
    finally:
        timer.join()


def assign_partitions(consumer: Consumer, topic: str, changes_assignment: bool) -> None:
    partitions = [TopicPartition(topic, index) for index in range(2)]
    consumer.incremental_assign(partitions[:1] if changes_assignment else partitions)
    if changes_assignment:
        # The OffsetFetch of the first partition is then in the paused node's socket.
        time.sleep(PAUSE_S / 4)
        consumer.incremental_assign(partitions[1:])


def read_first_offsets(consumer: Consumer) -> dict[int, int]:
    first_offsets: dict[int, int] = {}

    def poll_first_offsets() -> bool:
        for message in consumer.consume(100, 0.1):
            if not message.error():
                first_offsets.setdefault(message.partition(), message.offset())
        return len(first_offsets) == 2

    wait_until(poll_first_offsets, "a record of each partition")
    return first_offsets


def test_aiokafka_resumes_after_deposed_coordinator(
    cluster: Cluster, confluent: ConfluentClient, group: str
) -> None:
    async def read_first_offset() -> int:
        servers = cluster.bootstrap_servers.split(",")
        async with AIOKafkaConsumer(bootstrap_servers=servers, group_id=group) as consumer:
            consumer.assign([AsyncTopicPartition(group, 0)])
            await consumer.getone()
            with pause_coordinator(cluster, confluent, group):
                consumer.assign([AsyncTopicPartition(group, 1)])
                return await consumer.position(AsyncTopicPartition(group, 1))

    assert asyncio.run(asyncio.wait_for(read_first_offset(), TIMEOUT_S)) == COMMITTED_OFFSET


@pytest.mark.parametrize("changes_assignment", [False, True])
def test_librdkafka_resumes_after_deposed_coordinator(
    cluster: Cluster,
    confluent: ConfluentClient,
    group: str,
    changes_assignment: bool,
    caplog: pytest.LogCaptureFixture,
) -> None:
    caplog.set_level(logging.DEBUG, logger=group)
    config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": group}
    config |= {"debug": "cgrp", "logger": logging.getLogger(group)}
    with contextlib.closing(Consumer(config)) as consumer:
        consumer.committed([TopicPartition(group, 0)], TIMEOUT_S)
        with pause_coordinator(cluster, confluent, group):
            assign_partitions(consumer, group, changes_assignment)
            try:
                first_offsets = read_first_offsets(consumer)
            except TimeoutError:
                if changes_assignment and LOCAL_FAILURE_MESSAGE in caplog.text:
                    pytest.xfail(
                        "librdkafka repeats no failed OffsetFetch of an earlier assignment"
                    )
                raise
        assert first_offsets == {0: COMMITTED_OFFSET, 1: COMMITTED_OFFSET}


@pytest.mark.parametrize("changes_assignment", [False, True])
def test_librdkafka_resumes_after_deposed_coordinator_that_metadata_never_omits(
    cluster: Cluster, confluent: ConfluentClient, group: str, changes_assignment: bool
) -> None:
    """librdkafka keeps its connection, so it always gets the deposed coordinator's response."""
    is_metadata_allowed, has_offsets_response = threading.Event(), threading.Event()

    def delay_metadata(request: bytes) -> None:
        # The client also closes the connection when it learns of another coordinator.
        api_keys = [MetadataRequest.API_KEY, FindCoordinatorRequest.API_KEY]
        if int.from_bytes(request[:2], "big") in api_keys:
            is_metadata_allowed.wait(TIMEOUT_S)

    def observe_response(response: bytes) -> bytes:
        # Only that of OffsetFetch names both the group and the topic.
        if response.count(group.encode()) == 2:
            has_offsets_response.set()
        return response

    def count_brokers(node: Node) -> int:
        # A resumed node closes the connection until it has reached its peers.
        with (
            contextlib.suppress(AssertionError, ConnectionError),
            contextlib.closing(Connection(node.kafka_address)) as connection,
        ):
            return len(connection.call(MetadataRequest(version=1, topics=[])).brokers)
        return 0

    def allow_metadata() -> None:
        nodes = cluster.nodes.values()
        wait_until(lambda: min(map(count_brokers, nodes)) == len(nodes), "all nodes in Metadata")
        is_metadata_allowed.set()

    allow_metadata()
    with (
        run_proxy(
            cluster,
            lambda frame, forward: forward(frame),
            delay_metadata,
            observe_response,
            is_pipelined=True,
        ) as address,
        contextlib.closing(Consumer({"bootstrap.servers": address, "group.id": group})) as consumer,
    ):
        consumer.committed([TopicPartition(group, 0)], TIMEOUT_S)
        is_metadata_allowed.clear()
        has_offsets_response.clear()
        with pause_coordinator(cluster, confluent, group):
            assign_partitions(consumer, group, changes_assignment)
        assert has_offsets_response.wait(TIMEOUT_S)
        allow_metadata()
        assert read_first_offsets(consumer) == {0: COMMITTED_OFFSET, 1: COMMITTED_OFFSET}
