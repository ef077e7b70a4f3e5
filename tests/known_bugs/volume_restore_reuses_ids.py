#!/usr/bin/env python3
"""A one-node cluster is restored from a volume snapshot. Its next topic gets the ID of one that the
restore has removed, so a running consumer of that one would read the new topic.

--control: the volume is not rolled back.
"""

import signal
import subprocess

from known_support import create_volume_image, mount_image, run_scenario


def create_topic(cluster, name):
    cluster.create_topic(name, 1)
    return cluster.call_http("GET", f"/v1/topics/{name}")[1]["topic_id"]


def run_test(cluster, is_control):
    image, snapshot = cluster.directory / "volume.img", cluster.directory / "snapshot.img"
    create_volume_image(image)
    cluster.data_root = cluster.directory / "volume"
    mount_image(cluster, image, cluster.data_root)

    def stop_and_unmount():
        cluster.stop_node(1, signal.SIGTERM)
        subprocess.run(["umount", cluster.data_root], check=True)

    def mount_and_start(path):
        mount_image(cluster, path, cluster.data_root)
        cluster.start_node(1)
        cluster.wait_until_ready()

    cluster.start()
    stop_and_unmount()
    subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)
    mount_and_start(image)
    old_id = create_topic(cluster, "orders")
    stop_and_unmount()
    mount_and_start(image if is_control else snapshot)
    new_id = create_topic(cluster, "salaries")
    return old_id == new_id, f"orders had the ID {old_id}, and salaries has {new_id}"


SETTINGS = ["initial_shard_count=1"]
run_scenario(run_test, is_started=False, use_mounts=True, storage_count=1, settings=SETTINGS)
