#!/usr/bin/env python3
"""With hung disks, `cluster status` says `degraded` or `healthy` while no append is acknowledged.

A shard counts as served while it has a leader, also if no majority of its replicas can sync.
strace holds each write and sync.
With --control no disk hangs.
  --mode=followers  three nodes and one shard, whose two followers hang (the default)
  --mode=all        three nodes and the default shards; all hang, as on shared storage
  --mode=single     one node
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from suspects_harness import run_scenario, wait_until

MODE = next((argument[7:] for argument in sys.argv if argument.startswith("--mode=")), "followers")
DISK_CALLS, PARTITION_COUNT = "pwrite64,pwritev,pwritev2,fsync,fdatasync", 6


def count_acknowledged_appends(cluster, key):
    def append_record(index):
        path, body = f"/v1/topics/events/partitions/{index}/records", {"records": [{"value": key}]}
        return cluster.send_http(1, "POST", path, body, {"Idempotency-Key": key}, timeout_s=8)[0]

    with ThreadPoolExecutor(PARTITION_COUNT) as executor:
        return list(executor.map(append_record, range(PARTITION_COUNT))).count(200)


def run(cluster, is_control):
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
    leader_id = cluster.open_kafka(1).get_metadata("events")["leaders"][0]
    hung_ids = (
        [] if is_control else [i for i in cluster.node_ids if MODE != "followers" or i != leader_id]
    )
    tracers = [cluster.delay_system_calls(node_id, DISK_CALLS, "600s") for node_id in hung_ids]
    time.sleep(3)
    assert all(tracer.poll() is None for tracer in tracers), "strace has exited"
    append_count, states = 0, set()
    for index in range(3):
        append_count += count_acknowledged_appends(cluster, f"round-{index}")
        statuses = [
            cluster.call_http("GET", "/v1/cluster", node_ids=[node_id])[1]
            for node_id in cluster.node_ids
        ]
        states |= {status["health"] for status in statuses}
    print("problems:", statuses[0]["problems"])
    readiness = {
        node_id: cluster.send_http(node_id, "GET", "/readyz")[0] for node_id in cluster.node_ids
    }
    exit_code = cluster.run_command("cluster", "status", "--check").returncode
    return append_count == 0 and "unavailable" not in states, (
        f"with the disks of nodes {hung_ids} hung, {append_count} of {3 * PARTITION_COUNT} "
        "appends were acknowledged; "
        f"health {sorted(states)}, --check exits {exit_code}, /readyz {readiness}"
    )


run_scenario(
    run,
    storage_count=1 if MODE == "single" else 3,
    use_io_uring=False,
    settings=["initial_shard_count=1"] if MODE == "followers" else [],
)
