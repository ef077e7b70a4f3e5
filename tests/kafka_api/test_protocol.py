"""Version negotiation, malformed requests, unsupported features and the group protocol."""

import contextlib
import select
import struct
from collections import Counter
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import KafkaException
from kafka.protocol.consumer import (
    HeartbeatRequest,
    JoinGroupRequest,
    OffsetCommitRequest,
    OffsetFetchRequest,
    SyncGroupRequest,
)
from kafka.protocol.metadata import ApiVersionsRequest, ApiVersionsResponse

from support.clients import ConfluentClient, make_values
from support.cluster import Cluster
from support.raw import Connection, ErrorCode, RawClient, build_metadata, retry_request
from support.waiting import wait_until

PRODUCE_KEY = 0
METADATA_KEY = 3
FIND_COORDINATOR_KEY = 10
API_VERSIONS_KEY = 18
ILLEGAL_GENERATION = 22


def build_frame(api_key: int, version: int, body: bytes) -> bytes:
    """Returns a request with correlation ID 77 and a null client ID."""
    return struct.pack(">ihhih", 10 + len(body), api_key, version, 77, -1) + body


def test_advertises_versions_that_old_librdkafka_needs(raw: RawClient) -> None:
    response = raw.connect_node().call(ApiVersionsRequest(version=0))
    min_versions = {item.api_key: item.min_version for item in response.api_keys}
    assert min_versions[PRODUCE_KEY] == min_versions[FIND_COORDINATOR_KEY] == 0


def test_newer_api_versions_request_gets_v0_response(raw: RawClient) -> None:
    connection = raw.connect_node()
    connection.socket.sendall(build_frame(API_VERSIONS_KEY, 99, b"\x00unknown layout"))
    response = ApiVersionsResponse.decode(connection.receive_frame(), version=0, header=True)
    assert response.header.correlation_id == 77
    assert response.error_code == ErrorCode.UNSUPPORTED_VERSION
    [version] = [item.max_version for item in response.api_keys if item.api_key == API_VERSIONS_KEY]
    assert version == 5
    assert connection.check_destination() == ErrorCode.NONE


MALFORMED_REQUESTS = {
    "negative length": struct.pack(">i", -1),
    "excessive length": struct.pack(">i", 2**31 - 1),
    "empty frame": struct.pack(">i", 0),
    "truncated header": struct.pack(">ih", 2, METADATA_KEY),
    "HTTP": b"GET / HTTP/1.1\r\n\r\n",
    "unknown API": build_frame(999, 0, b""),
    "unknown version": build_frame(METADATA_KEY, 99, b""),
    "truncated body": build_frame(PRODUCE_KEY, 3, b"\xff\xff"),
    "array longer than frame": build_frame(METADATA_KEY, 1, struct.pack(">i", 2**31 - 1)),
    "too many elements": build_frame(METADATA_KEY, 1, struct.pack(">i", 150_000) + bytes(300_000)),
}


@pytest.mark.parametrize("case", MALFORMED_REQUESTS)
def test_malformed_request_closes_only_its_connection(
    raw: RawClient, topic: str, case: str
) -> None:
    leader_id = raw.find_leader(topic)
    other_connection, connection = raw.connect_node(leader_id), raw.connect_node(leader_id)
    connection.socket.sendall(MALFORMED_REQUESTS[case])
    assert connection.receive_frame() is None
    raw.append_values(topic, make_values("a", 3))
    assert other_connection.fetch_partition(topic, 0).high_watermark == 3


def measure_cpu_ns(pid: int) -> Counter[str]:
    """Returns the CPU time that each thread pool of a node has used."""
    cpu_ns: Counter[str] = Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pool = (thread / "comm").read_text().strip()
            cpu_ns[pool] += int((thread / "schedstat").read_text().split()[0])
    return cpu_ns


def test_large_metadata_response_is_built_off_the_production_thread(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    confluent.create_topic(name, 50_000)
    connection, pid = raw.connect_node(), cluster.get_node().pid
    cpu_ns = measure_cpu_ns(pid)
    for _ in range(20):
        connection.send_requests(build_metadata(name))
        assert len(connection.receive_frame()) > 1 << 20
    cpu_ns = measure_cpu_ns(pid) - cpu_ns
    confluent.delete_topic(name)
    assert cpu_ns["production"] < cpu_ns["background"]


def test_existing_name_is_refused(confluent: ConfluentClient, topic: str) -> None:
    with pytest.raises(KafkaException) as failure:
        confluent.create_topic(topic)
    assert failure.value.args[0].code() == ErrorCode.TOPIC_ALREADY_EXISTS


def test_topics_are_not_created_automatically(raw: RawClient, name: str) -> None:
    for _ in range(2):
        assert raw.describe_topic(name).error_code == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION


def test_offset_fetch_without_commit(raw: RawClient, topic: str) -> None:
    topics = [OffsetFetchRequest.OffsetFetchRequestTopic(name=topic, partition_indexes=[0])]
    request = OffsetFetchRequest(version=7, group_id=topic, topics=topics)
    response = retry_request(lambda: raw.connect_coordinator(topic).call(request))
    [result] = response.topics[0].partitions
    assert (result.partition_index, result.committed_offset, result.error_code) == (0, -1, 0)


def build_join(group_id: str, member_id: str = "") -> Any:
    # Version 3 is the last that admits a new member in one round trip.
    protocol = JoinGroupRequest.JoinGroupRequestProtocol(name="test", metadata=b"")
    return JoinGroupRequest(
        version=3,
        group_id=group_id,
        session_timeout_ms=30_000,
        rebalance_timeout_ms=30_000,
        member_id=member_id,
        protocol_type="test",
        protocols=[protocol],
    )


def send_sync(connection: Connection, group_id: str, join: Any) -> None:
    """The group leader assigns each member its own member ID."""
    assignment_type = SyncGroupRequest.SyncGroupRequestAssignment
    assignments = [
        assignment_type(member_id=member.member_id, assignment=member.member_id.encode())
        for member in join.members
    ]
    fields = {"generation_id": join.generation_id, "member_id": join.member_id}
    connection.send_requests(
        SyncGroupRequest(version=2, group_id=group_id, assignments=assignments, **fields)
    )


def test_delayed_commit_of_a_sole_member_does_not_undo_its_later_one(
    raw: RawClient, name: str, topic: str
) -> None:
    def join_group(connection: Connection, member_id: str) -> Any:
        join = retry_request(lambda: connection.call(build_join(name, member_id)))
        send_sync(connection, name, join)
        assert connection.receive_response().error_code == ErrorCode.NONE
        return join

    def commit_offset(connection: Connection, join: Any, offset: int) -> int:
        topic_type = OffsetCommitRequest.OffsetCommitRequestTopic
        partition = topic_type.OffsetCommitRequestPartition(committed_offset=offset)
        request = OffsetCommitRequest(
            version=5,
            group_id=name,
            member_id=join.member_id,
            generation_id_or_member_epoch=join.generation_id,
            topics=[topic_type(name=topic, partitions=[partition])],
        )
        return connection.call(request).topics[0].partitions[0].error_code

    old_connection = raw.connect_coordinator(name)
    first_join = join_group(old_connection, "")
    new_connection = raw.connect_coordinator(name)
    second_join = join_group(new_connection, first_join.member_id)
    assert commit_offset(new_connection, first_join, 7) == ErrorCode.NONE
    assert commit_offset(new_connection, second_join, 10) == ErrorCode.NONE
    # A response on its connection makes the delayed commit count as recent.
    old_connection.call(build_metadata(topic))
    assert commit_offset(old_connection, first_join, 5) == ILLEGAL_GENERATION


def test_follower_sync_waits_for_leader_sync(raw: RawClient, name: str) -> None:
    first, second = raw.connect_coordinator(name), raw.connect_coordinator(name)
    join = retry_request(lambda: first.call(build_join(name)))
    send_sync(first, name, join)
    assert first.receive_response().error_code == ErrorCode.NONE

    second.send_requests(build_join(name))
    fields = {"generation_id": join.generation_id, "member_id": join.member_id}
    heartbeat = HeartbeatRequest(version=2, group_id=name, **fields)
    wait_until(
        lambda: first.call(heartbeat).error_code == ErrorCode.REBALANCE_IN_PROGRESS, "a rebalance"
    )
    members = [(first, first.call(build_join(name, join.member_id)))]
    members.append((second, second.receive_response()))
    follower, leader = sorted(members, key=lambda item: item[1].leader == item[1].member_id)

    send_sync(follower[0], name, follower[1])
    assert select.select([follower[0].socket], [], [], 0.5)[0] == []
    send_sync(leader[0], name, leader[1])
    for connection, join in members:
        response = connection.receive_response()
        assert (response.error_code, response.assignment) == (0, join.member_id.encode())
