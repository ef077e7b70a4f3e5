#!/usr/bin/env python3
"""Node 1 is down while nodes 2 and 3 acknowledge 20 records. Node 2's volume is rolled back to a
block snapshot, and it starts with node 1 while node 3 is down. They continue without the records.

--control: node 2's volume is not rolled back.
"""

import subprocess
import time

from known_support import create_volume_image, mount_image, run_scenario

EXPECTED_VALUES = [f"acknowledged-{index}" for index in range(20)]


def start_cluster(cluster):
    cluster.start().create_topic("orders", 1)
    cluster.append_records("orders", 0, ["early"])
    cluster.wait_until_healthy()


def append_and_crash(cluster):
    for value in EXPECTED_VALUES:
        cluster.append_records("orders", 0, [value], node_ids=[2, 3])
    for node_id in 2, 3:
        cluster.stop_node(node_id)


def roll_back_volume(cluster, is_control):
    image, snapshot = cluster.directory / "volume.img", cluster.directory / "snapshot.img"
    mount_point = cluster.get_data_directory(2)
    create_volume_image(image)
    mount_image(cluster, image, mount_point)
    start_cluster(cluster)
    cluster.stop_node(1)
    time.sleep(3)
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
    append_and_crash(cluster)
    subprocess.run(["umount", mount_point], check=True)
    mount_image(cluster, image if is_control else snapshot, mount_point)
    for node_id in 1, 2:
        cluster.start_node(node_id)


def run_test(cluster, is_control):
    roll_back_volume(cluster, is_control)
    offset = cluster.append_records("orders", 0, ["later"])
    lost_count = len(set(EXPECTED_VALUES) - set(cluster.read_values("orders")))
    return lost_count, f"{lost_count} of 20 records are lost; the next one has the offset {offset}"


run_scenario(run_test, is_started=False, use_mounts=True, settings=["initial_shard_count=1"])
