#!/usr/bin/env python3
"""A one-node cluster is restored from a volume snapshot. Its next topic gets the ID of one that the
restore has removed, so a running consumer of that one would read the new topic.

--control: the volume is not rolled back.
"""

from pathlib import Path

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.volumes import copy_image, create_volume_image, mount_image, unmount_volume


def create_topic(cluster: Cluster, name: str) -> int:
    cluster.create_topic(name, 1)
    return cluster.open_failover_http().fetch_json("GET", f"/v1/topics/{name}")["topic_id"]


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    image, snapshot = cluster.directory / "volume.img", cluster.directory / "snapshot.img"
    create_volume_image(image)
    volume = cluster.directory / "volume"
    cluster.get_node().update_settings(data_dir=volume / "data")
    mount_image(image, volume)

    def stop_and_unmount() -> None:
        cluster.stop_nodes([1])
        unmount_volume(volume)

    def mount_and_start(path: Path) -> None:
        mount_image(path, volume)
        cluster.restart_nodes([1])

    cluster.initialize()
    stop_and_unmount()
    copy_image(image, snapshot)
    mount_and_start(image)
    old_id = create_topic(cluster, "orders")
    stop_and_unmount()
    mount_and_start(image if is_control else snapshot)
    new_id = create_topic(cluster, "salaries")
    return old_id == new_id, f"orders had the ID {old_id}, and salaries has {new_id}"


run_scenario(run_test, is_started=False, node_count=1, initial_shard_count=1)
