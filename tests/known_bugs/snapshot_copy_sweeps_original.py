#!/usr/bin/env python3
"""A restore drill on a volume snapshot starts a few seconds before its original, in a separate
network, and nobody runs `claim-objects`. The copy claims the prefix first, suspends the
original, and deletes the objects that the original has uploaded and evicted meanwhile.
`object_deletion_delay_ms=10000` scales the claim interval from 10 minutes to 10 s.

Needs root, for two loop devices in a private mount namespace.

--control: the copy starts after the original has renewed its claim.
"""

import os
import signal
import subprocess
import time

from known_support import Cluster, create_random_value, log_message, run_scenario, wait_until

RECORD_COUNT = 200


def mount_image(cluster, image, mount_point):
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    cluster.cleanup.callback(subprocess.run, ["umount", mount_point], stderr=subprocess.DEVNULL)


def run_test(cluster, is_control):
    image, snapshot, objects = (
        cluster.directory / name for name in ("volume.img", "snapshot.img", "objects")
    )
    with open(image, "wb") as file:
        file.truncate(4 << 30)
    subprocess.run(
        ["mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", image], check=True
    )
    cluster.data_root = cluster.directory / "volume"
    mount_image(cluster, image, cluster.data_root)
    cluster.start().wait_until_healthy()
    cluster.create_topic("orders", 1, "local.retention.ms=0")
    cluster.create_topic("filler", 1, "local.retention.ms=-1")
    for node_id in cluster.node_ids:
        cluster.stop_node(node_id, signal.SIGTERM)
    subprocess.run(["umount", cluster.data_root], check=True)
    subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)
    mount_image(cluster, image, cluster.data_root)

    copy = Cluster(cluster.directory / "copy", settings=cluster.settings)
    copy.directory.mkdir()
    copy.data_root = copy.directory / "volume"
    mount_image(cluster, snapshot, copy.data_root)
    holder = copy.namespace_holders[0] = subprocess.Popen(
        ["unshare", "-n", "sh", "-c", "ip link set lo up; exec sleep 600"]
    )
    cluster.cleanup.callback(copy.close)
    wait_until(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
        5,
        "namespace exists",
    )
    time.sleep(0.5)
    copy.command_prefix = ["nsenter", "-t", str(holder.pid), "-n"]

    def start_nodes(target):
        for node_id in target.node_ids:
            target.start_node(node_id)

    if not is_control:
        start_nodes(copy)
        time.sleep(2)
    start_nodes(cluster)
    cluster.wait_until_ready()
    for _ in range(RECORD_COUNT // 20):
        cluster.append_records("orders", 0, [os.urandom(2500).hex() for _ in range(20)])
    cluster.append_records("filler", 0, [create_random_value(300_000)])

    def list_objects():
        return {path for path in objects.rglob("*") if path.is_file() and path.name != "owner"}

    wait_until(list_objects, 20, "the original has uploaded an object")
    time.sleep(3)
    uploaded = list_objects()
    log_message(f"the original has uploaded {len(uploaded)} objects")
    if is_control:
        time.sleep(15)
        start_nodes(copy)
    time.sleep(50)
    log_message("problems of the original:", cluster.get_status()["problems"])
    log_message("problems of the copy:", copy.get_status()["problems"])
    deleted_count = len(uploaded - list_objects())
    try:
        readable_count = len(cluster.read_records("orders", timeout_s=15))
    except TimeoutError as error:
        log_message(error)
        readable_count = 0
    return readable_count < RECORD_COUNT or deleted_count, (
        f"{deleted_count} of the original's {len(uploaded)} objects were deleted; a consumer "
        f"reads {readable_count} of {RECORD_COUNT} acknowledged records"
    )


run_scenario(
    run_test,
    is_started=False,
    use_mounts=True,
    store="file",
    settings=["initial_shard_count=1", "segment_size_kb=128", "object_deletion_delay_ms=10000"],
)
