#!/usr/bin/env python3
"""`backup verify` and `restore plan` count a node that was still catching up towards a majority.

With --without-nodes for another node, they succeed, and the restored shard never serves.
With --control, the replaced disk has caught up before the backup.
"""

import contextlib
import shutil
import time
from pathlib import Path

from support.backups import run_checked_tool, run_tool
from support.cluster import Cluster
from support.http import create_random_value
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

READY_TIMEOUT_S = 20


def replace_disk(cluster: Cluster, is_control: bool) -> bool:
    """Kills the nodes 1 and 2, unless node 3 has finished its copy too early for the trigger."""
    cluster.wait_until_healthy()
    cluster.stop_nodes([3])
    shutil.rmtree(cluster.nodes[3].data_dir)
    cluster.start_nodes([3])
    wait_until(Path(cluster.nodes[3].data_dir, "cluster-map").exists, "the map", interval_s=0.001)
    if is_control:
        cluster.wait_until_healthy()
    cluster.kill_nodes([1, 2])
    time.sleep(1)
    metrics = cluster.open_http(3).send_request("GET", "/metrics").body
    if is_control or b"\nforklog_recovering_replicas 1" in metrics:
        return True
    cluster.start_nodes([1, 2])
    return False


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    backup = cluster.directory / "backup"
    cluster.create_topic("orders", 1)
    for _ in range(80):
        cluster.open_failover_http().append_values("orders", [create_random_value(5000)] * 100)
    wait_until(lambda: replace_disk(cluster, is_control), "an interrupted copy")
    cluster.stop_nodes([3])
    for node in cluster.select_nodes([2, 3]):
        run_checked_tool("backup", "create", "--data-dir", node.data_dir, "--to", backup)

    arguments = ["--from", backup, "--plan", backup / "restore.plan"]
    result = run_tool("restore", "plan", *arguments, "--without-nodes=1")
    if result.returncode:
        return False, f"the plan was refused: {result.stderr.strip()}"
    for node_id, node in cluster.nodes.items():
        shutil.rmtree(node.data_dir)
        options = ["--node-id", node_id, "--data-dir", node.data_dir]
        run_checked_tool("restore", "node", *arguments, *options)
    cluster.start_nodes(cluster.nodes)
    with contextlib.suppress(TimeoutError):
        cluster.wait_until_ready(cluster.nodes, READY_TIMEOUT_S)
        return False, "the restored cluster is ready"
    return True, cluster.get_status()["problems"][0]


run_scenario(run_test, initial_shard_count=1, segment_size_kb=64, memory_limit_mb=64)
