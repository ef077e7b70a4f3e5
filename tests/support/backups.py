"""`forklog backup` and `forklog restore` for the data directories of a stopped cluster."""

import shutil
import subprocess
import uuid
from pathlib import Path

from support.cluster import get_binary


def run_tool(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([get_binary(), *map(str, arguments)], capture_output=True, text=True)


def run_checked_tool(*arguments: object) -> str:
    result = run_tool(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def list_data_directories(cluster_directory: Path) -> dict[int, Path]:
    """Returns those of the storage nodes in a directory of `forklog dev`, by node ID."""
    paths = (path.parent for path in cluster_directory.glob("node-*/shards"))
    return {int(path.name.removeprefix("node-")): path for path in paths}


def back_up_cluster(cluster_directory: Path) -> Path:
    """Returns the directory of a new backup."""
    backup = cluster_directory.parent / f"backup-{uuid.uuid4().hex}"
    for directory in list_data_directories(cluster_directory).values():
        run_checked_tool("backup", "create", "--data-dir", directory, "--to", backup)
    return backup


def restore_cluster(cluster_directory: Path, backup: Path) -> None:
    """Replaces the data directories of the storage nodes."""
    arguments = ["--from", backup, "--plan", backup / f"{uuid.uuid4().hex}.plan"]
    run_checked_tool("restore", "plan", *arguments)
    for node_id, directory in list_data_directories(cluster_directory).items():
        shutil.rmtree(directory)
        run_checked_tool(
            "restore", "node", *arguments, "--node-id", node_id, "--data-dir", directory
        )
