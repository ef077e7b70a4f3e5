#!/usr/bin/env python3
"""In a cluster of six nodes, node 6 goes silent as `cluster remove 1` begins. A move to node 6 is
not given another target, so the removal waits although every group has a leader and free nodes.

--control: the removal begins 5 s after node 6 went silent.
"""

import signal
import time

from operator_support import IS_CONTROL, get_status, run_cli, run_test, start_cluster, wait_until


def check_removal(directory):
    nodes = start_cluster(directory, 6, initial_shard_count=48)
    time.sleep(5)
    nodes[5].process.send_signal(signal.SIGSTOP)
    time.sleep(5 if IS_CONTROL else 0)
    run_cli(nodes[1:2], "cluster", "remove", 1, "--no-wait")
    is_removed = wait_until(lambda: not nodes[0].is_running(), "the exit", 30, is_required=False)
    return not is_removed, f"pending moves: {get_status(nodes[1:2])['moves']}"


run_test(check_removal)
