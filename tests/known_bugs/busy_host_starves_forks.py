#!/usr/bin/env python3
"""A node without CAP_SYS_NICE shares its only core with busy processes. Appends to a topic succeed,
while an append to a fork gets neither a response nor an error for over 5 s.

--control: the core has no busy process.
"""

import contextlib
import os
import subprocess
import time

from support.cluster import Cluster
from support.raw import (
    Connection,
    build_batch,
)
from support.scenario import Verdict, run_scenario

BUSY_PROCESS_COUNT, OBSERVATION_S, LATENCY_LIMIT_S = 32, 10, 5


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    core = str(max(os.sched_getaffinity(0)))
    node = cluster.get_node()
    node.command_prefix = [
        *("taskset", "--cpu-list", core),
        *("prlimit", "--nice=0"),
        *("setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"),
    ]
    cluster.initialize()
    cluster.create_topic("orders", 1, "producer.idempotence.required=false")
    cluster.run_command("fork", "create", "what-if", "--parent=orders")

    def measure_append_s(name: str) -> float:
        connection = Connection(node.kafka_address, timeout_s=OBSERVATION_S)
        start_time = time.monotonic()
        batch = build_batch([os.urandom(500_000)])
        with contextlib.suppress(TimeoutError):
            connection.produce_batch(name, batch, version=8, timeout_ms=3000)
        return time.monotonic() - start_time

    with contextlib.ExitStack() as cleanup:
        for _ in range(0 if is_control else BUSY_PROCESS_COUNT):
            command = [*node.command_prefix, "sh", "-c", "while :; do :; done"]
            cleanup.callback(subprocess.Popen(command).kill)
        topic_s = measure_append_s("orders")
        fork_s = max(measure_append_s("what-if") for _ in range(2))
    assert topic_s < LATENCY_LIMIT_S, f"an append to the topic took {topic_s:.1f} s"
    return fork_s > LATENCY_LIMIT_S, f"the fork took {fork_s:.1f} s, and the topic {topic_s:.1f} s"


run_scenario(run_test, is_started=False, node_count=1)
