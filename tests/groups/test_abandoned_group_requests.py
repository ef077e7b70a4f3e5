"""Group requests that arrive together with the end of their connection."""

import contextlib
import socket
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import TopicPartition
from kafka.protocol.admin import DeleteGroupsRequest
from kafka.protocol.consumer import OffsetCommitRequest, OffsetDeleteRequest
from kafka.protocol.metadata import ApiVersionsRequest, FindCoordinatorRequest

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.raw import Connection, retry_request
from support.transactions import open_consumer
from support.waiting import wait_until

COORDINATOR_LOAD_IN_PROGRESS = 14
COORDINATOR_NOT_AVAILABLE = 15
REPLAY_NODE_ID = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("abandoned"), replay_node_count=1) as cluster:
        yield cluster


def find_coordinator(cluster: Cluster, client_id: str, group_id: str) -> Any:
    with contextlib.closing(Connection(cluster.storage_nodes[1].kafka_address, client_id)) as node:
        return retry_request(lambda: node.call(FindCoordinatorRequest(version=3, key=group_id)))


def find_coordinator_address(cluster: Cluster, client_id: str, group_id: str) -> str:
    if client_id == "agent-1":
        wait_until(
            lambda: find_coordinator(cluster, client_id, group_id).node_id == REPLAY_NODE_ID,
            "the replay node to be the coordinator",
        )
    coordinator = find_coordinator(cluster, client_id, group_id)
    return f"{coordinator.host}:{coordinator.port}"


def commit_offset(connection: Connection, name: str) -> None:
    """`name` is that of the group and of the topic."""
    topic_type = OffsetCommitRequest.OffsetCommitRequestTopic
    partition = topic_type.OffsetCommitRequestPartition(partition_index=0, committed_offset=0)
    topics = [topic_type(name=name, partitions=[partition])]
    request = OffsetCommitRequest(
        version=3, group_id=name, generation_id_or_member_epoch=-1, member_id="", topics=topics
    )
    retry_request(lambda: connection.call(request).topics[0].partitions[0])


@pytest.mark.parametrize("client_id", ["service", "agent-1"])
def test_deletion_undoes_a_later_commit_only_if_its_sender_still_waits(
    cluster: Cluster, confluent: ConfluentClient, name: str, client_id: str
) -> None:
    confluent.create_topic(name, 1)
    address = find_coordinator_address(cluster, client_id, name)
    with contextlib.ExitStack() as stack:
        consumer, abandoning, waiting = (
            stack.enter_context(contextlib.closing(Connection(address, client_id)))
            for _ in range(3)
        )
        commit_offset(consumer, name)
        for admin in (abandoning, waiting):
            admin.call(FindCoordinatorRequest(version=3, key=name))
        time.sleep(1)
        commit_offset(consumer, name)

        deletion = DeleteGroupsRequest(version=1, groups_names=[name])
        # The node gets the request and the end of the stream in one packet.
        abandoning.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        abandoning.send_requests(deletion)
        abandoning.socket.shutdown(socket.SHUT_WR)
        assert abandoning.receive_response().results[0].error_code == COORDINATOR_LOAD_IN_PROGRESS
        assert waiting.call(deletion).results[0].error_code == 0


def check_deletion_is_refused_once(
    cluster: Cluster, confluent: ConfluentClient, name: str, software_name: str, version: str
) -> None:
    confluent.create_topic(name, 1)
    coordinator = find_coordinator(cluster, "service", name)
    address = f"{coordinator.host}:{coordinator.port}"
    with (
        contextlib.closing(Connection(address)) as consumer,
        contextlib.closing(Connection(address)) as admin,
    ):
        commit_offset(consumer, name)
        software = {"client_software_name": software_name, "client_software_version": version}
        admin.call(ApiVersionsRequest(version=3, **software))
        commit_offset(consumer, name)
        deletion = DeleteGroupsRequest(version=1, groups_names=[name])
        assert admin.call(deletion).results[0].error_code == COORDINATOR_LOAD_IN_PROGRESS
        retry_request(lambda: admin.call(deletion).results[0])


def test_deletion_by_java_is_refused_once_after_a_later_commit(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    check_deletion_is_refused_once(cluster, confluent, name, "apache-kafka-java", "4.3.1")


def test_deletion_by_franz_go_is_refused_once_after_a_later_commit(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    check_deletion_is_refused_once(cluster, confluent, name, "kgo", "v1.22.5")


@pytest.mark.parametrize("client_id", ["service", "agent-1"])
@pytest.mark.parametrize(
    ("software_name", "version", "expected_codes"),
    [
        ("kgo", "v1.22.4", [COORDINATOR_LOAD_IN_PROGRESS, None]),
        ("sarama", "v1.47.0", [COORDINATOR_NOT_AVAILABLE] * 2),
        ("sarama", "v1.44.0", [0, 0]),
    ],
)
def test_go_client_gets_only_the_refusals_that_it_retries(
    cluster: Cluster,
    confluent: ConfluentClient,
    name: str,
    client_id: str,
    software_name: str,
    version: str,
    expected_codes: list[int | None],
) -> None:
    """`expected_codes` are those of DeleteGroups and OffsetDelete. `None` is a close."""
    confluent.create_topic(name, 1)
    address = find_coordinator_address(cluster, client_id, name)
    topic_type = OffsetDeleteRequest.OffsetDeleteRequestTopic
    partitions = [topic_type.OffsetDeleteRequestPartition(partition_index=0)]
    topics = [topic_type(name=name, partitions=partitions)]
    offset_deletion = OffsetDeleteRequest(version=0, group_id=name, topics=topics)
    deletion = DeleteGroupsRequest(version=1, groups_names=[name])
    with (
        contextlib.closing(Connection(address, client_id)) as consumer,
        contextlib.closing(Connection(address, client_id)) as admin,
    ):
        commit_offset(consumer, name)
        software = {"client_software_name": software_name, "client_software_version": version}
        admin.call(ApiVersionsRequest(version=3, **software))
        commit_offset(consumer, name)
        assert admin.call(deletion).results[0].error_code == expected_codes[0]
        if expected_codes[0]:
            retry_request(lambda: admin.call(deletion).results[0])
        commit_offset(consumer, name)
        if expected_codes[1] is None:
            admin.send_requests(offset_deletion)
            assert admin.receive_frame() is None
        else:
            assert admin.call(offset_deletion).error_code == expected_codes[1]


class LateResetError(Exception):
    """A reset that can precede a member's commit has replaced it."""


@pytest.mark.parametrize(
    "software_name",
    [
        "kgo",
        pytest.param(
            "sarama",
            marks=pytest.mark.xfail(
                strict=True, raises=LateResetError, reason="docs/known-issues.md"
            ),
        ),
    ],
)
def test_reset_by_a_go_client_is_refused_after_a_later_commit_of_a_member(
    tmp_path: Path, name: str, software_name: str
) -> None:
    def is_assigned() -> bool:
        member.poll(0.05)
        return bool(member.assignment())

    version = {"kgo": "v1.22.4", "sarama": "v1.62.0"}[software_name]
    software = {"client_software_name": software_name, "client_software_version": version}
    with run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as cluster:
        cluster.create_topic(name, 1)
        address = find_coordinator_address(cluster, "service", name)
        with contextlib.closing(Connection(address)) as admin:
            admin.call(ApiVersionsRequest(version=3, **software))
            retry_request(lambda: admin.commit_offset(name, name, 0))
            with contextlib.closing(open_consumer(cluster, name)) as member:
                member.subscribe([name])
                wait_until(is_assigned, "the assignment")
                member.commit(offsets=[TopicPartition(name, 0, 0)], asynchronous=False)
            error_code = admin.commit_offset(name, name, 0).error_code
    if error_code == 0:
        raise LateResetError
    assert error_code == COORDINATOR_LOAD_IN_PROGRESS
