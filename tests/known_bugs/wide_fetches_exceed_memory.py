#!/usr/bin/env python3
"""100 connections of a service each fetch 40,000 empty partitions. No budget covers their state, so
the node passes `memory_limit_mb`.

--control: each connection fetches 100 partitions.
"""

import time

from kafka.protocol.consumer import FetchRequest

from support.cluster import Cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb
from support.raw import Connection
from support.scenario import Verdict, run_scenario

CONNECTION_COUNT, TOPIC_COUNT, PARTITION_COUNT = 100, 20, 2000


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    names = [f"wide-{index}" for index in range(TOPIC_COUNT)]
    for name in names:
        cluster.create_topic(name, PARTITION_COUNT)
    partitions = [
        FetchRequest.FetchTopic.FetchPartition(partition=index, partition_max_bytes=1 << 20)
        for index in range(5 if is_control else PARTITION_COUNT)
    ]
    topics = [FetchRequest.FetchTopic(topic=name, partitions=partitions) for name in names]
    request = FetchRequest(
        version=12, max_wait_ms=500, min_bytes=1, topics=topics, forgotten_topics_data=[]
    )
    request.with_header(1, "service")
    frame, node = request.encode(header=True, framed=True), cluster.get_node()
    connections = [Connection(node.kafka_address) for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        connection.socket.sendall(frame)
        if read_peak_memory_mb(node.pid) > MEMORY_LIMIT_MB:
            break
    time.sleep(2)
    peak_mb = read_peak_memory_mb(node.pid)
    return peak_mb > MEMORY_LIMIT_MB, f"a peak of {peak_mb} MiB, with a limit of {MEMORY_LIMIT_MB}"


run_scenario(run_test, node_count=1, memory_limit_mb=MEMORY_LIMIT_MB)
