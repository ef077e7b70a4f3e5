"""A node starts with a file that it cannot use."""

import contextlib
from pathlib import Path

import pytest

from support.cluster import Cluster, run_cluster
from support.http import create_random_value
from support.waiting import wait_until

READY_TIMEOUT_S = 10


def check_start(cluster: Cluster, node_id: int) -> None:
    node = cluster.nodes[node_id]
    cluster.start_nodes([node_id])
    cluster.wait_until_started([node_id])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: node.is_ready() or not node.is_running(), "readiness", READY_TIMEOUT_S)
    assert node.is_ready(), cluster.get_log_path(node_id).read_text()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="docs/known-issues.md")
def test_node_with_peers_starts_with_an_unreadable_wal_file(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        cluster.create_topic("orders", 1)
        cluster.open_failover_http().append_values("orders", ["value"])
        cluster.kill_nodes([1])
        path = min(Path(cluster.nodes[1].data_dir, "shards/wal").glob("*.wal"))
        # Permissions do not stop root, but no process can read a directory as a file.
        path.unlink()
        path.mkdir()
        check_start(cluster, 1)


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="docs/known-issues.md")
def test_only_node_starts_with_a_corrupt_checkpoint(tmp_path: Path) -> None:
    """The node can start if it has stopped before it depended on its first checkpoint."""
    settings = ["initial_shard_count=1", "segment_size_kb=64"]
    with run_cluster(tmp_path, settings, node_count=1) as cluster:
        cluster.create_topic("orders", 1)
        directory = Path(cluster.get_node().data_dir, "shards/checkpoints")

        def append_and_list_checkpoints() -> list[Path]:
            cluster.open_failover_http().append_values("orders", [create_random_value(500_000)])
            return list(directory.glob("*"))

        wait_until(append_and_list_checkpoints, "a checkpoint")
        cluster.stop_nodes([1])
        for path in directory.iterdir():
            path.write_bytes(b"\xff" * path.stat().st_size)
        check_start(cluster, 1)
