#!/usr/bin/env python3
"""A restore drill on a volume snapshot starts before its original, in another network, and nobody
runs `cluster claim-objects`. The drill takes the prefix, and the original uploads nothing.

--control: the drill starts after the original has uploaded.
"""

import time
from pathlib import Path

from support.cluster import Cluster
from support.http import create_random_value
from support.node import ADDRESS_SETTINGS
from support.scenario import Verdict, run_scenario
from support.volumes import copy_image, create_volume_image, mount_image, unmount_volume
from support.waiting import wait_until

OBSERVATION_S = 20


def create_drill(cluster: Cluster, snapshot: Path) -> Cluster:
    """The drill's node has the original's addresses, in another network namespace."""
    drill = Cluster(cluster.directory / "drill", cluster.settings)
    mount_image(snapshot, drill.directory / "volume")
    addresses = {key: getattr(cluster.get_node(), key) for key in ADDRESS_SETTINGS}
    node = drill.create_node(1, data_dir=drill.directory / "volume/data", **addresses)
    node.command_prefix = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    return drill


def check_upload(cluster: Cluster) -> bool:
    """Appends two segments, and returns whether the node uploads an object."""
    objects = cluster.directory / "objects"

    def list_objects() -> set[Path]:
        return {path for path in objects.rglob("*") if path.is_file() and path.name != "owner"}

    earlier_objects = list_objects()
    for _ in range(4):
        cluster.open_failover_http().append_values("orders", [create_random_value(100_000)])
    try:
        return bool(wait_until(lambda: list_objects() - earlier_objects, "upload", OBSERVATION_S))
    except TimeoutError:
        return False


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    image, snapshot = cluster.directory / "volume.img", cluster.directory / "snapshot.img"
    create_volume_image(image)
    volume = cluster.directory / "volume"
    cluster.get_node().update_settings(data_dir=volume / "data")
    mount_image(image, volume)
    objects = cluster.directory / "objects"
    objects.mkdir()
    cluster.update_settings(object_store_url=objects.as_uri())
    cluster.initialize()
    cluster.create_topic("orders", 1, "local.retention.ms=0")
    assert check_upload(cluster), "no upload before the snapshot"
    cluster.stop_nodes([1])
    unmount_volume(volume)
    copy_image(image, snapshot)
    mount_image(image, volume)

    drill = create_drill(cluster, snapshot)
    for target in (cluster, drill) if is_control else (drill, cluster):
        target.start_nodes([1])
        time.sleep(8)
    cluster.wait_until_ready(cluster.nodes)
    has_uploaded, problems = check_upload(cluster), cluster.get_status()["problems"]
    is_suspended = "claim-objects" in str(problems)
    assert has_uploaded != is_suspended, f"has_uploaded={has_uploaded}, problems={problems}"
    return is_suspended, f"the original has uploaded: {has_uploaded}; its problems: {problems}"


run_scenario(run_test, is_started=False, node_count=1, initial_shard_count=1, segment_size_kb=128)
