#!/usr/bin/env python3
"""Node 3 is down, and the wall clock of node 2 is a day ahead for one append. With all three nodes
up and all clocks right again, retention deletes neither that record nor a later one.

--control: the clock is right throughout.
"""

import signal
import time

from clock_support import ShiftedClocks
from known_support import run_scenario, wait_until

# Retention deletes a record at most 15 s after its expiry.
OBSERVATION_S = 30
DAY_NS = 86_400 * 10**9


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1, "retention.ms=1000")
    clocks = ShiftedClocks(cluster.directory, ["REALTIME"])
    cluster.stop_node(2, signal.SIGTERM)
    cluster.environment["LD_PRELOAD"] = str(clocks.library_path)
    cluster.start_node(2)
    del cluster.environment["LD_PRELOAD"]
    cluster.wait_until_healthy()

    cluster.stop_node(3)
    clocks.set_lag_ns(0 if is_control else -DAY_NS)
    # A forward step counts after 5 s.
    time.sleep(10)
    cluster.append_records("orders", 0, ["first"], node_ids=[1, 2])
    clocks.set_lag_ns(0)
    cluster.start_node(3)
    cluster.wait_until_healthy()
    cluster.append_records("orders", 0, ["second"])
    try:
        wait_until(lambda: not cluster.read_values("orders"), OBSERVATION_S, "the topic is empty")
    except TimeoutError:
        values = cluster.read_values("orders")
        return bool(values), f"{values} remain after {OBSERVATION_S} s with retention.ms=1000"
    return False, "retention has deleted both records"


run_scenario(run_test, settings=["initial_shard_count=1"])
