#!/usr/bin/env python3
"""A one-node cluster is backed up, and grows to three nodes. Node 1 is restored with the backup's
files and settings while the others are paused. It acknowledges a record, which the cluster lacks.

--control: the other nodes are not paused.
"""

import shutil
import signal
import time

from operator_support import (
    IS_CONTROL,
    Node,
    format_initial_nodes,
    get_status,
    produce_values,
    run_cli,
    run_test,
    wait_until,
    wait_until_healthy,
)


def check_restored_node(directory):
    first_node = Node(directory, 1, 0, initial_shard_count=1).start()
    backup_settings = dict(first_node.settings)
    wait_until_healthy([first_node])
    run_cli([first_node], "topic", "create", "orders", "--partitions", 1)
    run_cli([first_node], "produce", "orders", input_text="early\n")
    first_node.stop()
    shutil.copytree(first_node.data_dir, directory / "backup")

    peers = [Node(directory, i, i, seed_addresses=first_node.peer_address).start() for i in (2, 3)]
    first_node.settings["initial_nodes"] = format_initial_nodes([first_node])
    first_node.settings["seed_addresses"] = peers[0].peer_address
    first_node.start()
    wait_until_healthy([first_node, *peers])
    wait_until(lambda: not get_status(peers)["moves"], "the end of all moves")
    first_node.stop()
    run_cli(peers, "produce", "orders", input_text="grown\n")

    shutil.rmtree(first_node.data_dir)
    (directory / "backup").rename(first_node.data_dir)
    first_node.settings = backup_settings
    for node in [] if IS_CONTROL else peers:
        node.process.send_signal(signal.SIGSTOP)
    first_node.start()
    acknowledged = produce_values([first_node], "orders", {0: [b"restored"]}, timeout_s=20)
    for node in peers:
        node.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    values = run_cli(peers, "consume", "orders", "--until-end").stdout.split()
    is_lost = bool(acknowledged) and "restored" not in values
    return is_lost, f"node 1 acknowledged {acknowledged}; the cluster has {values}"


run_test(check_restored_node)
