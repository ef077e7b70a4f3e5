#!/usr/bin/env python3
"""Node 3 is down, and node 2 restarts after a crash and a `chown` of its files. Node 2 distrusts
its intact disk, so the shard takes no append until node 3 returns.

--control: node 2 restarts without the `chown`.
"""

import os
import subprocess
import time

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario

OBSERVATION_S = 20


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    cluster.create_topic("orders", 1)
    api.append_values("orders", ["first"])
    cluster.wait_until_healthy()
    cluster.kill_nodes([3])
    cluster.kill_nodes([2])
    time.sleep(3)
    if not is_control:
        subprocess.run(["chown", "-R", str(os.getuid()), cluster.nodes[2].data_dir], check=True)
    cluster.start_nodes([2])
    try:
        cluster.open_failover_http([1, 2], OBSERVATION_S).append_values("orders", ["second"])
    except TimeoutError:
        assert "recover from peers" in cluster.get_log_path(2).read_text(), (
            "node 2 has started no recovery"
        )
        cluster.start_nodes([3])
        api.append_values("orders", ["third"])
        return True, f"two intact replicas took no append in {OBSERVATION_S} s"
    return False, "the append succeeded"


run_scenario(run_test, initial_shard_count=1)
