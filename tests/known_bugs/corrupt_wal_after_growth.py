#!/usr/bin/env python3
"""One flipped bit in the first node's WAL, soon after a one-node cluster grew, makes that node
the sole voter again.

`--control` forms the cluster with three nodes, and flips the same bit.
"""

import signal
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    get_status,
    log,
    produce_values,
    read_records,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)

PARTITIONS = range(4)
MARKER = b"marker-of-the-corrupt-entry"


def append_records(nodes, label, count=20):
    values = {p: [b"%s-%d-%d" % (label, p, i) for i in range(count)] for p in PARTITIONS}
    return produce_values(nodes, "orders", values, timeout_s=10)


def has_three_replicas(nodes):
    status = get_status(nodes)
    return (
        status
        and not status["moves"]
        and len(status["controller_replicas"]) == 3
        and all(len(shard["in_sync_replicas"]) == 3 for shard in status["shards"])
    )


def flip_marker_bit(node):
    for path in sorted((node.data_dir / "shards" / "wal").glob("*.wal")):
        if (position := (content := path.read_bytes()).find(MARKER)) >= 0:
            with path.open("r+b") as file:
                file.seek(position)
                file.write(bytes([content[position] ^ 1]))
            return
    raise HarnessError("no WAL file has MARKER")


def test(directory):
    nodes = start_cluster(directory, node_count=3 if IS_CONTROL else 1, initial_shard_count=4)
    first = nodes[0]
    run_cli(nodes, "topic", "create", "orders", "--partitions", len(PARTITIONS))
    acknowledged = list(append_records(nodes, b"first").items())
    acknowledged += append_records(nodes, MARKER, 1).items()
    for node_id in range(len(nodes) + 1, 4):
        nodes.append(
            Node(directory, node_id, node_id - 1, seed_addresses=first.peer_address).start()
        )
    wait_until(lambda: has_three_replicas(nodes), "three replicas")
    wait_until_healthy(nodes)
    acknowledged += append_records(nodes, b"three-nodes").items()
    if len(acknowledged) != 164:
        raise HarnessError("appends failed before the corruption")

    # A power loss of all nodes, after which node 1 starts first.
    for node in nodes:
        node.process.send_signal(signal.SIGKILL)
    for node in nodes:
        node.process.wait()
    flip_marker_bit(first)
    first.start()
    time.sleep(3)
    records = append_records([first], b"alone", 2)
    log(f"node 1 alone acknowledged {sorted(records)}")
    acknowledged += records.items()
    for node in nodes[1:]:
        node.start()
    time.sleep(8)
    for node in nodes:
        status = get_status([node]) or {}
        log(
            f"node {node.node_id}: running {node.is_running()}, {status.get('health')}, "
            f"{status.get('problems')}"
        )
        log(
            [
                (shard["leader"], shard["term"], shard["in_sync_replicas"])
                for shard in status.get("shards", [])[:4]
            ]
        )
    stale_count = 0
    for node in nodes:
        records, pending = read_records([node], "orders", PARTITIONS, 5)
        log(
            f"through node {node.node_id}, a consumer reads {len(records)} of 164 records; "
            f"unreadable: {pending}"
        )
        stale_count += not pending and len(records) < 164
    for node in nodes:
        records = append_records([node], b"through-%d" % node.node_id, 2)
        log(f"through node {node.node_id}, acknowledged at {sorted(records)}")
        acknowledged += records.items()
    records, pending = read_records(nodes, "orders", PARTITIONS, 15)
    lost = [
        (key, value)
        for key, value in acknowledged
        if key[0] not in pending and records.get(key) != value
    ]
    if pending and not lost:
        raise HarnessError(f"the partitions {pending} are unreadable")
    return bool(lost or stale_count), (
        f"{len(lost)} of {len(acknowledged)} acknowledged records are not at their offsets; "
        f"{stale_count} consumers reached a false end"
    )


run_test(test)
