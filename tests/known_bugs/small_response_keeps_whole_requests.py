#!/usr/bin/env python3
"""Stalled consumers take a node far above `memory_limit_mb`, if Produce requests have many
partitions. Each batch of an unsent response keeps its whole request or log entry in memory.

Each request has 32 partitions of 30 KB, as a Java producer sends them. Each consumer fetches 1 MiB
of one partition. In the control, each request has one partition.

--default-buffers: the node's send buffers grow to 4 MB, and each consumer fetches 6 partitions.
"""

import os
import socket
import sys
import time
from functools import partial
from pathlib import Path
from typing import Any

from support.cluster import Cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb
from support.raw import Connection, build_batch, build_fetch, build_produce
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

CONSUMER_COUNT, PARTITION_COUNT, BATCH_COUNT, BATCH_SIZE = 25, 32, 34, 30_000


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    has_default_buffers = "--default-buffers" in sys.argv
    if not has_default_buffers:
        Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 65536 131072")
    cluster.create_topic("orders", PARTITION_COUNT, "producer.idempotence.required=false")
    node, batch = cluster.get_node(), build_batch([os.urandom(BATCH_SIZE)])
    producer, *consumers = [Connection(node.kafka_address) for _ in range(1 + CONSUMER_COUNT)]

    def build_request(partition: int) -> Any:
        return build_produce("orders", batch, partition, version=8)

    def try_append(pending: set[int]) -> bool:
        requests = [build_request(partition) for partition in sorted(pending)]
        while not is_control and len(requests) > 1:
            requests[0].topic_data[0].partition_data += requests.pop().topic_data[0].partition_data
        producer.send_requests(*requests)
        for _ in requests:
            results = producer.receive_response().responses[0].partition_responses
            pending -= {result.index for result in results if not result.error_code}
        return not pending

    for index, consumer in enumerate(consumers):
        for _ in range(BATCH_COUNT):
            wait_until(partial(try_append, set(range(PARTITION_COUNT))), "room in the write cache")
        consumer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        fetch = build_fetch("orders", None, max_bytes=50 << 20)
        for partition in range(6 if has_default_buffers else 1):
            fetch.topics += build_fetch("orders", index * BATCH_COUNT, partition).topics
        consumer.send_requests(fetch)
        consumer.reader.peek(1)
        time.sleep(0.7)
    peak_mb = read_peak_memory_mb(node.pid)
    total_mb = sum(len(consumer.receive_frame() or b"") for consumer in consumers) >> 20
    message = f"responses of {total_mb} MiB in total give a peak of {peak_mb} MiB"
    return peak_mb > MEMORY_LIMIT_MB * 1.25, f"{message}, with a limit of {MEMORY_LIMIT_MB}"


run_scenario(run_test, node_count=1, initial_shard_count=1)
