"""The request versions that carry topic IDs or a cluster ID."""

import uuid
from typing import Any

import pytest
from kafka.protocol.consumer import OffsetCommitRequest, OffsetFetchRequest

from support.clients import ConfluentClient, make_records
from support.raw import (
    Connection,
    ErrorCode,
    RawClient,
    build_batch,
    build_metadata,
    build_produce,
    retry_request,
)
from support.waiting import wait_until

TOPIC_AUTHORIZATION_FAILED = 29
REBOOTSTRAP_REQUIRED = 129


def produce_by_id(connection: Connection, topic_id: uuid.UUID, batch: bytes) -> Any:
    request = build_produce("", batch, version=13)
    request.topic_data[0].topic_id = topic_id
    [topic] = connection.call(request).responses
    assert topic.topic_id == topic_id
    return topic.partition_responses[0]


def commit_by_id(connection: Connection, group_id: str, topic_id: uuid.UUID, offset: int) -> Any:
    topic_type = OffsetCommitRequest.OffsetCommitRequestTopic
    partitions = [topic_type.OffsetCommitRequestPartition(committed_offset=offset)]
    topics = [topic_type(topic_id=topic_id, partitions=partitions)]
    request = OffsetCommitRequest(version=10, group_id=group_id, topics=topics)
    [topic] = connection.call(request).topics
    assert topic.topic_id == topic_id
    return topic.partitions[0]


def fetch_by_id(
    connection: Connection, group_id: str, topic_id: uuid.UUID | None
) -> dict[uuid.UUID, tuple[int, int]]:
    """Returns the error code and the offset of partition 0. `topic_id=None` asks for all topics."""
    group_type = OffsetFetchRequest.OffsetFetchRequestGroup
    topic = group_type.OffsetFetchRequestTopics(topic_id=topic_id, partition_indexes=[0])
    groups = [group_type(group_id=group_id, topics=[topic] if topic_id else None)]
    request = OffsetFetchRequest(version=10, groups=groups)
    group = retry_request(lambda: connection.call(request).groups[0])
    return {
        item.topic_id: (item.partitions[0].error_code, item.partitions[0].committed_offset)
        for item in group.topics
    }


@pytest.mark.parametrize("is_fork", [False, True])
def test_id_reaches_only_its_own_log(
    confluent: ConfluentClient, raw: RawClient, topic: str, is_fork: bool
) -> None:
    name = f"{topic}-log"
    configs = {"name.reuse": "true"} | ({"fork.parent": topic} if is_fork else {})
    confluent.create_topic(name, -1 if is_fork else 1, configs=configs)
    leader, coordinator = raw.connect_leader(name), raw.connect_coordinator(name)
    old_id = raw.describe_topic(name).topic_id
    batch = build_batch([b"old"], raw.allocate_producer_id())
    assert retry_request(lambda: produce_by_id(leader, old_id, batch)).base_offset == 0
    assert fetch_by_id(coordinator, name, old_id) == {old_id: (0, -1)}
    retry_request(lambda: commit_by_id(coordinator, name, old_id, 1))
    assert fetch_by_id(coordinator, name, old_id) == {old_id: (0, 1)}
    assert fetch_by_id(coordinator, name, None) == {old_id: (0, 1)}

    confluent.delete_topic(name)
    confluent.create_topic(name, -1 if is_fork else 1, configs=configs)
    wait_until(lambda: raw.describe_topic(name).topic_id not in (old_id, None), "the new ID")
    leader, new_id = raw.connect_leader(name), raw.describe_topic(name).topic_id
    foreign_id = uuid.UUID(int=new_id.int ^ (1 << 100))
    for wrong_id in old_id, foreign_id:
        batch = build_batch([b"wrong"], raw.allocate_producer_id())
        expected = ErrorCode.UNKNOWN_TOPIC_ID
        assert produce_by_id(leader, wrong_id, batch).error_code == expected
        assert commit_by_id(coordinator, name, wrong_id, 5).error_code == expected
        assert fetch_by_id(coordinator, name, wrong_id) == {wrong_id: (expected, -1)}
    assert fetch_by_id(coordinator, name, new_id) == {new_id: (0, -1)}
    batch = build_batch([b"new"], raw.allocate_producer_id())
    retry_request(lambda: produce_by_id(leader, new_id, batch))
    assert confluent.read_topic(name) == make_records([b"new"])


def test_agent_cannot_produce_to_a_topic_by_id(raw: RawClient, topic: str) -> None:
    connection = raw.connect_leader(topic, client_id="agent-raw")
    batch = build_batch([b"value"], raw.allocate_producer_id())
    result = produce_by_id(connection, raw.describe_topic(topic).topic_id, batch)
    assert result.error_code == TOPIC_AUTHORIZATION_FAILED


def test_api_versions_checks_the_cluster_and_the_node(raw: RawClient, topic: str) -> None:
    node_id = max(raw.cluster.nodes)
    connection = raw.connect_node(node_id)
    cluster_id = connection.call(build_metadata(topic)).cluster_id
    for destination, expected in {
        (None, -1): ErrorCode.NONE,
        (cluster_id, node_id): ErrorCode.NONE,
        (cluster_id, node_id - 1): REBOOTSTRAP_REQUIRED,
        ("another", node_id): REBOOTSTRAP_REQUIRED,
        (cluster_id, -1): ErrorCode.INVALID_REQUEST,
        (None, node_id): ErrorCode.INVALID_REQUEST,
    }.items():
        assert raw.connect_node(node_id).check_destination(*destination) == expected
        assert connection.check_destination(*destination) == expected
