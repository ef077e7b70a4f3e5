"""Clients stall in the middle of large requests or responses."""

import os
import select
import socket
import struct
import time
from functools import partial
from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb
from support.raw import (
    Connection,
    ErrorCode,
    build_batch,
    build_fetch,
    build_metadata,
    encode_string,
)
from support.scripts import RUN_TIMEOUT_S, run_script
from support.waiting import wait_until

KNOWN_ISSUE = "see docs/known-issues.md"


@pytest.mark.parametrize(
    ("client_prefix", "log_name", "client_count", "request_size", "record_size"),
    [
        ("service", "orders", 8, 15_000_000, 3_000_000),
        ("agent", "draft", 200, 1_000_000, 1_000_000),
    ],
)
def test_stalled_requests_hold_no_memory_for_unsent_bytes(
    tmp_path: Path,
    client_prefix: str,
    log_name: str,
    client_count: int,
    request_size: int,
    record_size: int,
) -> None:
    with run_cluster(tmp_path, ["memory_limit_mb=256"], node_count=1) as cluster:
        cluster.create_topic("orders", 1, "producer.idempotence.required=false")
        cluster.run_command("fork", "create", "draft", "--parent=orders")
        address = cluster.get_node().kafka_address
        sender, *stalled_connections = [
            Connection(address, f"{client_prefix}-{index}") for index in range(1 + client_count)
        ]
        for connection in stalled_connections:
            connection.call(build_metadata("orders"))
            header = struct.pack(">ihhi", request_size, 0, 8, 1)
            header += encode_string(connection.client_id.encode())
            connection.socket.sendall(header + bytes(40_000))
        sender.call(build_metadata("orders"))
        batch = build_batch([os.urandom(record_size)])
        assert sender.produce_batch(log_name, batch, version=8).error_code == ErrorCode.NONE
        # An append that waits for their memory gets it only when the node closes their connections.
        for connection in stalled_connections:
            connection.socket.setblocking(False)
            with pytest.raises(BlockingIOError):
                connection.socket.recv(1)


def test_stalled_backfill_does_not_delay_a_consumer_of_old_records(tmp_path: Path) -> None:
    settings = ["memory_limit_mb=256", "initial_shard_count=1"]
    with run_cluster(tmp_path, settings, node_count=1) as cluster:
        for name in "orders", "live":
            cluster.create_topic(name, 1, "producer.idempotence.required=false")
        producer, backfill, consumer, *later_backfills = [
            Connection(cluster.get_node().kafka_address) for _ in range(6)
        ]
        batch = build_batch([os.urandom(500_000)])

        def try_append(name: str) -> bool:
            return not producer.produce_batch(name, batch, version=8).error_code

        # The later batches evict the first from the write cache.
        for name in ["live"] + ["orders"] * 300:
            wait_until(partial(try_append, name), "room in the write cache")
        backfill.send_requests(build_fetch("orders", 0, max_bytes=50 << 20))
        backfill.reader.peek(1)
        for connection in later_backfills:
            connection.call(build_metadata("orders"))
            connection.send_requests(build_fetch("orders", 0, max_bytes=50 << 20))
        assert len(consumer.fetch_partition("live", 0).records) == len(batch)
        # A fetch that waits for the backfill's memory gets it only when that connection is closed.
        [partition] = backfill.receive_response().responses[0].partitions
        assert len(partition.records) > 8 << 20


def test_unread_responses_of_recent_records_have_a_bound(tmp_path: Path) -> None:
    """Each consumer fetches other records from the write cache, which then evicts them."""
    consumer_count, batch_count, batch_size = 40, 30, 500_000
    settings = [f"memory_limit_mb={MEMORY_LIMIT_MB}", "initial_shard_count=1"]
    with run_cluster(tmp_path, settings, node_count=1) as cluster:
        cluster.create_topic("orders", 1, "producer.idempotence.required=false")
        node, batch = cluster.get_node(), build_batch([os.urandom(batch_size)])
        producer, *consumers = [Connection(node.kafka_address) for _ in range(1 + consumer_count)]

        def try_append() -> bool:
            return not producer.produce_batch("orders", batch, version=8).error_code

        for index, consumer in enumerate(consumers):
            for _ in range(batch_count):
                wait_until(try_append, "room in the write cache")
            consumer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
            consumer.send_requests(build_fetch("orders", index * batch_count, max_bytes=50 << 20))
            consumer.reader.peek(1)
            time.sleep(0.7)
        peak_mb = read_peak_memory_mb(node.pid)
        print(f"peak resident memory in MiB: {peak_mb}")
        assert peak_mb <= MEMORY_LIMIT_MB * 1.25
        # This response was built before any other, so it has all requested batches.
        [partition] = consumers[0].receive_response().responses[0].partitions
        assert len(partition.records) == batch_count * len(batch)


@pytest.mark.skipif(os.geteuid() != 0, reason="the script needs root")
@pytest.mark.timeout(RUN_TIMEOUT_S + 60)
@pytest.mark.parametrize("arguments", [[], ["--default-buffers"]], ids=["small", "default"])
def test_slow_readers_get_their_responses_within_the_memory_bound(
    arguments: list[str], tmp_path: Path
) -> None:
    assert run_script(Path(__file__).with_name("slow_readers.py"), arguments, tmp_path) is None


@pytest.mark.skipif(os.geteuid() != 0, reason="the script needs root")
@pytest.mark.timeout(RUN_TIMEOUT_S + 60)
def test_response_with_a_batch_from_a_segment_counts_as_unsent(tmp_path: Path) -> None:
    script = Path(__file__).with_name("slow_readers_with_old_batch.py")
    assert run_script(script, [], tmp_path) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=KNOWN_ISSUE)
def test_request_that_stalls_in_its_second_half_delays_no_append(tmp_path: Path) -> None:
    request_size = 12_000_000
    with run_cluster(tmp_path, ["memory_limit_mb=256"], node_count=1) as cluster:
        cluster.create_topic("orders", 1, "producer.idempotence.required=false")
        sender, stalled = [Connection(cluster.get_node().kafka_address) for _ in range(2)]
        batch = build_batch([os.urandom(3_000_000)])
        header = struct.pack(">ihhi", request_size, 0, 8, 1) + encode_string(b"raw")
        # With a small buffer, the call returns only after the node has read past the first half.
        stalled.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 64 << 10)
        stalled.socket.sendall(header + bytes(request_size - 1000))
        assert sender.produce_batch("orders", batch, version=8).error_code == ErrorCode.NONE
        # An append that waits for its memory gets it only when the node closes its connection.
        assert select.select([stalled.socket], [], [], 0.5)[0] == []
