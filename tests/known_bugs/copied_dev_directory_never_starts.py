#!/usr/bin/env python3
"""`forklog dev --nodes 1` never becomes ready on a copy of its stopped directory.

--control: it reopens the original.
"""

import shutil
import subprocess

from known_support import BASE_PORT, BINARY, run_scenario, wait_until


def run_dev_cluster(cluster, directory):
    """Returns whether it was ready within 20 s."""
    description = directory / "cluster.json"
    description.unlink(missing_ok=True)
    command = [BINARY, "dev", "--nodes=1", f"--data-dir={directory}", f"--base-port={BASE_PORT}"]
    with subprocess.Popen(command, env=cluster.environment) as process:
        try:
            return wait_until(description.exists, 20, "cluster.json exists")
        except TimeoutError:
            return False
        finally:
            process.terminate()


def run_test(cluster, is_control):
    directory = cluster.directory / "original"
    assert run_dev_cluster(cluster, directory), "the new cluster is not ready"
    if not is_control:
        directory = shutil.copytree(directory, cluster.directory / "copy")
    if run_dev_cluster(cluster, directory):
        return False, "the directory was reopened"
    assert "recover from peers" in (directory / "node-1.log").read_text(), "no recovery has started"
    return True, "forklog dev is not ready after 20 s"


run_scenario(run_test, is_started=False)
