"""The binaries of earlier releases, which scripts/test builds."""

import os
from pathlib import Path

import pytest

from support.cluster import Cluster, get_binary
from support.waiting import wait_until

BINARY_VARIABLES = {
    "0.2": "FORKLOG_OLD_BINARY",
    "0.3": "FORKLOG_PREVIOUS_BINARY",
    "0.4": "FORKLOG_RELEASE_0_4_BINARY",
}


def get_release_binary(release: str) -> Path:
    variable = BINARY_VARIABLES[release]
    if variable not in os.environ:
        pytest.skip(f"{variable} is not set; see scripts/test")
    return Path(os.environ[variable]).resolve()


def upgrade_nodes(cluster: Cluster) -> None:
    """Restarts each node with the current binary, and waits for the latest protocol version."""
    cluster.binary = get_binary()
    for node_id, node in cluster.get_all_nodes().items():
        cluster.stop_nodes([node_id])
        node.command[0] = str(get_binary())
        cluster.restart_nodes([node_id])
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_status()["protocol_version"] >= 7, "the upgrade", interval_s=0.2)
