#!/usr/bin/env python3
"""A topic keeps all its records on the disks (`local.retention.ms=-1`). The disk of its
preferred leader is replaced, and the node leads again. While the store is down, the records are
unreadable, although both other replicas have them.

--control: the node restarts with its disk.
"""

import os
import signal

from known_support import create_random_value, log_message, run_scenario, wait_until

RECORD_COUNT = 400


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 1, "local.retention.ms=-1")
    leader = cluster.get_metadata("orders")["leaders"][0]
    for _ in range(RECORD_COUNT // 20):
        cluster.append_records("orders", 0, [os.urandom(25_000).hex() for _ in range(20)])
    wait_until(
        lambda: cluster.get_status()["object_store"]["stored_bytes"] > 18_000_000,
        60,
        "the history is uploaded",
    )
    cluster.create_topic("filler", 1, "local.retention.ms=-1")
    cluster.stop_node(leader)
    for _ in range(20):  # The checkpoint passes the uploads.
        cluster.append_records(
            "filler",
            0,
            [create_random_value(1_000_000)],
            node_ids=sorted(set(cluster.node_ids) - {leader}),
        )
    if not is_control:
        cluster.erase_node(leader)
    cluster.start_node(leader)
    cluster.wait_until_healthy()
    wait_until(
        lambda: cluster.get_metadata("orders")["leaders"][0] == leader,
        60,
        f"node {leader} leads again",
    )
    cluster.minio.kill()

    def count_records():
        try:
            return len(cluster.read_records("orders", timeout_s=25))
        except TimeoutError as error:
            log_message(error)
            return 0

    count = count_records()
    cluster.stop_node(leader, signal.SIGTERM)
    return (
        count < RECORD_COUNT,
        f"with the store down, {count} of {RECORD_COUNT} records are read; after node "
        f"{leader} is stopped, {count_records()}",
    )


run_scenario(run_test, store="minio", settings=["initial_shard_count=1", "segment_size_kb=1024"])
