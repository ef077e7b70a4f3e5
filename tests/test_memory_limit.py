"""Floods beside production traffic: no production error, and peak memory within the limit."""

import contextlib
import re
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import confluent_kafka
import confluent_kafka.admin
import pytest
from kafka.protocol.metadata import MetadataRequest

from support.clients import ConfluentClient, ConfluentProducer
from support.cluster import Cluster, run_cluster
from support.raw import Connection, RawClient, build_fetch
from support.waiting import TIMEOUT_S

MEMORY_LIMIT_MB = 256
FLOOD_TIMEOUT_S = 2 * TIMEOUT_S
LARGE_VALUE = bytes(15_000_000)


def read_peak_memory_mb(pid: int) -> int:
    [size_kb] = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(size_kb) >> 10


def open_producer(cluster: Cluster, client_id: str = "service") -> ConfluentProducer:
    config = {"enable.idempotence": True, "message.max.bytes": 16_000_000, "client.id": client_id}
    return ConfluentProducer({"bootstrap.servers": cluster.bootstrap_servers, **config})


def produce_values(cluster: Cluster, topic: str, values: list[bytes], partitions: range) -> None:
    producer = open_producer(cluster)
    for value in values:
        for partition in partitions:
            producer.send_value(topic, partition, value)
    assert (producer.producer.flush(FLOOD_TIMEOUT_S), producer.errors) == (0, [])


def run_concurrently(client_count: int, run_client: Callable[[int], None]) -> None:
    with ThreadPoolExecutor(client_count) as pool:
        list(pool.map(run_client, range(client_count)))


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster with a production producer, whose outcomes and peak memory are checked."""
    with run_cluster(tmp_path, [f"memory_limit_mb={MEMORY_LIMIT_MB}"]) as cluster:
        ConfluentClient(cluster.bootstrap_servers).create_topic("orders", 6)
        producer, is_finished = open_producer(cluster), threading.Event()

        def produce_orders() -> None:
            while not is_finished.wait(0.1):
                for partition in range(6):
                    producer.send_value("orders", partition, bytes(100 + 10_000 * partition))
                producer.poll_outcomes()
            producer.close()

        with ThreadPoolExecutor(1) as pool:
            production = pool.submit(produce_orders)
            try:
                yield cluster
            finally:
                is_finished.set()
            production.result()
        assert producer.acknowledged and producer.errors == []
        peaks_mb = [read_peak_memory_mb(node.pid) for node in cluster.nodes.values()]
        print(f"peak resident memory in MiB: {peaks_mb}")
        assert max(peaks_mb) <= MEMORY_LIMIT_MB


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


@pytest.mark.parametrize("client_id", [b"agent-large", b"service"])
def test_large_first_frames(cluster: Cluster, client_id: bytes) -> None:
    # ApiVersions 0, whose body is ignored.
    request = struct.pack(">hhih", 18, 0, 1, len(client_id)) + client_id + bytes(15_000_000)
    frame = struct.pack(">i", len(request)) + request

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
    for index in range(3):
        sender, reader = raw.connect_node(leader_id), raw.connect_node(leader_id)
        sender.socket.sendall(struct.pack(">ihhih", 15_000_000, 0, 9, 1, 0) + bytes(40_000))
        reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.send_requests(build_fetch("history", index * 20, max_bytes=16 << 20))
    produce_values(cluster, "history", [LARGE_VALUE], range(1))
    assert [record.value for record in confluent.read_topic("history")] == [*values, LARGE_VALUE]
