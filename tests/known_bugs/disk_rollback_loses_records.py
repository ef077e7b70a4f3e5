#!/usr/bin/env python3
"""Node 1 is down while nodes 2 and 3 acknowledge 20 records. Node 2's volume is rolled back to a
block snapshot, and it starts with node 1 while node 3 is down. They continue without the records.

--control: node 2's volume is not rolled back.
"""

import subprocess
import time

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.volumes import (
    copy_image,
    create_volume_image,
    mount_image,
    unmount_volume,
)

EXPECTED_VALUES = [f"acknowledged-{index}" for index in range(20)]


def start_cluster(cluster: Cluster) -> None:
    cluster.initialize()
    cluster.create_topic("orders", 1)
    cluster.open_failover_http().append_values("orders", ["early"])
    cluster.wait_until_healthy()


def append_and_crash(cluster: Cluster) -> None:
    for value in EXPECTED_VALUES:
        cluster.open_failover_http([2, 3]).append_values("orders", [value])
    cluster.kill_nodes([2, 3])


def roll_back_volume(cluster: Cluster, is_control: bool) -> None:
    image, snapshot = cluster.directory / "volume.img", cluster.directory / "snapshot.img"
    mount_point = cluster.nodes[2].data_dir
    create_volume_image(image)
    mount_image(image, mount_point)
    start_cluster(cluster)
    cluster.kill_nodes([1])
    time.sleep(3)
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        copy_image(image, snapshot)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
    append_and_crash(cluster)
    unmount_volume(mount_point)
    mount_image(image if is_control else snapshot, mount_point)
    cluster.start_nodes([1, 2])


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    roll_back_volume(cluster, is_control)
    offset = api.append_values("orders", ["later"])["base_offset"]
    lost_count = len(set(EXPECTED_VALUES) - set(api.read_values("orders")))
    return lost_count, f"{lost_count} of 20 records are lost; the next one has the offset {offset}"


run_scenario(run_test, is_started=False, initial_shard_count=1)
