#!/usr/bin/env python3
"""A running replay node of release 0.2 exits once the last storage node is upgraded.

The cluster's protocol version rises without regard to the replay nodes. With `--control`, the
replay node is upgraded first.
"""

import contextlib
import os
import signal
import tempfile
from pathlib import Path

from forks_harness import run_main
from support.cluster import get_binary, run_cluster
from support.waiting import wait_until


def run_scenario(is_control):
    binary = Path(os.environ["FORKLOG_PREVIOUS_BINARY"]).resolve()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), binary=binary, replay_node_count=1) as cluster,
    ):
        nodes = (cluster.replay_nodes if is_control else {}) | cluster.storage_nodes
        for node_id, node in nodes.items():
            cluster.kill_nodes([node_id], signal.SIGTERM)
            node.command[0] = str(get_binary())
            cluster.restart_nodes([node_id])
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not cluster.get_node().is_running(), "the replay node to exit", 15)
            return True, "the replay node has exited"
        return False, "the replay node is running 15 s after the last restart"


run_main(run_scenario)
