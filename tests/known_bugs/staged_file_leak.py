#!/usr/bin/env python3
"""A node is killed while it writes an object to a file:// store. The partial file `KEY#1` is never
listed, so no sweep deletes it, and its records outlive their topic.

--control: the nodes are killed as often, but only while no upload is in progress.
"""

import contextlib
import os
import time
from pathlib import Path

from store_harness import IS_CONTROL, Cluster, log_message, run_scenario, wait_until

KILL_COUNT = 3


def list_files(store_directory):
    paths = (Path(root, name) for root, _, names in os.walk(store_directory) for name in names)
    files = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if not path.name.startswith("owner"):
                files[str(path.relative_to(store_directory))] = path.stat().st_size
    return files


def run_test(directory, cleanup):
    store_directory = directory / "objects"
    settings = {
        "object_store_url": f"file://{store_directory}",
        "initial_shard_count": 3,
        "segment_size_kb": 4096,
        "object_deletion_delay_ms": 0,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", 1, local_retention_ms=0)

    def kill_nodes_during_upload(known_files):
        def has_new_staged_file():
            files = list_files(store_directory)
            return any("#" in name and files[name] for name in files.keys() - known_files.keys())

        wait_until(has_new_staged_file, "an upload", 30, 0.0005)
        cluster.stop_nodes()

    for _ in range(KILL_COUNT):
        known_files = list_files(store_directory)
        producer = cluster.create_producer()
        for _ in range(200):
            producer.produce("events", os.urandom(100_000), partition=0)
        if IS_CONTROL:
            producer.flush(30)
            time.sleep(5)
            cluster.stop_nodes()
        else:
            kill_nodes_during_upload(known_files)
        producer.purge()
        cluster.start_nodes(is_new=False)
        cluster.wait_until_healthy()
        time.sleep(4)
    cluster.run_command("topic", "drop", "events")
    # A sweep runs every 5 s with this grace period.
    time.sleep(40)
    files = list_files(store_directory)
    for name, length in files.items():
        log_message("left in the store:", name, length, "bytes")
    log_message("problems:", cluster.get_status()["problems"])
    summary = (
        f"{len(files)} files with {sum(files.values())} bytes remain in the store 40 s (8 sweeps) "
        f"after the drop of the only topic"
    )
    return bool(files), summary


run_scenario(run_test)
