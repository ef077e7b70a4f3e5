#!/usr/bin/env python3
"""40 consumers each fetch 15 MB of recent records, and read them slowly. Each must get its whole
response, and the node must stay near its memory limit.

--default-buffers: the node's send buffers grow to 4 MB, so its writes hide the consumers' progress.
"""

import os
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import Cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb
from support.raw import Connection, build_batch, build_fetch
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

CONSUMER_COUNT, BATCH_COUNT, BATCH_SIZE, BYTES_PER_SECOND = 40, 30, 500_000, 200_000


def read_response(consumer: Connection, is_unthrottled: threading.Event) -> bool:
    """Returns whether the response was complete and had room for a batch."""
    response_size = remaining_size = int.from_bytes(consumer.reader.read(4), "big")
    while chunk := consumer.reader.read(min(remaining_size, BYTES_PER_SECOND // 10)):
        remaining_size -= len(chunk)
        is_unthrottled.wait(0.1)
    return remaining_size == 0 and response_size > BATCH_SIZE


def run_test(cluster: Cluster, _is_control: bool) -> Verdict:
    if "--default-buffers" not in sys.argv:
        Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 65536 131072")
    cluster.create_topic("orders", 1, "producer.idempotence.required=false")
    node, batch = cluster.get_node(), build_batch([os.urandom(BATCH_SIZE)])
    producer, *consumers = [Connection(node.kafka_address) for _ in range(1 + CONSUMER_COUNT)]
    executor, is_unthrottled, reads = ThreadPoolExecutor(CONSUMER_COUNT), threading.Event(), []

    def try_append() -> bool:
        return not producer.produce_batch("orders", batch, version=8).error_code

    for index, consumer in enumerate(consumers):
        for _ in range(BATCH_COUNT):
            wait_until(try_append, "room in the write cache")
        consumer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        consumer.send_requests(build_fetch("orders", index * BATCH_COUNT, max_bytes=50 << 20))
        consumer.reader.peek(1)
        reads.append(executor.submit(read_response, consumer, is_unthrottled))
        time.sleep(0.7)
    peak_mb = read_peak_memory_mb(node.pid)
    is_unthrottled.set()
    failure_count = sum(not read.result() for read in reads)
    message = f"{failure_count} incomplete responses, and a peak of {peak_mb} MiB"
    return failure_count or peak_mb > MEMORY_LIMIT_MB * 1.25, message


run_scenario(run_test, node_count=1, initial_shard_count=1)
