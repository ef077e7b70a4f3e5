#!/usr/bin/env python3
"""After a whole cluster is restored in place, a node serves records of the abandoned history.

The backup is copied over the data directories, as `cp -a`, `tar x` and `rsync --inplace` do, so
segments that were written after the backup stay. A segment is identified only by its shard and
Raft index. A replica that later installs a snapshot keeps such a file when the new history has
used the same index. With `--control`, the directories are erased before the copy. With
`--replace-disks`, the other two nodes then get empty disks, one at a time, and the records are
read without the first node.
"""

import shutil
import signal
import subprocess
import sys
import time

from core_harness import (
    IS_CONTROL,
    compare_records,
    create_cluster,
    log,
    produce_one_by_one,
    run_main,
    wait_until,
)

RECORD_COUNT = 4000


def stop_nodes(cluster):
    for node in cluster.nodes.values():
        node.stop(signal.SIGTERM)


def start_nodes(cluster):
    for node in cluster.nodes.values():
        node.start()
    cluster.wait_until_healthy()


def replace_other_disks(cluster, kept_node):
    for node in cluster.nodes.values():
        if node is not kept_node:
            node.stop(signal.SIGTERM)
            shutil.rmtree(node.data_dir)
            node.start()
            wait_until(node.is_ready, f"node {node.node_id} to be ready")
            cluster.wait_until_healthy()


def main():
    with create_cluster({"initial_shard_count": 3, "segment_size_kb": 64}) as cluster:
        cluster.start()
        cluster.create_topic("events", 1)
        expected = produce_one_by_one(cluster, "before-backup", 200)
        time.sleep(4)
        leader = cluster.nodes[cluster.get_leaders("events")[0]]
        stop_nodes(cluster)
        for node in cluster.nodes.values():
            subprocess.run(["cp", "-a", node.data_dir, f"{node.data_dir}.backup"], check=True)
        start_nodes(cluster)
        produce_one_by_one(cluster, "abandoned", RECORD_COUNT)
        stop_nodes(cluster)
        for node in cluster.nodes.values():
            if IS_CONTROL:
                shutil.rmtree(node.data_dir)
            subprocess.run(["cp", "-aT", f"{node.data_dir}.backup", node.data_dir], check=True)
        start_nodes(cluster)
        log(f"restored; stopping node {leader.node_id} while {RECORD_COUNT} records are appended")
        leader.stop(signal.SIGTERM)
        expected |= produce_one_by_one(cluster, "after-restore", RECORD_COUNT)
        leader.start()
        cluster.wait_until_healthy()

        def is_leader():
            return cluster.get_leaders("events")[0] == leader.node_id

        wait_until(is_leader, "the preferred leader's return")
        if "--replace-disks" in sys.argv:
            replace_other_disks(cluster, leader)
            leader.stop(signal.SIGTERM)
        return compare_records(cluster, expected)


run_main(main)
