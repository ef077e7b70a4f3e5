#!/usr/bin/env python3
"""One batch below the 16 MiB limit is never stored, and deposes its node's leaders at each retry.

A node's heartbeats share one connection with its entries, and a frame is handled only when it is
complete. Here each connection between nodes carries 100 Mbit/s, so a 15 MB entry outlasts the
election timeout. With `--control`, the same bytes are sent as 30 records of 500 kB, one at a time.
"""

import os
import threading
import time

from core_harness import IS_CONTROL, add_peer_proxies, create_cluster, log, run_main

LINK_BYTES_PER_SECOND = 12_500_000
RECORD_COUNT, RECORD_BYTES = (30, 500_000) if IS_CONTROL else (1, 15_000_000)
DELIVERY_TIMEOUT_S = 40


def sum_terms(cluster):
    return sum(shard["term"] for shard in cluster.get_status()["shards"])


def measure_latencies(cluster, latencies, stop_event):
    producer = cluster.create_producer()
    while not stop_event.wait(0.01):
        for partition in range(48):
            producer.produce(
                "other",
                b"x",
                partition=partition,
                on_delivery=lambda _, m: latencies.append(m.latency()),
            )
        producer.poll(0)


def main():
    with create_cluster({"memory_limit_mb": 1024}) as cluster:
        for proxy in add_peer_proxies(cluster):
            proxy.bytes_per_second = LINK_BYTES_PER_SECOND
        cluster.start()
        cluster.create_topic("large", 1)
        cluster.create_topic("other", 48)
        time.sleep(8)
        latencies, stop_event = [], threading.Event()
        arguments = (cluster, latencies, stop_event)
        threading.Thread(target=measure_latencies, args=arguments, daemon=True).start()
        first_terms, errors = sum_terms(cluster), []
        producer = cluster.create_producer(
            {"message.max.bytes": 16_000_000, "message.timeout.ms": DELIVERY_TIMEOUT_S * 1000}
        )
        for _ in range(RECORD_COUNT):
            value = os.urandom(RECORD_BYTES)
            producer.produce("large", value, on_delivery=lambda error, _: errors.append(error))
            producer.flush(DELIVERY_TIMEOUT_S + 10)
        stop_event.set()
        election_count = sum_terms(cluster) - first_terms
        latencies = sorted(latency for latency in latencies if latency)
        log(f"another topic's p99: {latencies[len(latencies) * 99 // 100]:.2f} s")
        acknowledged_count = sum(error is None for error in errors)
        return acknowledged_count < RECORD_COUNT, (
            f"{acknowledged_count} of {RECORD_COUNT} records acknowledged; "
            f"the shards' terms rose by {election_count}; errors: "
            f"{[e.name() for e in errors if e is not None]}"
        )


run_main(main)
