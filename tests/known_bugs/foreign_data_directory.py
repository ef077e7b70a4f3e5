#!/usr/bin/env python3
"""One node that starts once on another cluster's data directory destroys all three replicas.

Two clusters keep the default `cluster_id`. Production's node 3 is restarted on the directory of
staging's node 3, as after attaching the wrong volume. After 8 s the operator stops it, and
starts it on an empty directory, as the manual advises.
`--control` restarts node 3 on its own directory instead.
"""

import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    get_status,
    is_healthy,
    log,
    produce_values,
    read_records,
    run_cli,
    run_test,
    start_cluster,
    wait_until_healthy,
)

SETTINGS = {"initial_shard_count": 4, "segment_size_kb": 256}
PARTITIONS = range(4)


def test(directory):
    production = start_cluster(directory, 3, 0, "production", **SETTINGS)
    run_cli(production, "topic", "create", "orders", "--partitions", 4)
    values = {p: [b"production-%d-%d" % (p, i) for i in range(100)] for p in PARTITIONS}
    acknowledged = produce_values(production, "orders", values, batch_size=10)
    if (
        len(acknowledged) != 400
        or read_records(production, "orders", PARTITIONS)[0] != acknowledged
    ):
        raise HarnessError("production lacks records before the trigger")

    staging = start_cluster(directory, 3, 3, "staging", **SETTINGS)
    run_cli(staging, "topic", "create", "orders", "--partitions", 4)
    for node in staging * 2:  # Two rolling restarts raise its Raft terms.
        node.stop()
        node.start()
        wait_until_healthy(staging)
    values = {p: [b"staging-%d-%d" % (p, i) + b"x" * 3000 for i in range(300)] for p in PARTITIONS}
    produce_values(staging, "orders", values, batch_size=5)
    for node in staging:
        node.kill()

    node = production[2]
    node.stop()
    if not IS_CONTROL:
        node.data_dir = staging[2].data_dir
    node.start()
    time.sleep(8)
    log("node 3 runs:", node.is_running(), "; status --check passes:", is_healthy(production[:1]))
    node.stop()
    node.data_dir = directory / "empty"
    node.start()
    time.sleep(8)
    status = get_status(production[:1]) or {"health": "not reported within 3 s", "problems": []}
    log("after node 3 was erased:", status["health"], status["problems"])

    records, pending = read_records(production, "orders", PARTITIONS, 15)
    lost_count = sum(records.get(key) != value for key, value in acknowledged.items())
    foreign_count = sum(value.startswith(b"staging") for value in records.values())
    return lost_count > 0 or foreign_count > 0, (
        f"{lost_count} of {len(acknowledged)} acknowledged records are lost, {foreign_count} "
        "records of staging "
        f"are served, {len(pending)} partitions are unreadable; the health is {status['health']}"
    )


run_test(test)
