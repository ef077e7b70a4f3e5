#!/usr/bin/env python3
"""The planner moves replicas past a node's pin budget, which permanently stops all continuous
forks.

Default: one of four nodes is down for `rebuild_timeout_ms`, and returns. `--add-node`: no fault;
a node with a smaller disk joins three nodes. `--control` keeps the outage below
`rebuild_timeout_ms`, or turns balancing off.
"""

import json
import os
import sys
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    get_status,
    is_healthy,
    log,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)

IS_ADDITION = "--add-node" in sys.argv
PARTITIONS = range(12)
SETTINGS = {
    "initial_shard_count": 12,
    "disk_limit_mb": 270,
    "wal_file_size_kb": 1024,
    "segment_size_kb": 1024,
}


def describe_disks(nodes):
    status = get_status(nodes) or {"nodes": [], "problems": None}
    usages = {
        node["node_id"]: (node["replica_count"], node["disk_used_bytes"] >> 20)
        for node in status["nodes"]
    }
    return f"(replicas, MiB) by node: {usages}; problems: {status['problems']}"


def test(directory):
    settings = SETTINGS | {"rebuild_timeout_ms": 300000 if IS_CONTROL else 4000}
    if IS_ADDITION:
        settings |= {"disk_limit_mb": 400, "balancing_enabled": "false" if IS_CONTROL else "true"}
    nodes = start_cluster(directory, node_count=3 if IS_ADDITION else 4, **settings)
    run_cli(nodes, "topic", "create", "orders", "--partitions", len(PARTITIONS))
    for _ in range(10):
        if (
            len(
                produce_values(
                    nodes, "orders", {p: [os.urandom(100 << 10)] * 10 for p in PARTITIONS}
                )
            )
            != 120
        ):
            raise HarnessError("appends failed")
    time.sleep(3)
    run_cli(nodes, "fork", "create", "shadow", "--parent", "orders", "--mode", "continuous")
    time.sleep(3)
    wait_until_healthy(nodes)
    log("before:", describe_disks(nodes))

    def is_stopped():
        return json.loads(nodes[0].send_http("/v1/forks/shadow")[1]).get("is_stopped")

    if IS_ADDITION:
        settings |= {"disk_limit_mb": int(os.environ.get("NEW_DISK_LIMIT_MB", 80))}
        nodes.append(
            Node(directory, 4, 3, seed_addresses=nodes[0].peer_address, **settings).start()
        )
    else:
        nodes[3].kill()
    wait_until(is_stopped, "", 30 if IS_ADDITION else 15, is_required=False)
    time.sleep(2)
    log("after:", describe_disks(nodes[:3]))
    creation = run_cli(nodes[:3], "fork", "create", "new", "--parent", "orders", is_checked=False)
    log(f"fork create exits with {creation.returncode}: {creation.stderr.strip()}")
    if not IS_ADDITION:
        nodes[3].start()
        wait_until(lambda: is_healthy(nodes), "", 30, is_required=False)
        log("after the node's return:", describe_disks(nodes))
    if not produce_values(nodes, "orders", {0: [b"later"]}):
        raise HarnessError("the last append failed")
    end_offsets = [
        json.loads(nodes[0].send_http(f"/v1/topics/{name}")[1])["partitions"][0]["end_offset"]
        for name in ("orders", "shadow")
    ]
    return end_offsets[0] != end_offsets[
        1
    ], f"partition 0 of (topic, continuous fork) ends at {end_offsets}"


run_test(test)
