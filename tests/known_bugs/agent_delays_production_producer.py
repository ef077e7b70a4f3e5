#!/usr/bin/env python3
"""Trigger: one agent requests producer IDs on many connections, and a production producer starts.

Expected: the agent is delayed or refused, and production is not.
Actual: both share each shard's 128 IDs a second, so production's first record waits for seconds.

--control: the agent's connections stay idle.
"""

import contextlib
import statistics
import threading
import time

import confluent_kafka

from support.cluster import Cluster
from support.raw import Connection
from support.scenario import Verdict, log_message, run_scenario

CONNECTION_COUNT = 600
MAX_LATENCY_S = 2


def request_ids(connection: Connection) -> None:
    with contextlib.suppress(OSError, AssertionError):
        while True:
            connection.init_producer()
            time.sleep(0.5)


def measure_first_append(cluster: Cluster) -> float:
    start_time = time.monotonic()
    producer = confluent_kafka.Producer(
        {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    )
    producer.list_topics("orders", 30)
    producer.produce("orders", b"order")
    producer.flush(30)
    return time.monotonic() - start_time


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    for _ in range(CONNECTION_COUNT):
        connection = Connection(cluster.get_node().kafka_address, "agent-1")
        if not is_control:
            threading.Thread(target=request_ids, args=[connection], daemon=True).start()
    time.sleep(6)
    latencies = [measure_first_append(cluster) for _ in range(3)]
    log_message(latencies)
    latency_s = statistics.median(latencies)
    return latency_s > MAX_LATENCY_S, f"production's first append took {latency_s:.1f} s"


run_scenario(run_test, node_count=1, initial_shard_count=1, memory_limit_mb=2048)
