"""`forklog security init` makes the entries of its files and directories durable."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from support.cluster import get_binary


@pytest.mark.skipif(not shutil.which("strace"), reason="the test needs strace")
def test_security_init_syncs_its_directories_after_the_last_rename(tmp_path: Path) -> None:
    directory, trace_path = tmp_path.resolve() / "new" / "tls", tmp_path / "trace"
    tracer = ["strace", "-f", "-y", "-e", "trace=/^rename,fsync", "-o", trace_path]
    command = [get_binary(), "security", "init", "--output-dir", directory, "127.0.0.1"]
    subprocess.run([*tracer, *command], check=True, capture_output=True)
    last_calls = trace_path.read_text().rpartition("rename")[2]
    synced_paths = set(map(Path, re.findall(r"fsync\(\d+<(.*?)>", last_calls)))
    assert {directory, directory.parent, tmp_path.resolve()} <= synced_paths
