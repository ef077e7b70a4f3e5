#!/usr/bin/env python3
"""A kafkajs commit to several partitions is refused without a fault, after a pause.

The pause exceeds `connection_idle_timeout_ms`, so the leaders close their connections. Both that
setting and `metadataMaxAge` are scaled down. --control: the pause is below the idle timeout.
"""

import time

from support.cluster import Cluster
from support.kafkajs_driver import format_send, start_kafkajs
from support.scenario import Verdict, run_scenario

EXPIRE_METADATA = "Promise.resolve(Date.now = ((now) => () => now() + 301000)(Date.now))"


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 3)
    cluster.wait_until_healthy()
    time.sleep(3)
    messages = [{"value": "order", "partition": index} for index in range(3)]
    send, results = format_send("orders", messages), []
    for index in range(3):
        run_steps = start_kafkajs(cluster.bootstrap_servers, f"billing-{index}")
        assert run_steps("begin()", send) == ["ok"] * 2
        time.sleep(0.5 if is_control else 5)
        assert run_steps(EXPIRE_METADATA, send) == ["ok"] * 2
        results += run_steps("transaction.commit()")
    return "INVALID_TXN_STATE" in results, f"commits: {results}"


run_scenario(run_test, connection_idle_timeout_ms=3000)
