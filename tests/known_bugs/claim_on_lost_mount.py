#!/usr/bin/env python3
"""The controller's leader has lost the mount of a file:// store. The status says that `owner`
may have been deleted, and the operator runs the documented remedy, `cluster claim-objects`. That
writes a valid `owner` into the empty directory below the mount point. The node then takes intact
objects for lost, replaces them with files that only it can see, and the cluster deletes the
intact objects.

Each node reaches the shared directory through its own symbolic link, which stands for its mount.

--control: the same lost mount, without `claim-objects`.
"""

import os
import signal
import time

from store_harness import (
    IS_CONTROL,
    Cluster,
    log_message,
    produce_records,
    read_records,
    run_scenario,
    wait_until,
)

PARTITIONS = range(6)


def set_mount(link, target):
    temporary_link = link.with_suffix(".new")
    temporary_link.symlink_to(target)
    os.replace(temporary_link, link)


def run_test(directory, cleanup):
    shared_directory, empty_directory = directory / "shared", directory / "below-mount-point"
    shared_directory.mkdir()
    empty_directory.mkdir()
    settings = {"initial_shard_count": 3, "segment_size_kb": 256, "object_deletion_delay_ms": 10000}
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    for node_id, node in cluster.nodes.items():
        set_mount(directory / f"mount-{node_id}", shared_directory)
        node.settings["object_store_url"] = f"file://{directory}/mount-{node_id}/production"
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", len(PARTITIONS), local_retention_ms=35000)
    expected = {}
    produce_records(
        cluster.create_producer(**{"batch.size": 50000}), "events", PARTITIONS, 2000, expected
    )
    nodes = cluster.nodes.values()
    wait_until(lambda: all(n.get_metric("object_local_copy_bytes") > 9e6 for n in nodes), "uploads")

    status = cluster.get_status()
    node_id = status.get("controller_leader") or status["controller"]["leader"]
    set_mount(directory / f"mount-{node_id}", empty_directory)
    log_message(f"node {node_id}, the controller's leader, has lost its mount")
    others = [node for node in nodes if node.node_id != node_id]
    wait_until(lambda: not any(n.get_metric("object_local_copy_bytes") for n in others), "eviction")
    problems = wait_until(lambda: cluster.get_status()["problems"], "a problem in the status")
    log_message("problems:", problems)
    if not IS_CONTROL:
        log_message("claim-objects:", cluster.run_command("cluster", "claim-objects"))
    time.sleep(10)
    log_message("problems:", cluster.get_status()["problems"])
    time.sleep(15)

    set_mount(directory / f"mount-{node_id}", shared_directory)
    log_message("the mount is back; restarting the nodes to empty their caches")
    time.sleep(5)
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes(is_new=False)
    counts = read_records(cluster, "events", expected)
    log_message("problems:", cluster.get_status()["problems"])
    for name, path in (("shared", shared_directory), ("below the mount point", empty_directory)):
        sizes = [file.stat().st_size for file in path.rglob("*") if file.is_file()]
        log_message(f"{name}: {len(sizes)} files, {sum(sizes)} bytes")
    total = sum(map(len, expected.values()))
    summary = f"{sum(counts.values())} of {total} acknowledged records are readable: {counts}"
    return sum(counts.values()) < total, summary


run_scenario(run_test)
