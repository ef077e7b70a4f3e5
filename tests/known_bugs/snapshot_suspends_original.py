#!/usr/bin/env python3
"""A restore drill on a volume snapshot starts before its original, in another network, and nobody
runs `cluster claim-objects`. The drill takes the prefix, and the original uploads nothing.

--control: the drill starts after the original has uploaded.
"""

import os
import signal
import subprocess
import time

from known_support import (
    Cluster,
    create_random_value,
    create_volume_image,
    mount_image,
    run_scenario,
    wait_until,
)

OBSERVATION_S = 20


def create_drill(cluster, snapshot):
    drill = Cluster(cluster.directory / "drill", storage_count=1, settings=cluster.settings)
    drill.directory.mkdir()
    drill.data_root = drill.directory / "volume"
    mount_image(cluster, snapshot, drill.data_root)
    cluster.cleanup.callback(drill.close)
    holder = drill.namespace_holders[0] = subprocess.Popen(["unshare", "-n", "sleep", "600"])
    own_namespace = os.readlink("/proc/self/ns/net")
    wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace, 5, "namespace")
    drill.command_prefix = ["nsenter", "-t", str(holder.pid), "-n"]
    subprocess.run([*drill.command_prefix, "ip", "link", "set", "lo", "up"], check=True)
    return drill


def check_upload(cluster):
    """Appends two segments, and returns whether the node uploads an object."""
    objects = cluster.directory / "objects"

    def list_objects():
        return {path for path in objects.rglob("*") if path.is_file() and path.name != "owner"}

    earlier_objects = list_objects()
    for _ in range(4):
        cluster.append_records("orders", 0, [create_random_value(100_000)])
    try:
        return bool(wait_until(lambda: list_objects() - earlier_objects, OBSERVATION_S, "upload"))
    except TimeoutError:
        return False


def run_test(cluster, is_control):
    image, snapshot = cluster.directory / "volume.img", cluster.directory / "snapshot.img"
    create_volume_image(image)
    cluster.data_root = cluster.directory / "volume"
    mount_image(cluster, image, cluster.data_root)
    cluster.start().create_topic("orders", 1, "local.retention.ms=0")
    assert check_upload(cluster), "no upload before the snapshot"
    cluster.stop_node(1, signal.SIGTERM)
    subprocess.run(["umount", cluster.data_root], check=True)
    subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)
    mount_image(cluster, image, cluster.data_root)

    drill = create_drill(cluster, snapshot)
    for target in (cluster, drill) if is_control else (drill, cluster):
        target.start_node(1)
        time.sleep(8)
    cluster.wait_until_ready()
    has_uploaded, problems = check_upload(cluster), cluster.get_status()["problems"]
    is_suspended = "claim-objects" in str(problems)
    assert has_uploaded != is_suspended, f"has_uploaded={has_uploaded}, problems={problems}"
    return is_suspended, f"the original has uploaded: {has_uploaded}; its problems: {problems}"


SETTINGS = ["initial_shard_count=1", "segment_size_kb=128"]
run_scenario(
    run_test, is_started=False, use_mounts=True, storage_count=1, store="file", settings=SETTINGS
)
