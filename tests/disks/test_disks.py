"""Runs the scripts of this directory, which mount file systems in namespaces of their own."""

import os
from pathlib import Path

import pytest

from support.scripts import RUN_TIMEOUT_S, run_script

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="the scripts need root"),
    pytest.mark.timeout(RUN_TIMEOUT_S + 60),
]


@pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="the disk needs /dev/fuse")
@pytest.mark.parametrize("arguments", [[], ["--one-node"]], ids=["three-nodes", "one-node"])
def test_power_loss_keeps_acknowledged_writes(arguments: list[str], tmp_path: Path) -> None:
    assert run_script(Path(__file__).with_name("power_loss.py"), arguments, tmp_path) is None


@pytest.mark.parametrize(
    "name",
    ["follower_exceeds_disk_limit", "full_follower_keeps_uploaded_chunks", "wal_takes_freed_space"],
)
def test_follower_stays_within_its_disk(name: str, tmp_path: Path) -> None:
    assert run_script(Path(__file__).with_name(f"{name}.py"), [], tmp_path) is None
