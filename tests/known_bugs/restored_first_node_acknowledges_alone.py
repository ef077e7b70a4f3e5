#!/usr/bin/env python3
"""A node that is restored from a copy of its one-node period leads every shard alone, beside the
real leaders.

A one-node cluster is backed up, and grows to three nodes. Node 1 then loses its disk, and is
restored from the backup. Nodes 2 and 3 are up and connected throughout. `--control` takes the
backup after the growth.
"""

import os
import shutil
import subprocess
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
START_COUNT = int(os.environ.get("START_COUNT", 3))


def append_records(nodes, label, count=20):
    values = {p: [b"%s-%d-%d" % (label, p, i) for i in range(count)] for p in PARTITIONS}
    return produce_values(nodes, "orders", values, timeout_s=10)


def copy_stopped_node(node, backup_directory):
    node.stop()
    subprocess.run(["cp", "-a", node.data_dir, backup_directory], check=True)
    node.start()


def has_three_replicas(nodes):
    status = get_status(nodes)
    return (
        status
        and not status["moves"]
        and len(status["controller_replicas"]) == 3
        and all(len(shard["in_sync_replicas"]) == 3 for shard in status["shards"])
    )


def test(directory):
    nodes = start_cluster(directory, node_count=1, initial_shard_count=4)
    first, backup_directory = nodes[0], directory / "backup"
    run_cli(nodes, "topic", "create", "orders", "--partitions", len(PARTITIONS))
    acknowledged = list(append_records(nodes, b"one-node").items())
    if not IS_CONTROL:
        copy_stopped_node(first, backup_directory)
    for node_id in (2, 3):
        nodes.append(
            Node(directory, node_id, node_id - 1, seed_addresses=first.peer_address).start()
        )
    wait_until(lambda: has_three_replicas(nodes), "three replicas")
    if IS_CONTROL:
        copy_stopped_node(first, backup_directory)
    wait_until_healthy(nodes)
    acknowledged += append_records(nodes, b"three-nodes").items()
    if len(acknowledged) != 160:
        raise HarnessError("appends failed before the restore")

    first.kill()
    shutil.rmtree(first.data_dir)
    subprocess.run(["cp", "-a", backup_directory, first.data_dir], check=True)
    time.sleep(2)
    # The node never becomes ready, so the operator restarts it. Each start raises its term by 1.
    for start_index in range(START_COUNT):
        first.stop()
        first.start()
        time.sleep(3)
        log(f"start {start_index + 1}: /readyz of node 1 is {first.send_http('/readyz')}")
    records = append_records(nodes[1:], b"after-restore")
    offsets = sorted(offset for partition, offset in records if partition == 0)
    log(
        f"a new producer had {len(records)} records acknowledged; partition 0: {offsets[:1]} "
        f"to {offsets[-1:]}"
    )
    acknowledged += records.items()
    records, _ = read_records(nodes[1:], "orders", PARTITIONS, 10)
    log(
        f"a consumer reads {len(records)} of {len(acknowledged)} acknowledged records while "
        "node 1 runs"
    )
    # Nodes 2 and 3 know no leader of the term that node 1 announced until they restart.
    for node in nodes:
        node.kill()
    for node in nodes[1:]:
        node.start()
    records, pending = read_records(nodes[1:], "orders", PARTITIONS, 25)
    lost = [
        (key, value)
        for key, value in acknowledged
        if key[0] not in pending and records.get(key) != value
    ]
    log(
        f"unreadable partitions: {sorted(pending)}; examples of lost records: {lost[:2]} "
        f"{lost[-2:]}"
    )
    if pending and not lost:
        raise HarnessError(f"the partitions {pending} are unreadable")
    return bool(
        lost
    ), f"{len(lost)} of {len(acknowledged)} acknowledged records are not at their offsets"


run_test(test)
