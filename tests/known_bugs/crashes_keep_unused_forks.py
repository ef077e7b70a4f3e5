#!/usr/bin/env python3
"""One node crashes and restarts at once, a little more often than once per lease. No unused fork
of the cluster expires.

--control: no node crashes.
"""

import time

from operator_support import (
    IS_CONTROL,
    log,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
)

LEASE_S, CRASH_INTERVAL_S, DURATION_S = 20, 10, 50


def check_expiry(directory):
    nodes = start_cluster(directory, initial_shard_count=3)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 1)
    run_cli(nodes, "fork", "create", "unused", "--parent", "orders", "--lease", f"{LEASE_S}s")
    start_time = crash_time = time.monotonic()
    while (age_s := time.monotonic() - start_time) < DURATION_S:
        result = run_cli(nodes[:1], "fork", "list", "--json", is_checked=False)
        if result.returncode == 0 and "unused" not in result.stdout:
            return False, f"the fork with a lease of {LEASE_S} s expired after {age_s:.0f} s"
        if not IS_CONTROL and time.monotonic() > crash_time + CRASH_INTERVAL_S:
            crash_time = time.monotonic()
            nodes[2].kill()
            wait_until(nodes[2].start().is_ready, "the restart")
            log("node 3 restarted")
        time.sleep(1)
    return True, f"the unused fork with a lease of {LEASE_S} s exists after {DURATION_S} s"


run_test(check_expiry)
