#!/usr/bin/env python3
"""A node that writes small batches as blobs is killed. Its start reads each batch on its own, so it
takes over 15 s for 1 MB of records on a disk that needs 5 ms for a read. strace adds that delay.
It also disables io_uring, whose reads it cannot delay.

--control: the blob settings have their defaults.
"""

import os
import time

from confluent_kafka import Producer

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario

BATCH_COUNT, START_LIMIT_S = 5000, 15


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    if not is_control:
        cluster.update_settings(blob_min_batch_bytes=64, blob_min_rate_mb_s=0)
    cluster.initialize()
    cluster.create_topic("orders", 1)
    config = {"enable.idempotence": True, "batch.num.messages": 1}
    producer = Producer({"bootstrap.servers": cluster.bootstrap_servers} | config)
    for _ in range(BATCH_COUNT):
        producer.produce("orders", os.urandom(200))
    assert producer.flush(200) == 0, "records are undelivered"
    cluster.kill_nodes([1])
    cluster.get_node().command_prefix = [
        *("strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null"),
        "--trace=io_uring_setup,pread64,preadv",
        *("--inject=io_uring_setup:error=ENOSYS", "--inject=pread64,preadv:delay_enter=5ms"),
    ]
    start_time = time.monotonic()
    cluster.start_nodes([1])
    cluster.wait_until_ready([1], 200)
    duration_s = time.monotonic() - start_time
    return duration_s > START_LIMIT_S, f"the start took {duration_s:.1f} s"


run_scenario(run_test, is_started=False, node_count=1)
