#!/usr/bin/env python3
"""After one node's crash, a slow disk on a survivor leaves the crashed node's shards without a
leader.

Three nodes with default settings. strace delays each write and sync of node 2 by --delay-ms
(default 300), and node 3 is killed.
With --control the delay is 1 ms. With --election-timeout-ms=3000 the same disk elects leaders.
  --mode=crash     as above (the default)
--mode=restart   all three disks are slow, and node 3 is restarted with SIGTERM; its disk is then
fast
  --mode=no-crash  the disks of nodes 2 and 3 are slow, and no node stops; use --delay-ms=1500
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from suspects_harness import run_scenario, wait_until

OPTIONS = dict(argument[2:].split("=") for argument in sys.argv[1:] if "=" in argument)
MODE, DELAY_MS = (
    OPTIONS.get("mode", "crash"),
    1 if "--control" in sys.argv else int(OPTIONS.get("delay-ms", 300)),
)
DISK_CALLS, PARTITION_COUNT, OBSERVATION_S = "pwrite64,pwritev,pwritev2,fsync,fdatasync", 12, 60


def count_acknowledged_appends(cluster, key):
    def append_record(index):
        path, body = f"/v1/topics/events/partitions/{index}/records", {"records": [{"value": key}]}
        return cluster.send_http(1, "POST", path, body, {"Idempotency-Key": key}, timeout_s=8)[0]

    with ThreadPoolExecutor(PARTITION_COUNT) as executor:
        return list(executor.map(append_record, range(PARTITION_COUNT))).count(200)


def run(cluster, _is_control):
    assert (
        cluster.run_command(
            "topic", "create", "events", "--partitions", str(PARTITION_COUNT)
        ).returncode
        == 0
    )
    wait_until(
        lambda: count_acknowledged_appends(cluster, "first") == PARTITION_COUNT,
        30,
        "all partitions take appends",
    )
    time.sleep(4)
    slow_ids = {"crash": [2], "restart": [1, 2, 3], "no-crash": [2, 3]}[MODE]
    tracers = [
        cluster.delay_system_calls(node_id, DISK_CALLS, f"{DELAY_MS}ms") for node_id in slow_ids
    ]
    time.sleep(3)
    assert all(tracer.poll() is None for tracer in tracers), "strace has exited"
    if MODE != "no-crash":
        print(
            f"before node 3 stops, {count_acknowledged_appends(cluster, 'second')} of "
            f"{PARTITION_COUNT} partitions take an append"
        )
        cluster.stop_node(3, signal.SIGKILL if MODE == "crash" else signal.SIGTERM)
    if MODE == "restart":
        cluster.start_node(3)
    start_time = time.monotonic()
    time.sleep(1 if MODE == "crash" else 5)
    while True:
        status = cluster.call_http("GET", "/v1/cluster", node_ids=[1])[1]
        leaderless_count, duration_s = (
            sum(shard["leader"] is None for shard in status["shards"]),
            time.monotonic() - start_time,
        )
        if not leaderless_count or duration_s > OBSERVATION_S:
            break
        time.sleep(0.5)
    append_count = count_acknowledged_appends(cluster, "third")
    print("problems:", status["problems"][:2])
    for tracer in tracers:
        tracer.kill()
    wait_until(
        lambda: count_acknowledged_appends(cluster, "fourth") == PARTITION_COUNT,
        30,
        "all partitions take appends without the delay",
    )
    return leaderless_count > 0, (
        f"with {DELAY_MS} ms a sync on nodes {slow_ids}, after {duration_s:.1f} s "
        f"{leaderless_count} of {len(status['shards'])} shards "
        f"have no leader, and {append_count} of {PARTITION_COUNT} partitions take an append"
    )


run_scenario(
    run,
    use_io_uring=False,
    settings=[f"election_timeout_ms={OPTIONS.get('election-timeout-ms', 600)}"],
)
