#!/usr/bin/env python3
"""Node 3 is down, and node 2 restarts after a crash and a `chown` of its files. Node 2 distrusts
its intact disk, so the shard takes no append until node 3 returns.

--control: node 2 restarts without the `chown`.
"""

import os
import subprocess
import time

from known_support import run_scenario

OBSERVATION_S = 20


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.append_records("orders", 0, ["first"])
    cluster.wait_until_healthy()
    cluster.stop_node(3)
    cluster.stop_node(2)
    time.sleep(3)
    if not is_control:
        subprocess.run(["chown", "-R", str(os.getuid()), cluster.get_data_directory(2)], check=True)
    cluster.start_node(2)
    try:
        cluster.append_records("orders", 0, ["second"], node_ids=[1, 2], timeout_s=OBSERVATION_S)
    except TimeoutError:
        assert "recover from peers" in cluster.read_log(2), "node 2 has started no recovery"
        cluster.start_node(3)
        cluster.append_records("orders", 0, ["third"])
        return True, f"two intact replicas took no append in {OBSERVATION_S} s"
    return False, "the append succeeded"


run_scenario(run_test, settings=["initial_shard_count=1"])
