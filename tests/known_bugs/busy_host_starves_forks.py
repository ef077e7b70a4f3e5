#!/usr/bin/env python3
"""A node without CAP_SYS_NICE shares its only core with busy processes. Appends to a topic succeed,
while an append to a fork gets neither a response nor an error for over 5 s.

--control: the core has no busy process.
"""

import contextlib
import os
import subprocess
import time

from known_support import build_batch, get_time_ms, run_scenario

BUSY_PROCESS_COUNT, OBSERVATION_S, LATENCY_LIMIT_S = 32, 10, 5


def run_test(cluster, is_control):
    core = str(max(os.sched_getaffinity(0)))
    cluster.command_prefix = [
        *("taskset", "--cpu-list", core),
        *("prlimit", "--nice=0"),
        *("setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"),
    ]
    cluster.start().create_topic("orders", 1, "producer.idempotence.required=false")
    cluster.run_json("fork", "create", "what-if", "--parent=orders")

    def measure_append_s(name):
        connection, start_time = cluster.open_kafka(1, timeout_s=OBSERVATION_S), time.monotonic()
        batch = build_batch([(None, os.urandom(500_000), get_time_ms(), [])], -1, -1)
        with contextlib.suppress(TimeoutError):
            connection.produce(name, 0, batch)
        return time.monotonic() - start_time

    with contextlib.ExitStack() as cleanup:
        for _ in range(0 if is_control else BUSY_PROCESS_COUNT):
            command = [*cluster.command_prefix, "sh", "-c", "while :; do :; done"]
            cleanup.callback(subprocess.Popen(command).kill)
        topic_s = measure_append_s("orders")
        fork_s = max(measure_append_s("what-if") for _ in range(2))
    assert topic_s < LATENCY_LIMIT_S, f"an append to the topic took {topic_s:.1f} s"
    return fork_s > LATENCY_LIMIT_S, f"the fork took {fork_s:.1f} s, and the topic {topic_s:.1f} s"


run_scenario(run_test, is_started=False, storage_count=1)
