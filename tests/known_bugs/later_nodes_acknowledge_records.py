#!/usr/bin/env python3
"""Nodes 4 and 5 join after a backup of nodes 1 to 3, and start on their own disks after its
restore. They lead the abandoned shards of which they are a majority, and acknowledge the records of
a producer that has their addresses. The restored cluster never has those records.

--control: nodes 4 and 5 are erased before they start.
"""

import shutil
import subprocess
import time

from operator_support import (
    IS_CONTROL,
    Node,
    get_status,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)

SHARD_COUNT = 3
PARTITION_COUNT = 5


def stop_nodes(nodes):
    for node in nodes:
        node.stop()


def start_nodes(nodes):
    wait_until_healthy([node.start() for node in nodes])


def produce_to_later_nodes(directory):
    nodes = start_cluster(directory, initial_shard_count=SHARD_COUNT)
    stop_nodes(nodes)
    for node in nodes:
        subprocess.run(["cp", "-a", node.data_dir, f"{node.data_dir}.backup"], check=True)
    start_nodes(nodes)
    seeds = ",".join(node.peer_address for node in nodes)
    later_nodes = [Node(directory, i, i - 1, seed_addresses=seeds).start() for i in (4, 5)]
    wait_until_healthy(nodes + later_nodes)
    wait_until(lambda: (get_status(nodes) or {}).get("shards", [])[SHARD_COUNT:], "added shards")
    # Balancing also gives two added nodes the majority of some shards. The drain does it at once.
    run_cli(nodes, "cluster", "drain", 1, 2)
    run_cli(nodes, "topic", "create", "orders", "--partitions", PARTITION_COUNT)
    stop_nodes(nodes + later_nodes)
    for node in nodes:
        shutil.rmtree(node.data_dir)
        subprocess.run(["cp", "-a", f"{node.data_dir}.backup", node.data_dir], check=True)
    start_nodes(nodes)
    run_cli(nodes, "topic", "create", "orders", "--partitions", PARTITION_COUNT)
    for node in later_nodes:
        if IS_CONTROL:
            shutil.rmtree(node.data_dir)
        node.start()
    time.sleep(6)
    values = {partition: [b"value"] for partition in range(PARTITION_COUNT)}
    acknowledged_count = len(produce_values(later_nodes, "orders", values, timeout_s=15))
    stored_count = run_cli(nodes, "consume", "orders", "--until-end").stdout.count("value")
    message = f"{acknowledged_count} records are acknowledged, and the cluster has {stored_count}"
    return stored_count < acknowledged_count, message


run_test(produce_to_later_nodes)
