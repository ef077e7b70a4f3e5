"""A manifest of release 0.4 does not show whether its node was catching up."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import pytest

from support.backups import run_tool
from support.cluster import Cluster
from support.releases import get_release_binary
from support.waiting import wait_until


@pytest.mark.parametrize("is_catching_up", [False, True])
def test_plan_without_a_node_reads_the_archives_of_release_0_4(
    tmp_path: Path, is_catching_up: bool
) -> None:
    binary, backup = get_release_binary("0.4"), tmp_path / "backup"
    with contextlib.closing(Cluster(tmp_path, {}, binary)) as cluster:
        cluster.create_nodes(3)
        cluster.initialize()
        cluster.create_topic("orders", 1)
        cluster.wait_until_healthy()
        if is_catching_up:
            # Node 3 gets the map from node 2, but can recover only from both other nodes.
            cluster.stop_nodes([1, 3])
            shutil.rmtree(cluster.nodes[3].data_dir)
            cluster.start_nodes([3])
            wait_until(Path(cluster.nodes[3].data_dir, "cluster-map").exists, "the map of node 3")
        cluster.stop_nodes([2, 3] if is_catching_up else [1, 2, 3])
        for node_id in [2, 3]:
            arguments = ["--data-dir", cluster.nodes[node_id].data_dir, "--to", backup]
            subprocess.run([binary, "backup", "create", *arguments], check=True)

    arguments = ["restore", "plan", "--from", backup, "--without-nodes=1", "--plan"]
    result = run_tool(*arguments, tmp_path / "first.plan")
    assert (result.returncode != 0) == is_catching_up, result.stderr
    assert ("[1, 3] are left out or were still catching up" in result.stderr) == is_catching_up
    (backup / "node-3.archive").unlink()
    assert "needs its intact archive" in run_tool(*arguments, tmp_path / "second.plan").stderr
