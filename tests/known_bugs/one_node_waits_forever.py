#!/usr/bin/env python3
"""A one-node cluster with itself as `initial_nodes` restarts after a `chmod` of its files, as
Kubernetes' `fsGroup` does. It takes its intact disk for a copy, and never serves again.

--control: the files are not touched.
"""

import subprocess
import time

from operator_support import IS_CONTROL, HarnessError, run_test, start_cluster, wait_until


def check_restart(directory):
    [node] = start_cluster(directory, 1, initial_shard_count=2)
    node.stop()
    time.sleep(3)
    if not IS_CONTROL:
        subprocess.run(["chmod", "-R", "g+rw", node.data_dir], check=True)
    if wait_until(node.start().is_ready, "/readyz", 20, is_required=False):
        return False, "the node serves"
    reason = node.send_http("/readyz")[1].strip()
    if "waits for a peer" not in reason:
        raise HarnessError(f"/readyz says {reason!r}")
    return True, f"not ready after 20 s: {reason}"


run_test(check_restart)
