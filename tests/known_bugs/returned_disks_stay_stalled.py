#!/usr/bin/env python3
"""Two of three nodes start once on empty data directories, as without their mounts. They
restart on their intact disks, and no group ever gets a leader.

--control: the two nodes are only stopped for that time.
--one-disk: only one disk returns, and the other node stays empty.
"""

import os
import shutil
import sys
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    is_healthy,
    log,
    produce_values,
    read_records,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
)


def list_problems(node):
    return run_cli([node], "cluster", "status", is_checked=False).stdout.partition("Problems:")[2]


def check_returned_disks(directory):
    nodes = start_cluster(directory, initial_shard_count=3)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 3)
    expected = produce_values(nodes, "orders", {index: [b"x"] * 20 for index in range(3)})
    if len(expected) != 60:
        raise HarnessError(f"{len(expected)} of 60 records were acknowledged")
    time.sleep(2)
    for node in nodes[1:]:
        node.stop()
    if not IS_CONTROL:
        for node in nodes[1:]:
            os.rename(node.data_dir, f"{node.data_dir}.disk")
            node.start()
    time.sleep(8)
    log("before the disks return:", list_problems(nodes[0]))
    returned_nodes = nodes[2:] if "--one-disk" in sys.argv and not IS_CONTROL else nodes[1:]
    for node in returned_nodes:
        node.stop()
    for node in returned_nodes:
        if not IS_CONTROL:
            shutil.rmtree(node.data_dir)
            os.rename(f"{node.data_dir}.disk", node.data_dir)
        node.start()
    if not wait_until(lambda: is_healthy(nodes), "healthy", 40, is_required=False):
        problems = list_problems(nodes[0])
        log([line for line in nodes[2].read_log().splitlines() if "WARN" in line][-3:])
        return True, f"no leader 40 s after the intact disks returned: {problems}"
    records = read_records(nodes, "orders", range(3))[0]
    return records != expected, f"healthy, with {len(records)} of 60 records"


run_test(check_returned_disks)
