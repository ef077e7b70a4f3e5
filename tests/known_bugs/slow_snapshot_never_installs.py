#!/usr/bin/env python3
"""A snapshot that takes over 2 s to transfer is never installed.

The snapshot is one RPC frame, and the caller closes a connection on which no frame has completed
for 2 s, although bytes arrive. The cluster has 2,000 partitions and 6,000 forks. Node 3 gets an
empty disk, and each connection between nodes then carries 40 Mbit/s.
With `--control`, the same proxies do not limit the rate.
"""

import random
import shutil
import signal
import time

from confluent_kafka.admin import NewTopic

from core_harness import IS_CONTROL, add_peer_proxies, create_cluster, log, run_main

PARTITION_COUNT, FORK_COUNT, FORKS_PER_REQUEST = 2000, 6000, 100
RECORD_COUNT = 1000
LINK_BYTES_PER_SECOND = 5_000_000
RECOVERY_TIMEOUT_S = 45


def create_forks(cluster):
    """Each fork has fork points of its own, as forks of a topic under load do."""

    def create_fork(index):
        points = (f"{p}:{random.randrange(RECORD_COUNT)}" for p in range(PARTITION_COUNT))
        config = {"fork.parent": "events", "fork.offsets": ",".join(points)}
        return NewTopic(f"fork-{index}", -1, config=config)

    for first_index in range(0, FORK_COUNT, FORKS_PER_REQUEST):
        forks = [create_fork(first_index + index) for index in range(FORKS_PER_REQUEST)]
        for future in cluster.admin.create_topics(forks).values():
            future.result(60)


def main():
    with create_cluster({"memory_limit_mb": 512}) as cluster:
        proxies = add_peer_proxies(cluster)
        cluster.start()
        cluster.create_topic("events", PARTITION_COUNT)
        producer = cluster.create_producer({"linger.ms": 100})
        for partition in range(PARTITION_COUNT):
            for _ in range(RECORD_COUNT):
                producer.produce("events", b"", partition=partition)
            if len(producer) > 50_000:
                producer.flush(60)
        producer.flush(60)
        create_forks(cluster)
        node = cluster.nodes[3]
        size_mb = (node.data_dir / "controller" / "checkpoints" / "0").stat().st_size / 1e6
        log(f"{FORK_COUNT} forks; the catalog's checkpoint file has {size_mb:.0f} MB")
        node.stop(signal.SIGTERM)
        shutil.rmtree(node.data_dir)
        for proxy in proxies:
            proxy.bytes_per_second = None if IS_CONTROL else LINK_BYTES_PER_SECOND
        node.start()
        start_time = time.monotonic()
        while not node.is_ready() and time.monotonic() < start_time + RECOVERY_TIMEOUT_S:
            time.sleep(0.5)
        elapsed_s, readiness = time.monotonic() - start_time, node.request_http("/readyz")
        log(cluster.run_command("cluster", "status").stdout)
        lines = node.find_log_lines("cannot install a snapshot")
        log("\n".join(lines[-3:]))
        return readiness[0] != 200, (
            f"{elapsed_s:.0f} s after the disk's replacement, /readyz of node 3 gives {readiness}; "
            f"{len(lines)} installations failed"
        )


run_main(main)
