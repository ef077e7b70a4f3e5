"""Static membership, incremental rebalancing and group administration with stock clients."""

import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import kafka
import pytest
from confluent_kafka import (
    Consumer,
    ConsumerGroupState,
    ConsumerGroupTopicPartitions,
    ConsumerGroupType,
    KafkaError,
    KafkaException,
    TopicPartition,
)

from support.clients import ConfluentClient, make_values
from support.cluster import Cluster, run_cluster
from support.waiting import TIMEOUT_S, wait_until

PROTOCOL_CONFIGS = {
    "classic": {
        "partition.assignment.strategy": "cooperative-sticky",
        "heartbeat.interval.ms": 200,
    },
    "consumer": {"group.protocol": "consumer"},
}


class Member:
    """A consumer that records each change of its assignment."""

    def __init__(self, config: dict[str, Any], topic: str) -> None:
        self.changes: list[tuple[str, set[int]]] = []
        self.values: list[bytes] = []
        self.consumer = Consumer(config)
        callbacks = {
            f"on_{kind}": self.create_callback(kind) for kind in ("assign", "revoke", "lost")
        }
        self.consumer.subscribe([topic], **callbacks)

    def create_callback(self, kind: str) -> Callable[[Consumer, list[TopicPartition]], None]:
        def record_change(_consumer: Consumer, partitions: list[TopicPartition]) -> None:
            if partitions:
                self.changes.append((kind, {item.partition for item in partitions}))

        return record_change

    def poll_assignment(self) -> set[int]:
        self.values += [item.value() for item in self.consumer.consume(100, 0.02) if item.value()]
        return {item.partition for item in self.consumer.assignment()}


StartMember = Callable[..., Member]


def wait_for_assignments(*expected: tuple[Member, int]) -> None:
    """Polls all members until each has its expected number of partitions."""
    wait_until(
        lambda: sum(len(member.poll_assignment()) != count for member, count in expected) == 0,
        "the expected assignments",
    )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, replay_node_count: int) -> Iterator[Cluster]:
    settings = ["group_consumer_heartbeat_interval_ms=200"]
    with run_cluster(
        tmp_path_factory.mktemp("groups"), settings, replay_node_count=replay_node_count
    ) as cluster:
        yield cluster


@pytest.fixture(params=PROTOCOL_CONFIGS)
def protocol(request: pytest.FixtureRequest) -> str:
    return request.param


@pytest.fixture
def start_member(confluent: ConfluentClient, name: str, protocol: str) -> Iterator[StartMember]:
    """Starts members of the group `name`, by default on the topic `name` with 6 partitions."""
    confluent.create_topic(name, 6)
    with contextlib.ExitStack() as stack:

        def start_member(topic: str = name, instance_id: str | None = None) -> Member:
            config = {
                "bootstrap.servers": confluent.bootstrap_servers,
                "group.id": name,
                "group.instance.id": instance_id,
                "auto.offset.reset": "earliest",
                "enable.auto.commit": False,
                "fetch.wait.max.ms": 100,
                **PROTOCOL_CONFIGS[protocol],
            }
            member = Member(config, topic)
            stack.callback(member.consumer.close)
            return member

        yield start_member


def test_rebalance_moves_only_the_partitions_that_change_owner(start_member: StartMember) -> None:
    first = start_member()
    wait_for_assignments((first, 6))
    second = start_member()
    wait_for_assignments((first, 3), (second, 3))
    moved = second.poll_assignment()
    second.consumer.close()
    wait_for_assignments((first, 6))
    assert first.changes == [("assign", set(range(6))), ("revoke", moved), ("assign", moved)]


def test_restart_of_static_member_causes_no_rebalance(start_member: StartMember) -> None:
    stable, original = start_member(instance_id="pod-0"), start_member(instance_id="pod-1")
    wait_for_assignments((stable, 3), (original, 3))
    partitions, changes = original.poll_assignment(), list(stable.changes)
    original.consumer.close()
    restarted = start_member(instance_id="pod-1")
    wait_for_assignments((stable, 3), (restarted, 3))
    assert restarted.changes == [("assign", partitions)]
    assert stable.changes == changes


def test_fork_consumer_does_not_disturb_production(
    confluent: ConfluentClient, start_member: StartMember, name: str, fork: str
) -> None:
    confluent.produce_values(name, {0: make_values("history", 10)})
    confluent.create_fork(fork, name)
    production = start_member(instance_id="pod-0")
    wait_for_assignments((production, 6))

    agent = start_member(fork, instance_id="pod-0")
    wait_until(lambda: agent.poll_assignment() and len(agent.values) == 10, "the fork's records")
    agent.consumer.commit(asynchronous=False)
    assert production.consumer.committed([TopicPartition(name, 0)])[0].offset < 0
    assert production.poll_assignment() == set(range(6))
    assert production.changes == [("assign", set(range(6)))]


def test_group_administration(
    confluent: ConfluentClient, start_member: StartMember, name: str, protocol: str
) -> None:
    admin, member = confluent.admin, start_member()
    wait_for_assignments((member, 6))
    offsets = [ConsumerGroupTopicPartitions(name, [TopicPartition(name, 0, 5)])]

    def get_listing() -> Any:
        groups = admin.list_consumer_groups().result(TIMEOUT_S).valid
        return next((group for group in groups if group.group_id == name), None)

    listing = wait_until(get_listing, "the group to be listed")
    description = admin.describe_consumer_groups([name])[name].result(TIMEOUT_S)
    assert listing.state == description.state == ConsumerGroupState.STABLE
    assert listing.type == description.type == ConsumerGroupType[protocol.upper()]
    assert len(description.members[0].assignment.topic_partitions) == 6
    with pytest.raises(KafkaException) as failure:
        admin.delete_consumer_groups([name])[name].result(TIMEOUT_S)
    assert failure.value.args[0].code() == KafkaError.NON_EMPTY_GROUP
    [refusal] = admin.alter_consumer_group_offsets(offsets)[name].result(TIMEOUT_S).topic_partitions
    assert refusal.error.code() == KafkaError.UNKNOWN_MEMBER_ID

    # kafka-python has only DescribeGroups, which also covers the consumer protocol.
    with kafka.KafkaAdminClient(bootstrap_servers=confluent.bootstrap_servers) as other_admin:
        assert len(other_admin.describe_groups([name])[name]["members"]) == 1

    member.consumer.close()
    admin.alter_consumer_group_offsets(offsets)[name].result(TIMEOUT_S)
    stored = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(name)])[name]
    assert [item.offset for item in stored.result(TIMEOUT_S).topic_partitions] == [5]
    admin.delete_consumer_groups([name])[name].result(TIMEOUT_S)
    assert get_listing() is None


def test_commits_continue_after_reset_to_timestamp(confluent: ConfluentClient, topic: str) -> None:
    """librdkafka commits only a position above the last one, and compares leader epochs first."""
    # This raises the leader epoch above that of the batches, as a failover does.
    confluent.delete_topic(topic)
    confluent.create_topic(topic)
    confluent.produce_values(topic, {0: make_values("a", 10)})
    with confluent.open_consumer(topic, topic) as consumer:
        consumer.read_records(10)
        start = consumer.consumer.offsets_for_times([TopicPartition(topic, 0, 0)], TIMEOUT_S)
        consumer.consumer.commit(offsets=start, asynchronous=False)
        consumer.commit_offsets()
        assert consumer.consumer.committed(start, TIMEOUT_S)[0].offset == 10


def test_classic_member_joins_with_a_missing_topic(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    """Unlike librdkafka, kafka-python sends the missing name to the coordinator."""
    servers = cluster.bootstrap_servers
    first = Consumer({"bootstrap.servers": servers, "group.id": topic})
    second = kafka.KafkaConsumer(
        topic,
        f"{topic}-missing",
        bootstrap_servers=servers,
        group_id=topic,
        auto_offset_reset="earliest",
    )
    with contextlib.closing(first), contextlib.closing(second), ThreadPoolExecutor() as executor:
        first.subscribe([topic])
        wait_until(lambda: first.poll(0.1) is None and first.assignment(), "the first join")

        batches = executor.submit(second.poll, TIMEOUT_S * 1000)
        # The range assignor prefers the lower member ID, which is kafka-python's.
        wait_until(lambda: first.poll(0.1) is None and not first.assignment(), "the revocation")
        confluent.produce_values(topic, {0: [b"value"]})
        wait_until(lambda: first.poll(0.1) is None and batches.done(), "the second join")
        assert [record.value for batch in batches.result().values() for record in batch] == [
            b"value"
        ]


# This is last, since the restarted node takes its shards back some seconds after the test.
def test_members_keep_partitions_when_coordinator_is_killed(
    cluster: Cluster, confluent: ConfluentClient, start_member: StartMember, name: str
) -> None:
    members = [start_member(), start_member()]
    wait_for_assignments(*((member, 3) for member in members))
    changes = [list(member.changes) for member in members]
    description = confluent.admin.describe_consumer_groups([name])[name].result(TIMEOUT_S)
    cluster.kill_nodes([description.coordinator.id])
    try:
        confluent.produce_values(name, {index: [b"after"] for index in range(6)})
        for member in members:
            wait_until(lambda m=member: m.poll_assignment() and len(m.values) == 3, "3 records")
            assert [item.error for item in member.consumer.commit(asynchronous=False)] == [None] * 3
        assert [member.changes for member in members] == changes
    finally:
        cluster.restart_nodes([description.coordinator.id])
