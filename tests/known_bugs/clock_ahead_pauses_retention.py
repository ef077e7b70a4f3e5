#!/usr/bin/env python3
"""Node 3 is down, and the wall clock of node 2 is a day ahead for one append. With all three nodes
up and all clocks right again, retention deletes neither that record nor a later one.

--control: the clock is right throughout.
"""

import time

from support.clocks import ShiftedClocks
from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

# Retention deletes a record at most 15 s after its expiry.
OBSERVATION_S = 30
DAY_NS = 86_400 * 10**9


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    cluster.create_topic("orders", 1, "retention.ms=1000")
    clocks = ShiftedClocks(cluster.directory, ["REALTIME"])
    cluster.stop_nodes([2])
    clocks.preload_library(cluster.nodes[2])
    cluster.start_nodes([2])
    cluster.wait_until_healthy()

    cluster.kill_nodes([3])
    clocks.set_lag_ns(0 if is_control else -DAY_NS)
    # A forward step counts after 5 s.
    time.sleep(10)
    cluster.open_failover_http([1, 2]).append_values("orders", ["first"])
    clocks.set_lag_ns(0)
    cluster.start_nodes([3])
    cluster.wait_until_healthy()
    api.append_values("orders", ["second"])
    try:
        wait_until(lambda: not api.read_values("orders"), "an empty topic", OBSERVATION_S)
    except TimeoutError:
        values = api.read_values("orders")
        return bool(values), f"{values} remain after {OBSERVATION_S} s with retention.ms=1000"
    return False, "retention has deleted both records"


run_scenario(run_test, initial_shard_count=1)
