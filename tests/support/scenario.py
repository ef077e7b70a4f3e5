"""The main function of the scripts in tests/known_bugs."""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from support.cluster import NODE_COUNT, Cluster

# A value that is true if the bug shows, and a description of the outcome.
Verdict = tuple[object, str]

BASE_SETTINGS = {
    "memory_limit_mb": 256,
    "production_threads": 1,
    "fork_threads": 2,
    "initial_shard_count": 3,
}
# Set only inside the namespaces.
DIRECTORY_VARIABLE = "SCENARIO_DIRECTORY"
# The namespaces give each script all ports, and end its processes and mounts with it. The shell
# stays as process 1, which reaps orphans.
NAMESPACE_COMMAND = [
    *("setpriv", "--pdeathsig=KILL"),
    *("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *("sh", "-c", 'ip link set lo up && setsid --wait "$@"; exit $?', "sh"),
]
START_TIME = time.monotonic()


def log_message(*values: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def rerun_in_namespaces() -> int:
    """Returns the exit status of this script in new network, mount and PID namespaces."""
    # The script needs no share of the ports that support.ports gives each pytest-xdist worker.
    variables = {key: value for key, value in os.environ.items() if "XDIST" not in key}
    with tempfile.TemporaryDirectory(prefix="forklog-") as directory:
        command = [*NAMESPACE_COMMAND, sys.executable, *sys.argv]
        return subprocess.call(command, env=variables | {DIRECTORY_VARIABLE: directory})


def run_scenario(
    run_test: Callable[[Cluster, bool], Verdict],
    node_count: int = NODE_COUNT,
    replay_node_count: int = 0,
    is_started: bool = True,
    is_secure: bool = False,
    **settings: object,
) -> NoReturn:
    """Calls `run_test` with a new cluster, and with whether `--control` is given.

    Exits with 1 if the bug shows, with 0 if it does not, and with 2 after an exception.
    A value of None in `settings` selects the server's default.
    """
    if DIRECTORY_VARIABLE not in os.environ:
        sys.exit(rerun_in_namespaces())
    try:
        cluster = Cluster(Path(os.environ[DIRECTORY_VARIABLE]), BASE_SETTINGS | settings)
        if is_secure:
            cluster.enable_security()
        cluster.create_nodes(node_count, replay_node_count)
        if is_started:
            cluster.initialize()
        has_bug, message = run_test(cluster, "--control" in sys.argv)
        exit_status = int(bool(has_bug))
    except Exception as error:
        traceback.print_exc()
        exit_status, message = 2, repr(error)
    print(f"{('OK', 'BUG', 'HARNESS ERROR')[exit_status]}: {message}", flush=True)
    # The threads of a stalled client would block a normal exit.
    os._exit(exit_status)
