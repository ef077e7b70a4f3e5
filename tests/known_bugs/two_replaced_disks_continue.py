#!/usr/bin/env python3
"""After two disks of a shard are replaced, it continues by itself from a lagging replica, and a
fork's prefix changes.

Five nodes, with the controller intact. The shard's third replica lags. Nodes 4 and 5 lose their
disks, and are started with empty directories. Nobody runs `cluster recover`.
`--control` leaves nodes 4 and 5 down and runs `cluster recover --accept-data-loss`, which drops
the fork.
"""

import shutil
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    get_status,
    log,
    produce_values,
    read_records,
    run_cli,
    run_json,
    run_test,
    start_cluster,
)


def append_records(nodes, partition, label, count):
    values = {partition: [b"%s-%d" % (label, index) for index in range(count)]}
    return produce_values(nodes, "orders", values, timeout_s=10)


def test(directory):
    nodes = start_cluster(directory, 5, initial_shard_count=10, balancing_enabled="false")
    run_cli(nodes, "topic", "create", "orders", "--partitions", 10)
    partitions = run_json(nodes, "topic", "describe", "orders")["partitions"]
    selected = next(partition for partition in partitions if {4, 5} <= set(partition["replicas"]))
    partition, survivor = selected["partition"], nodes[min(selected["replicas"]) - 1]
    append_records(nodes, partition, b"first", 20)
    time.sleep(1)
    survivor.kill()
    running = [node for node in nodes if node.is_running()]
    append_records(running, partition, b"second", 50)
    run_cli(running, "fork", "create", "what-if", "--parent", "orders")
    expected, _ = read_records(running, "what-if", [partition])
    if len(expected) != 70:
        raise HarnessError("the fork lacks records before the trigger")

    for node in nodes[3:]:
        node.kill()
        shutil.rmtree(node.data_dir)
    survivor.start()
    if IS_CONTROL:
        nodes = nodes[:3]
        time.sleep(4)
        run_cli(nodes, "cluster", "recover", "--lost-nodes", "4,5", "--accept-data-loss")
    else:
        for node in nodes[3:]:
            node.start()
    time.sleep(8)
    status = get_status(nodes)
    log("status:", status["health"], status["problems"])
    later = append_records(nodes, partition, b"after-the-fork", 60)
    if not later:
        return False, "the shard waits for the operator"
    if run_cli(nodes, "fork", "describe", "what-if", is_checked=False).returncode:
        return False, "the fork was dropped, as the manual says"
    records, _ = read_records(nodes, "what-if", [partition], 10)
    changed = [key for key, value in records.items() if expected.get(key) != value]
    log("example:", [(key, expected.get(key), records[key]) for key in changed[:1]])
    return True, (
        f"the shard continued by itself at offset {min(later)[1]} instead of 70, with the "
        f"health {status['health']}; "
        f"the severed fork shows {len(changed)} records that its parent received after the "
        "fork point"
    )


run_test(test)
