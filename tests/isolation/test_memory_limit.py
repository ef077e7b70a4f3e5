"""Floods beside production traffic: no production error, and peak memory within the limit."""

import contextlib
import gzip
import select
import socket
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import confluent_kafka
import confluent_kafka.admin
import pytest
from kafka.protocol.metadata import MetadataRequest
from kafka.record.util import calc_crc32c, encode_varint

from support.clients import ConfluentClient
from support.cluster import NODE_COUNT, Cluster
from support.http import HttpClient
from support.memory import open_producer, run_concurrently, run_memory_checked_cluster
from support.raw import (
    LATEST_TIMESTAMP,
    Connection,
    RawClient,
    build_fetch,
    encode_frame,
    encode_string,
    is_retriable,
)
from support.waiting import TIMEOUT_S, wait_until

FLOOD_TIMEOUT_S = 2 * TIMEOUT_S
NOT_COORDINATOR = 16
LARGE_VALUE = bytes(15_000_000)


def produce_values(cluster: Cluster, topic: str, values: list[bytes], partitions: range) -> None:
    producer = open_producer(cluster)
    for value in values:
        for partition in partitions:
            producer.send_value(topic, partition, value)
    assert (producer.producer.flush(FLOOD_TIMEOUT_S), producer.errors) == (0, [])


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_memory_checked_cluster(tmp_path) as cluster:
        yield cluster


def test_agents_create_many_wide_forks(cluster: Cluster, confluent: ConfluentClient) -> None:
    confluent.create_topic("wide", 2000)

    def create_forks(agent_index: int) -> None:
        admin = confluent_kafka.admin.AdminClient(
            {"bootstrap.servers": cluster.bootstrap_servers, "client.id": f"agent-{agent_index}"}
        )
        config = {"fork.parent": "wide"}
        forks = [
            confluent_kafka.admin.NewTopic(f"fork-{agent_index}-{index}", -1, config=config)
            for index in range(300)
        ]
        for future in admin.create_topics(forks, request_timeout=FLOOD_TIMEOUT_S).values():
            future.result()

    def list_forks(agent_index: int) -> None:
        # A stock client would build 600,000 Python objects from the response.
        request = MetadataRequest(version=12, topics=None)
        request.with_header(1, f"agent-{agent_index}")
        with contextlib.closing(Connection(cluster.nodes[1].kafka_address)) as connection:
            connection.socket.sendall(request.encode(header=True, framed=True))
            assert (connection.receive_frame() or b"").count(b"fork-") == 300

    run_concurrently(20, create_forks)
    run_concurrently(8, list_forks)


def test_promotion_of_a_record_with_millions_of_headers(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient, api: HttpClient
) -> None:
    header_count = 10_000_000
    record = bytearray(b"\0\0\0\1\1")
    encode_varint(header_count, record.append)
    record += bytes(2 * header_count)
    length = bytearray()
    encode_varint(len(record), length.append)
    content = struct.pack(">hiqqqhii", 1, 0, 0, 0, -1, -1, -1, 1) + gzip.compress(length + record)
    batch = struct.pack(">qiibI", 0, 9 + len(content), -1, 2, calc_crc32c(content)) + content
    configs = {"fork.promote.enable": "true", "producer.idempotence.required": "false"}
    confluent.create_topic("shipments", 1, configs)
    confluent.create_fork("what-if", "shipments")
    leader = raw.connect_node(raw.find_leader("what-if"))
    assert leader.produce_batch("what-if", batch).error_code == 0
    report = api.send_request("POST", "/v1/forks/what-if/promote", {"dry_run": True}).parse_json()
    assert report["status"] == "refused"


@pytest.mark.parametrize("client_id", [b"agent-large", b"service"])
def test_large_first_frames(cluster: Cluster, client_id: bytes) -> None:
    # ApiVersions 0, whose body is ignored.
    frame = encode_frame(18, 0, client_id, bytes(15_000_000))

    def send_frame(_: int) -> None:
        connection = Connection(cluster.nodes[1].kafka_address)
        # The node may close the connection of an agent.
        allowed_errors = [ConnectionError] if client_id.startswith(b"agent-") else []
        with contextlib.closing(connection), contextlib.suppress(*allowed_errors):
            connection.socket.sendall(memoryview(frame)[:-1])
            time.sleep(0.2)
            connection.socket.sendall(frame[-1:])
            assert connection.receive_frame() or allowed_errors

    run_concurrently(60, send_frame)


def test_requests_that_grow_when_decoded(cluster: Cluster, raw: RawClient) -> None:
    # DeleteTopics 5 with empty names: 16 KB, whose response has an error message for each byte.
    name_count = 16_000
    array_length = bytes([(name_count + 1) & 0x7F | 0x80, (name_count + 1) >> 7])
    body = b"\0" + array_length + b"\1" * name_count + struct.pack(">ib", 30_000, 0)
    with contextlib.ExitStack() as cleanup:
        connections = [Connection(cluster.nodes[1].kafka_address) for _ in range(200)]
        for index, connection in enumerate(connections):
            cleanup.callback(connection.close)
            connection.socket.sendall(encode_frame(20, 5, b"agent-%d" % index, body))
        by_socket = {connection.socket: connection for connection in connections}
        [first_socket, *_], _, _ = select.select(by_socket, [], [], FLOOD_TIMEOUT_S)
        assert len(by_socket[first_socket].receive_frame() or b"") > 10 * len(body)
        # The other responses stay unread until production has appended.
        leader = raw.connect_leader("orders")
        end_offset = max(leader.list_offset("orders", LATEST_TIMESTAMP).offset, 0)
        wait_until(
            lambda: leader.list_offset("orders", LATEST_TIMESTAMP).offset >= end_offset + 5,
            "production to append",
        )


@pytest.mark.parametrize("group_count", [1000, 1])
def test_agents_commit_many_offsets(
    confluent: ConfluentClient, raw: RawClient, group_count: int
) -> None:
    """Each of four agents commits 2,000 partitions 1,000 times, in `group_count` groups."""
    partitions, error_codes = range(2000), set()
    confluent.create_topic("wide", len(partitions))
    topics = struct.pack(">i", 1) + encode_string(b"wide") + struct.pack(">i", len(partitions))
    offsets = [
        b"".join(struct.pack(">iqh", index, offset, 0) for index in partitions) for offset in (0, 1)
    ]
    membership = struct.pack(">ihq", -1, 0, -1)

    def commit_offsets(agent_index: int) -> None:
        connections = [raw.connect_node(node_id) for node_id in range(1, NODE_COUNT + 1)]
        for index in range(1000):
            group_id = encode_string(b"group-%d" % (index % group_count))
            body = group_id + membership + topics + offsets[index % 2]
            for connection in connections:
                # OffsetCommit 2, whose response ends with a partition's error code.
                connection.socket.sendall(encode_frame(8, 2, b"agent-%d" % agent_index, body))
                [error_code] = struct.unpack(">h", (connection.receive_frame() or b"")[-2:])
                if error_code != NOT_COORDINATOR:
                    error_codes.add(error_code)
                    break

    run_concurrently(4, commit_offsets)
    assert 0 in error_codes
    # The quota of group state refuses most of 4,000 groups.
    assert any(code and not is_retriable(code) for code in error_codes) == (group_count > 1)


def test_full_wal_checkpoints_the_offsets_of_all_shards(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient
) -> None:
    """Agents fill the quota of group state, and then 135 MB of records fill the WAL."""
    confluent.create_topic("wide", 2000)
    body = struct.pack(">ihqi", -1, 0, -1, 1) + encode_string(b"wide") + struct.pack(">i", 2000)
    body += b"".join(struct.pack(">iqh", index, 0, 0) for index in range(2000))

    def commit_offsets(agent_index: int) -> None:
        connections = [raw.connect_node(node_id) for node_id in range(1, NODE_COUNT + 1)]
        for index in range(150):
            group_id = encode_string(b"group-%d" % index)
            for connection in connections:
                frame = encode_frame(8, 2, b"agent-%d" % agent_index, group_id + body)
                connection.socket.sendall(frame)
                [error_code] = struct.unpack(">h", (connection.receive_frame() or b"")[-2:])
                if error_code != NOT_COORDINATOR:
                    break

    run_concurrently(4, commit_offsets)
    for _ in range(15):
        produce_values(cluster, "orders", [bytes(30_000)] * 50, range(6))


def test_flood_of_large_batches(cluster: Cluster, confluent: ConfluentClient) -> None:
    confluent.create_topic("large", 30)
    run_concurrently(
        30,
        lambda index: produce_values(cluster, "large", [LARGE_VALUE], range(index, index + 1)),
    )


def test_rewinding_consumers(cluster: Cluster, confluent: ConfluentClient) -> None:
    partitions, consumer_count, value = range(48), 60, bytes(900_000)
    confluent.create_topic("history", len(partitions))
    for _ in range(10):
        produce_values(cluster, "history", [value] * 2, partitions)
    barrier = threading.Barrier(consumer_count, timeout=TIMEOUT_S)

    def read_history(consumer_index: int) -> None:
        config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": "readers"}
        offset = consumer_index % 20
        assignment = [
            confluent_kafka.TopicPartition("history", index, offset) for index in partitions
        ]
        with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
            barrier.wait()
            consumer.assign(assignment)
            messages = consumer.consume(len(partitions), FLOOD_TIMEOUT_S)
            assert [message.value() == value for message in messages] == [True] * len(partitions)

    run_concurrently(consumer_count, read_history)


def test_stalled_clients_do_not_block_production(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient
) -> None:
    confluent.create_topic("history")
    values = [bytes(900_000)] * 200
    produce_values(cluster, "history", values, range(1))
    leader_id = raw.find_leader("history")
    for index in range(8):
        sender, reader = raw.connect_node(leader_id), raw.connect_node(leader_id)
        sender.socket.sendall(struct.pack(">ihhih", 15_000_000, 0, 9, 1, 0) + bytes(40_000))
        reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.send_requests(build_fetch("history", index * 20, max_bytes=16 << 20))
    produce_values(cluster, "history", [LARGE_VALUE], range(1))
    assert [record.value for record in confluent.read_topic("history")] == [*values, LARGE_VALUE]
