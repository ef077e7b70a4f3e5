#!/usr/bin/env python3
"""`cluster recover` drops every severed fork of a written continuous fork, although no record
was lost.

The cluster is idle and all replicas are in sync when nodes 2 and 3 are lost, so the survivor has
every record.
`--control` makes the middle fork severed instead of continuous.
"""

import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    log,
    produce_values,
    read_records,
    run_cli,
    run_test,
    start_cluster,
    wait_until_healthy,
)

PARTITIONS = range(2)


def append_records(nodes, name):
    values = {p: [b"%s-%d-%d" % (name.encode(), p, i) for i in range(50)] for p in PARTITIONS}
    if len(produce_values(nodes, name, values)) != 100:
        raise HarnessError(f"appends to {name} failed")


def test(directory):
    nodes = start_cluster(directory, initial_shard_count=4)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 2)
    append_records(nodes, "orders")
    forks = [
        ("plain", "orders", "severed"),
        ("shadow", "orders", "severed" if IS_CONTROL else "continuous"),
        ("what-if", "shadow", "severed"),
        ("variant", "what-if", "severed"),
        ("follower", "what-if", "continuous"),
    ]
    for name, parent, mode in forks:
        run_cli(nodes, "fork", "create", name, "--parent", parent, "--mode", mode)
        append_records(nodes, name)
    names = ["orders"] + [name for name, _, _ in forks]
    expected = {name: read_records(nodes, name, PARTITIONS)[0] for name in names}
    time.sleep(3)
    wait_until_healthy(nodes)

    nodes[1].kill()
    nodes[2].kill()
    time.sleep(2)
    survivor = nodes[:1]
    log(
        run_cli(
            survivor, "cluster", "recover", "--lost-nodes", "2,3", "--accept-data-loss"
        ).stdout.splitlines()[-1]
    )
    wait_until_healthy(survivor)

    missing_names, lost_count = [], 0
    for name in names:
        if run_cli(
            survivor, "topic" if name == "orders" else "fork", "describe", name, is_checked=False
        ).returncode:
            missing_names.append(name)
            lost_count += 100
            log(f"{name}: dropped, with its 100 own acknowledged records")
        elif read_records(survivor, name, PARTITIONS)[0] == expected[name]:
            log(f"{name}: all {len(expected[name])} records are intact")
        else:
            raise HarnessError(f"the survivor lacks records of {name}")
    return bool(missing_names), (
        f"the survivor had every record; the dropped forks are {missing_names}, with "
        f"{lost_count} own records"
    )


run_test(test)
