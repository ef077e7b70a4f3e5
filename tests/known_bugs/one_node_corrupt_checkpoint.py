#!/usr/bin/env python3
"""The checkpoint file of a running one-node cluster is overwritten. The node does not write it
again from its memory, so its write cache fills, and it refuses all appends.

--control: the file stays intact.
"""

from pathlib import Path

from support.cluster import Cluster
from support.http import create_random_value
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

VALUE = create_random_value(500_000)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    checkpoints = Path(cluster.get_node().data_dir, "shards/checkpoints")

    def append_and_list_checkpoints() -> list[Path]:
        cluster.open_failover_http().append_values("orders", [VALUE] * 2)
        return list(checkpoints.glob("*"))

    wait_until(append_and_list_checkpoints, "a checkpoint", 60)
    for _ in range(20):
        append_and_list_checkpoints()
    for path in [] if is_control else checkpoints.iterdir():
        with path.open("r+b") as file:
            file.write(b"\xff" * path.stat().st_size)
    for append_count in range(800):
        try:
            cluster.open_failover_http(timeout_s=15).append_values("orders", [VALUE])
        except TimeoutError as error:
            assert "invalid checksum" in cluster.get_log_path(1).read_text(), (
                f"no checkpoint has failed: {error}"
            )
            return True, f"after {append_count} further appends: {error}"
    return False, "the node took 400 MB"


run_scenario(run_test, node_count=1, initial_shard_count=1, segment_size_kb=64)
