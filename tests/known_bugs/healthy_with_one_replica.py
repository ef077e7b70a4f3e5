#!/usr/bin/env python3
"""A three-node cluster whose shards have one replica is "healthy" with "No problems", and one
disk then loses everything.

A one-node cluster grows to three nodes as the manual describes. `move_rate_mb=1` stands in for a
large history. Once `/readyz` and `cluster status --check` pass, the operator replaces node 1's
disk, also as the manual describes.
`--control` also waits until the status lists no moves.
"""

import os
import shutil
import time

from operator_support import (
    IS_CONTROL,
    Node,
    format_initial_nodes,
    get_status,
    log,
    produce_values,
    read_records,
    run_cli,
    run_test,
    wait_until,
    wait_until_healthy,
)

SETTINGS = {"move_rate_mb": 1, "segment_size_kb": 512}
PARTITIONS = range(4)


def test(directory):
    first = Node(directory, 1, 0, initial_shard_count=4, **SETTINGS).start()
    wait_until_healthy([first])
    run_cli([first], "topic", "create", "orders", "--partitions", 4)
    acknowledged = produce_values(
        [first], "orders", {p: [os.urandom(10000) for _ in range(400)] for p in PARTITIONS}
    )
    first.stop()
    first.settings["initial_nodes"] = format_initial_nodes([first])
    first.start()
    nodes = [first] + [
        Node(directory, i, i - 1, seed_addresses=first.peer_address, **SETTINGS).start()
        for i in (2, 3)
    ]
    wait_until_healthy(nodes)
    time.sleep(6)
    if IS_CONTROL:

        def has_three_replicas():
            return all(len(shard["replicas"]) == 3 for shard in get_status(nodes)["shards"])

        wait_until(has_three_replicas, "three replicas", 120)
    wait_until_healthy(nodes, 120)
    status = get_status(nodes)
    single_count = sum(len(shard["replicas"]) == 1 for shard in status["shards"])
    log(
        f"health={status['health']} problems={status['problems']}; {single_count} shards "
        "have one replica"
    )
    log(
        [
            line
            for line in first.send_http("/metrics")[1].splitlines()
            if line.startswith("forklog_") and "under_repl" in line
        ]
    )
    acknowledged |= produce_values(
        nodes, "orders", {p: [b"later-%d-%d" % (p, i) for i in range(10)] for p in PARTITIONS}
    )

    first.stop()
    shutil.rmtree(first.data_dir)
    first.start()
    time.sleep(12)
    status = get_status(nodes)
    log("after the disk was replaced:", status and (status["health"], status["problems"]))
    records, pending = read_records(nodes, "orders", PARTITIONS, 20)
    lost_count = sum(records.get(key) != value for key, value in acknowledged.items())
    return single_count > 0, (
        f"`status --check` passed while {single_count} shards had one replica; after one "
        f"disk was replaced, {lost_count} "
        f"of {len(acknowledged)} acknowledged records are missing, and {len(pending)} "
        "partitions give no end"
    )


run_test(test)
