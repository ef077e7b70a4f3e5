#!/usr/bin/env python3
"""The manual's restart loop never restarts a node after `cluster move-store`.

Trigger: the operator moves the store, copies the prefix, and restarts the nodes "one at a time"
with the loop of docs/operations/operations.md, which waits for `cluster status --check` before each
node.
Expected: the loop ends.
Actual: the status is degraded until the last node has the new URL, so nothing is uploaded or
evicted for good.

--control: the loop runs without a move.
"""

import shutil
import time

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario

CHECK_TIMEOUT_S = 20


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    source, destination = cluster.directory / "source", cluster.directory / "destination"
    source.mkdir()
    cluster.update_settings(object_store_url=f"file://{source}")
    cluster.initialize()
    cluster.wait_until_healthy()
    if not is_control:
        cluster.run_command("cluster", "move-store", f"file://{destination}")
        shutil.copytree(source, destination)
        cluster.update_settings(object_store_url=f"file://{destination}")
    time.sleep(2)
    for node_id in cluster.nodes:
        try:
            cluster.wait_until_healthy(CHECK_TIMEOUT_S)
        except TimeoutError:
            return (
                True,
                f"the loop stalls before node {node_id}: {cluster.get_status()['problems']}",
            )
        cluster.stop_nodes([node_id])
        cluster.restart_nodes([node_id])
    return False, "all nodes have restarted"


run_scenario(run_test, is_started=False)
