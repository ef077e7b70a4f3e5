#!/usr/bin/env python3
"""A producer whose clock is 1 hour fast has written 6 million small records. Agents create 500
forks a minute with `fork.history.ms`, and each creation scans those records for 1 s.

--control: the producer's clock is correct.
"""

import collections
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Producer

from known_support import get_time_ms, log_message, run_scenario

PARTITION_COUNT, RECORD_COUNT = 3, 6_000_000
FORK_COUNT, FORK_INTERVAL_S = 100, 0.12


def run_test(cluster, is_control):
    cluster.create_topic("events", PARTITION_COUNT)
    producer = Producer(cluster.get_librdkafka_config() | {"enable.idempotence": True})
    clock_offset_ms = 0 if is_control else 3_600_000
    for index in range(RECORD_COUNT // 50_000):
        timestamp = get_time_ms() + clock_offset_ms
        for _ in range(50_000):
            producer.produce(
                "events", b"v" * 20, None, index % PARTITION_COUNT, timestamp=timestamp
            )
        assert producer.flush(60) == 0
    log_message("produced")

    def create_fork(index):
        time.sleep(index * FORK_INTERVAL_S)
        start_time = time.monotonic()
        body = {"name": f"plan-{index}", "parent": "events", "history_ms": 3_600_000}
        status, reply = cluster.send_http(1, "POST", "/v1/forks", body, timeout_s=30)
        return status if status in (200, 201) else f"{status} {reply}"[
            :150
        ], time.monotonic() - start_time

    def get_cpu_time_s():
        with open(f"/proc/{cluster.processes[1].pid}/stat") as file:
            return sum(map(int, file.read().split()[13:15])) / 100

    log_message("one creation:", create_fork(0))
    start_cpu_time_s = get_cpu_time_s()
    results = list(ThreadPoolExecutor(FORK_COUNT).map(create_fork, range(1, FORK_COUNT + 1)))
    median_s = statistics.median(duration for _, duration in results)
    return median_s > 0.3, (
        f"median creation {median_s * 1000:.0f} ms, "
        f"CPU time {get_cpu_time_s() - start_cpu_time_s:.1f} s, "
        f"statuses {dict(collections.Counter(status for status, _ in results))}"
    )


run_scenario(run_test, storage_count=1)
