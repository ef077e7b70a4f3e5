#!/usr/bin/env python3
"""After `cluster recover`, the only survivor is backed up, and the cluster grows to three nodes
again. The survivor is restored from that file copy, with current seeds, and starts before its
peers. It leads alone, and acknowledges a second record at an acknowledged offset.

--control: the backup is made after the growth.
"""

import shutil
import time

from operator_support import (
    IS_CONTROL,
    Node,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
    wait_until_healthy,
)


def create_backup(node, path):
    node.stop()
    shutil.copytree(node.data_dir, path)
    node.start()


def check_restored_survivor(directory):
    survivor, *lost_nodes = start_cluster(directory, initial_shard_count=3)
    run_cli([survivor], "topic", "create", "orders", "--partitions", 1)
    time.sleep(1)
    for node in lost_nodes:
        node.kill()
    run_cli([survivor], "cluster", "recover", "--lost-nodes", "2,3", "--accept-data-loss")
    wait_until_healthy([survivor])
    time.sleep(2)
    if not IS_CONTROL:
        create_backup(survivor, directory / "backup")
    peers = [Node(directory, i, i, seed_addresses=survivor.peer_address).start() for i in (4, 5)]
    nodes = [survivor, *peers]
    wait_until_healthy(nodes)
    if IS_CONTROL:
        create_backup(survivor, directory / "backup")
        wait_until_healthy(nodes)
    first = produce_values(nodes, "orders", {0: [b"first"]})

    for node in nodes:
        node.stop()
    shutil.rmtree(survivor.data_dir)
    (directory / "backup").rename(survivor.data_dir)
    del survivor.settings["initial_nodes"]
    survivor.settings["seed_addresses"] = ",".join(peer.peer_address for peer in peers)
    survivor.start()
    second = produce_values([survivor], "orders", {0: [b"second"]}, timeout_s=12)
    for node in peers:
        node.start()
    time.sleep(6)
    result = run_cli(peers, "consume", "orders", "--until-end", "--timeout=5s", is_checked=False)
    message = f"acknowledged {first}, then {second}; the log has {result.stdout.split()}"
    return bool(first.keys() & second.keys()), message


run_test(check_restored_survivor)
