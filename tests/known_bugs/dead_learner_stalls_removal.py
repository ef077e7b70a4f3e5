#!/usr/bin/env python3
"""In a cluster of six nodes, node 6 goes silent as `cluster remove 1` begins. A move to node 6 is
not given another target, so the removal waits although every group has a leader and free nodes.

--control: the removal begins 5 s after node 6 went silent.
"""

import contextlib
import time

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.wait_until_healthy()
    time.sleep(5)
    cluster.nodes[6].pause()
    time.sleep(5 if is_control else 0)
    cluster.run_text_command("cluster", "remove", "1", "--no-wait", node_ids=[2])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not cluster.nodes[1].is_running(), "node 1 to exit", 30)
    return cluster.nodes[1].is_running(), f"pending moves: {cluster.get_status([2])['moves']}"


run_scenario(run_test, node_count=6, initial_shard_count=48)
