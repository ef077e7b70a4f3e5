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

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.scenario import Verdict, log_message, run_scenario

PARTITION_COUNT, RECORD_COUNT = 3, 6_000_000
FORK_COUNT, FORK_INTERVAL_S = 100, 0.12


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("events", PARTITION_COUNT, "message.timestamp.after.max.ms=7200000")
    producer = Producer(
        {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    )
    clock_offset_ms = 0 if is_control else 3_600_000
    for index in range(RECORD_COUNT // 50_000):
        timestamp = get_time_ms() + clock_offset_ms
        for _ in range(50_000):
            producer.produce(
                "events", b"v" * 20, None, index % PARTITION_COUNT, timestamp=timestamp
            )
        assert producer.flush(60) == 0
    log_message("produced")

    def create_fork(index: int) -> tuple[str, float]:
        time.sleep(index * FORK_INTERVAL_S)
        start_time = time.monotonic()
        body = {"name": f"plan-{index}", "parent": "events", "history_ms": 3_600_000}
        try:
            response = cluster.open_http(1, 30).send_request("POST", "/v1/forks", body)
            outcome = f"{response.status} {'' if response.status < 300 else response.body[:150]}"
        except OSError as error:
            outcome = repr(error)
        return outcome, time.monotonic() - start_time

    def get_cpu_time_s() -> float:
        with open(f"/proc/{cluster.get_node().pid}/stat") as file:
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


run_scenario(run_test, node_count=1)
