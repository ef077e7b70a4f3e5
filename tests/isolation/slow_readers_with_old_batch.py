#!/usr/bin/env python3
"""A node must stay near `memory_limit_mb` with slow consumers, if one of their partitions is read
from a segment. The response reserves only that partition's bytes, so the rest must count as unsent.

Each consumer fetches 15 partitions of recent records with the default limit of 1 MiB for each, and
one old batch of 60 KB. In the control it omits the old batch.
"""

import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from support.cluster import Cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb
from support.raw import Connection, build_batch, build_fetch
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

CONSUMER_COUNT, PARTITION_COUNT, BATCH_SIZE, BYTES_PER_SECOND = 80, 15, 500_000, 100_000


def read_response(consumer: Connection, is_unthrottled: threading.Event) -> int:
    """Returns the response's size, or 0 if the node has closed the connection."""
    response_size = remaining_size = int.from_bytes(consumer.reader.read(4), "big")
    while chunk := consumer.reader.read(min(remaining_size, BYTES_PER_SECOND // 10)):
        remaining_size -= len(chunk)
        is_unthrottled.wait(0.1)
    return 0 if remaining_size else response_size


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    for name, partition_count in ("orders", PARTITION_COUNT), ("audit", 1):
        cluster.create_topic(name, partition_count, "producer.idempotence.required=false")
    node, batch = cluster.get_node(), build_batch([os.urandom(BATCH_SIZE)])
    producer, *consumers = [Connection(node.kafka_address) for _ in range(1 + CONSUMER_COUNT)]
    executor, is_unthrottled, reads = ThreadPoolExecutor(CONSUMER_COUNT), threading.Event(), []

    def try_append(name: str, content: bytes, partition: int) -> bool:
        return not producer.produce_batch(name, content, partition, version=8).error_code

    def append_round() -> None:
        for partition in [*range(PARTITION_COUNT)] * 2:
            wait_until(partial(try_append, "orders", batch, partition), "room in the write cache")

    wait_until(partial(try_append, "audit", build_batch([os.urandom(60_000)]), 0), "an append")
    # These rounds evict that batch from the write cache.
    for _ in range(first_round := 8):
        append_round()
    for index, consumer in enumerate(consumers, first_round):
        append_round()
        request = build_fetch("audit", None if is_control else 0)
        for partition in range(PARTITION_COUNT):
            request.topics += build_fetch("orders", 2 * index, partition).topics
        request.max_bytes = 50 << 20
        consumer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        consumer.send_requests(request)
        consumer.reader.peek(1)
        reads.append(executor.submit(read_response, consumer, is_unthrottled))
        time.sleep(0.3)
    peak_mb = read_peak_memory_mb(node.pid)
    is_unthrottled.set()
    sizes_mb = [round(read.result() / 1e6, 1) for read in reads]
    message = f"a peak of {peak_mb} MiB with a limit of {MEMORY_LIMIT_MB}; response MB: {sizes_mb}"
    return 0 in sizes_mb or peak_mb > MEMORY_LIMIT_MB * 1.25, message


run_scenario(run_test, node_count=1, initial_shard_count=1)
