"""Runs `forklog` commands that read standard input."""

import subprocess

from support.cluster import Cluster, get_binary
from support.waiting import TIMEOUT_S


def run_command_with_input(
    cluster: Cluster, arguments: list[str], content: bytes = b""
) -> subprocess.CompletedProcess[bytes]:
    command = [str(get_binary()), *arguments, "--bootstrap-server", cluster.bootstrap_servers]
    return subprocess.run(
        command, input=content, capture_output=True, timeout=TIMEOUT_S, check=False
    )
