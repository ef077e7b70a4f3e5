"""A one-node cluster serves from a copied or changed disk on request."""

import contextlib
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.backups import run_tool
from support.cluster import (
    Cluster,
    find_free_base_port,
    get_binary,
    load_dev_cluster,
    start_process,
)
from support.waiting import wait_until


@contextlib.contextmanager
def run_node(directory: Path, *arguments: str) -> Iterator[Cluster]:
    description_path = directory / "cluster.json"
    description_path.unlink(missing_ok=True)
    command = [str(get_binary()), "dev", "--nodes=1", f"--data-dir={directory}"]
    command += [f"--base-port={find_free_base_port()}", "--set=initial_shard_count=2", *arguments]
    with start_process(command, directory.with_suffix(".log")) as process:
        try:
            wait_until(description_path.exists, "cluster.json")
            yield load_dev_cluster(directory)
        finally:
            process.terminate()


@pytest.mark.parametrize("change", ["copy", "chmod"])
def test_one_node_serves_after_a_change_of_its_files(tmp_path: Path, change: str) -> None:
    directory = tmp_path / "original"
    with run_node(directory) as cluster:
        cluster.run_command("topic", "create", "orders", "--partitions=1")
        cluster.kill_nodes([1])
    if change == "copy":
        directory = shutil.copytree(directory, tmp_path / "copy")
    else:
        # Above the 2 s by which a WAL file's change time may follow its last record.
        time.sleep(3)
        subprocess.run(["chmod", "-R", "g+rw", directory], check=True)

    result = run_tool("dev", "--data-dir", directory, "--base-port", find_free_base_port())
    assert (result.returncode, "add --confirm-disks" in result.stderr) == (1, True), result.stderr
    with run_node(directory, "--confirm-disks") as cluster:
        names = [topic["name"] for topic in cluster.run_command("topic", "list")]
        assert names == ["orders"]
    assert "replicas will recover from peers" in (directory / "node-1.log").read_text()
