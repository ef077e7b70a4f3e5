#!/usr/bin/env python3
"""A restore drill from a volume snapshot takes the object prefix, and deletes the original's
history.

Only the lowest live node renews the claim in the object `owner`. Node 1's mount of the store is
read-only, and the other replicas upload in its place, so the cluster reports "healthy". The
drill starts four claim intervals after the backup, on a separate network, and nobody runs
`claim-objects` on it.

--control: the read-only mount is that of node 3. Needs root, loop devices, `mkfs.ext4`,
`unshare` and `nsenter`. All mounts are in a private mount namespace.
"""

import os
import subprocess
import sys
import time

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])

from leads_support import (
    IS_CONTROL,
    ServerCluster,
    create_network_namespace,
    log_message,
    run_scenario,
    wait_until,
)

PARTITION_COUNT, RECORD_COUNT = 6, 12000
# The claim interval is an eighth of object_deletion_delay_ms, at least 10 s and at most 10 minutes.
DELETION_DELAY_MS, CLAIM_INTERVAL_S = 10000, 10


def mount_path(cleanup, source, target, option):
    target.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", option, source, target], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", "--quiet", target])


def list_objects(store):
    return {path for path in store.rglob("*") if path.is_file() and path.name != "owner"}


def run_test(directory, cleanup):
    store, image, snapshot = (
        directory / "store",
        directory / "original.img",
        directory / "snapshot.img",
    )
    store.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "2G"], check=True, capture_output=True)
    mount_path(cleanup, image, directory / "original", "loop")
    for node_id in (1, 2, 3):
        mount_path(cleanup, store, directory / f"mount-{node_id}", "bind")
    settings = {
        "initial_shard_count": 3,
        "segment_size_kb": 256,
        "disk_limit_mb": 500,
        "object_deletion_delay_ms": DELETION_DELAY_MS,
    }
    original = ServerCluster(directory / "original", cleanup, settings)
    for node_id, node_settings in original.node_settings.items():
        node_settings["object_store_url"] = f"file://{directory}/mount-{node_id}/production"
    original.start_nodes(is_new=True)
    original.wait_until_healthy()
    original.run_command(
        "topic",
        "create",
        "events",
        "--partitions",
        PARTITION_COUNT,
        "--config",
        "local.retention.ms=1000",
    )

    original.stop_nodes()
    subprocess.run(["umount", directory / "original"], check=True)
    subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)
    subprocess.run(["mount", "-o", "loop", image, directory / "original"], check=True)
    original.start_nodes()
    original.wait_until_healthy()
    backup_time, faulty_id = time.monotonic(), 3 if IS_CONTROL else 1
    subprocess.run(["mount", "-o", "remount,bind,ro", directory / f"mount-{faulty_id}"], check=True)
    log_message(f"the volume snapshot is taken; the mount of node {faulty_id} is now read-only")

    acknowledged = original.produce_records("events", PARTITION_COUNT, RECORD_COUNT)
    time.sleep(max(0, backup_time + 4 * CLAIM_INTERVAL_S + 2 - time.monotonic()))
    wait_until(
        lambda: (
            not any(
                original.get_metric(node_id, "object_local_copy_bytes") for node_id in (1, 2, 3)
            )
        ),
        "eviction",
    )
    objects = list_objects(store)
    log_message(
        f"before the drill: {len(objects)} objects, "
        f"{original.count_readable_records('events', acknowledged)} readable records"
    )
    log_message("problems of the original:", original.list_problems())

    mount_path(cleanup, snapshot, directory / "drill", "loop")
    drill_settings = settings | {"object_store_url": f"file://{store}/production"}
    drill = ServerCluster(
        directory / "drill", cleanup, drill_settings, create_network_namespace(cleanup)
    )
    log_message(f"starting the drill {time.monotonic() - backup_time:.0f} s after the backup")
    drill.start_nodes()
    time.sleep(40)
    log_message("problems of the drill:", drill.list_problems())
    log_message("problems of the original:", original.list_problems())
    drill.stop_nodes()

    log_message(
        "the drill has ended; repairing the mount, restarting the original and claiming the prefix"
    )
    subprocess.run(["mount", "-o", "remount,bind,rw", directory / f"mount-{faulty_id}"], check=True)
    original.stop_nodes()
    original.start_nodes()
    wait_until(
        lambda: isinstance(
            original.run_command("cluster", "claim-objects", is_checked=False), dict
        ),
        "claim-objects",
    )
    readable_count = original.count_readable_records("events", acknowledged)
    log_message("problems of the original:", original.list_problems())
    summary = (
        f"{len(objects - list_objects(store))} of {len(objects)} objects were deleted; "
        f"{readable_count} of {RECORD_COUNT} acknowledged records are readable"
    )
    return readable_count < RECORD_COUNT, summary


run_scenario(run_test)
