#!/usr/bin/env python3
"""Each connection between nodes carries 40 Mbit/s. While a batch of 15 MB is replicated, small
appends to the other shards of its leader wait for it.

--control: the same bytes are sent as 30 records of 500 kB, one at a time.
"""

import os
import time

from core_harness import IS_CONTROL, add_peer_proxies, create_cluster, run_main

LINK_BYTES_PER_SECOND, LATENCY_LIMIT_S, PARTITION_COUNT = 5_000_000, 2, 48
RECORD_COUNT, RECORD_BYTES = (30, 500_000) if IS_CONTROL else (1, 15_000_000)


def main():
    with create_cluster({"memory_limit_mb": 1024}) as cluster:
        for proxy in add_peer_proxies(cluster):
            proxy.bytes_per_second = LINK_BYTES_PER_SECOND
        cluster.start()
        cluster.create_topic("large", 1)
        cluster.create_topic("other", PARTITION_COUNT)
        time.sleep(8)
        large_producer = cluster.create_producer({"message.max.bytes": 16_000_000})
        small_producer, latencies = cluster.create_producer(), {}

        def append_small_records():
            def record_latency(error, message):
                assert error is None, error
                partition = message.partition()
                latencies[partition] = max(latencies.get(partition, 0), message.latency())

            for partition in range(PARTITION_COUNT):
                small_producer.produce("other", b"x", None, partition, record_latency)
            assert small_producer.flush(30) == 0, "small records are undelivered"

        append_small_records()
        latencies.clear()
        for _ in range(RECORD_COUNT):
            large_producer.produce("large", os.urandom(RECORD_BYTES))
            while large_producer.flush(0.05):
                append_small_records()
        delayed_count = sum(latency > LATENCY_LIMIT_S for latency in latencies.values())
        # The large batch's own shard has at most a sixth of the partitions.
        return delayed_count > PARTITION_COUNT // 6, (
            f"appends to {delayed_count} of {PARTITION_COUNT} partitions took over "
            f"{LATENCY_LIMIT_S} s, and up to {max(latencies.values()):.1f} s"
        )


run_main(main)
