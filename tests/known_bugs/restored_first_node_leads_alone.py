#!/usr/bin/env python3
"""A one-node cluster grows to three nodes. Node 1 is rolled back to a block snapshot from before,
while the others are paused. It acknowledges a record at an offset that they have used.

--control: the other nodes are not paused.
"""

import signal
import subprocess
import time

from known_support import create_volume_image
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
    first_node, image = Node(directory, 1, 0, initial_shard_count=1), directory / "volume.img"
    create_volume_image(image)
    subprocess.run(["mount", "--mkdir", "-o", "loop", image, first_node.data_dir], check=True)
    try:
        return grow_and_roll_back(directory, first_node.start(), image)
    finally:
        subprocess.run(["umount", "--lazy", first_node.data_dir])


def grow_and_roll_back(directory, first_node, image):
    backup_settings = dict(first_node.settings)
    wait_until_healthy([first_node])
    run_cli([first_node], "topic", "create", "orders", "--partitions", 1)
    run_cli([first_node], "produce", "orders", input_text="early\n")
    first_node.stop()
    snapshot = directory / "snapshot.img"
    subprocess.run(["sync", "--file-system", first_node.data_dir], check=True)
    subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)

    peers = [Node(directory, i, i, seed_addresses=first_node.peer_address).start() for i in (2, 3)]
    first_node.settings["initial_nodes"] = format_initial_nodes([first_node])
    first_node.settings["seed_addresses"] = peers[0].peer_address
    first_node.start()
    wait_until_healthy([first_node, *peers])
    wait_until(lambda: not get_status(peers)["moves"], "the end of all moves")
    first_node.stop()
    run_cli(peers, "produce", "orders", input_text="grown\n")

    subprocess.run(["umount", first_node.data_dir], check=True)
    subprocess.run(["mount", "-o", "loop", snapshot, first_node.data_dir], check=True)
    first_node.settings = backup_settings
    for node in [] if IS_CONTROL else peers:
        node.process.send_signal(signal.SIGSTOP)
    first_node.start()
    acknowledged = produce_values([first_node], "orders", {0: [b"restored"]}, timeout_s=20)
    for node in peers:
        node.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    values = run_cli(peers, "consume", "orders", "--until-end").stdout.split()
    is_reused = (0, 1) in acknowledged
    return is_reused, f"node 1 acknowledged {acknowledged}; the cluster has {values}"


run_test(check_restored_node)
