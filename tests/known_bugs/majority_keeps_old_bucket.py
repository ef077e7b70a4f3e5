#!/usr/bin/env python3
"""After a move to another store, nodes 2 and 3 start with the old URL, while node 1, which has the
new one, is down. The cluster goes on uploading to the old store.

--control: nodes 2 and 3 get the new URL.
"""

import shutil
import signal

from known_support import create_random_value, run_scenario, wait_until


def list_objects(directory):
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name != "owner")
    return {path.relative_to(directory) for path in paths}


def append_segments(cluster):
    for _ in range(4):
        cluster.append_records("orders", 0, [create_random_value(100_000)])


def run_test(cluster, is_control):
    old_store, new_store = cluster.directory / "objects", cluster.directory / "new-objects"
    cluster.create_topic("orders", 6, "local.retention.ms=0")
    append_segments(cluster)
    wait_until(lambda: list_objects(old_store), 30, "an upload before the move")
    for node_id in cluster.node_ids:
        cluster.stop_node(node_id, signal.SIGTERM)
    shutil.copytree(old_store, new_store)
    copied_objects = list_objects(new_store)

    cluster.settings.append(f"object_store_url=file://{new_store if is_control else old_store}")
    for node_id in (2, 3):
        cluster.start_node(node_id)
    cluster.wait_until_ready(node_ids=(2, 3))

    def count_uploads():
        for partition in range(6):
            cluster.append_records("orders", partition, [create_random_value(20_000)])
        counts = [len(list_objects(store) - copied_objects) for store in (old_store, new_store)]
        return sum(counts) >= 3 and counts

    old_count, new_count = wait_until(count_uploads, 60, "three uploads after the move")
    return old_count, f"{old_count} new objects are in the old store, and {new_count} in the new"


run_scenario(run_test, store="file", settings=["segment_size_kb=128"])
