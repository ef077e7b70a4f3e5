#!/usr/bin/env python3
"""A one-node cluster grows to three nodes. Node 1 is rolled back to a block snapshot from before,
while the others are paused. It acknowledges a record at an offset that they have used.

--control: the other nodes are not paused.
"""

import subprocess
import time

from support.clients import Record, attempt_appends
from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.volumes import copy_image, create_volume_image, mount_image, unmount_volume
from support.waiting import wait_until


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    first_node, peer_ids = cluster.nodes[1], [2, 3]
    image, snapshot = cluster.directory / "volume.img", cluster.directory / "snapshot.img"
    create_volume_image(image)
    mount_image(image, first_node.data_dir)
    cluster.initialize()
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 1)
    cluster.run_text_command("produce", "orders", input_text="early\n")
    cluster.stop_nodes([1])
    subprocess.run(["sync", "--file-system", first_node.data_dir], check=True)
    copy_image(image, snapshot)

    peers = [cluster.create_node(i, seed_addresses=first_node.peer_address) for i in peer_ids]
    cluster.set_initial_nodes({1: first_node.peer_address})
    first_node.update_settings(seed_addresses=peers[0].peer_address)
    cluster.start_nodes([*peer_ids, 1])
    cluster.wait_until_healthy()
    wait_until(lambda: not cluster.get_status(peer_ids)["moves"], "the end of all moves")
    cluster.stop_nodes([1])
    cluster.run_text_command("produce", "orders", node_ids=peer_ids, input_text="grown\n")

    unmount_volume(first_node.data_dir)
    mount_image(snapshot, first_node.data_dir)
    first_node.update_settings(initial_nodes=None, seed_addresses=None)
    for node in [] if is_control else peers:
        node.pause()
    cluster.start_nodes([1])
    acknowledged = attempt_appends(first_node.kafka_address, "orders", {0: [b"restored"]}, 20)
    for node in peers:
        node.resume()
    time.sleep(5)
    output = cluster.run_text_command("consume", "orders", "--until-end", node_ids=peer_ids)
    is_reused = Record(0, 1, b"restored") in acknowledged
    return is_reused, f"node 1 acknowledged {acknowledged}; the cluster has {output.split()}"


run_scenario(run_test, node_count=1, is_started=False, initial_shard_count=1)
