#!/usr/bin/env python3
"""After `cluster recover`, a continuous fork starts above its end, and acknowledges appends that
no read returns.

Five nodes. A shard's survivor is down while the topic grows and a continuous fork with
`--history` is created. Then the shard's other replicas are lost, and the operator recovers it.
The fork is kept. All checked appends follow the recovery.
`--control` keeps the survivor up, so that it lacks nothing.
"""

import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    log,
    produce_values,
    read_records,
    run_cli,
    run_json,
    run_test,
    start_cluster,
    wait_until_healthy,
)


def append_records(nodes, name, partition, label, count):
    acknowledged = produce_values(
        nodes, name, {partition: [b"%s-%d" % (label, i) for i in range(count)]}
    )
    if len(acknowledged) != count:
        raise HarnessError(f"appends to {name} failed")
    return acknowledged


def test(directory):
    nodes = start_cluster(directory, 5, initial_shard_count=10, balancing_enabled="false")
    run_cli(nodes, "topic", "create", "orders", "--partitions", 10)
    partitions = run_json(nodes, "topic", "describe", "orders")["partitions"]
    selected = next(partition for partition in partitions if {4, 5} <= set(partition["replicas"]))
    partition, survivor = selected["partition"], nodes[min(selected["replicas"]) - 1]
    append_records(nodes, "orders", partition, b"first", 20)
    time.sleep(1)
    if not IS_CONTROL:
        survivor.kill()
    running = [node for node in nodes if node.is_running()]
    append_records(running, "orders", partition, b"second", 50)
    time.sleep(3)
    run_cli(
        running,
        "fork",
        "create",
        "shadow",
        "--parent",
        "orders",
        "--mode",
        "continuous",
        "--history",
        "1s",
    )

    nodes[3].kill()
    nodes[4].kill()
    if not IS_CONTROL:
        survivor.start()
    time.sleep(4)
    nodes = nodes[:3]
    log(
        run_cli(
            nodes, "cluster", "recover", "--lost-nodes", "4,5", "--accept-data-loss"
        ).stdout.splitlines()[-1]
    )
    wait_until_healthy(nodes)
    if run_cli(nodes, "fork", "describe", "shadow", is_checked=False).returncode:
        return False, "the fork was dropped, as the manual says"

    own = append_records(nodes, "shadow", partition, b"own", 10)
    log("the fork acknowledged the offsets", sorted(offset for _, offset in own))
    path = f"/v1/topics/shadow/partitions/{partition}/records?limit=1&offset={min(own)[1]}"
    log("a read at the first of them:", *nodes[0].send_http(path))
    inherited = append_records(nodes, "orders", partition, b"third", 100)
    values = set(read_records(nodes, "shadow", [partition])[0].values())
    own_count, inherited_count = (len(set(r.values()) - values) for r in (own, inherited))
    return own_count + inherited_count > 0, (
        f"a full read of the fork lacks {own_count} of its 10 acknowledged records, and "
        f"{inherited_count} of the "
        "100 that its parent acknowledged, all after the recovery"
    )


run_test(test)
