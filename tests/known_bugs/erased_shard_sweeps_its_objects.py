#!/usr/bin/env python3
"""All three replicas of a shard, in a cluster of seven nodes with an object store, restart on
empty disks. The shard's history is intact in the store. Without `cluster recover`, the shard
must not continue as an empty log, reuse offsets, or delete its objects.

--control: only one replica is erased.
--controller-shard: the erased nodes are also the voters of the controller.
"""

import os
import sys
import time

from known_support import log_message, run_scenario, wait_until

RECORD_COUNT = 200


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 7, "local.retention.ms=0")
    voters, replicas = (
        set(cluster.get_status()["controller_replicas"]),
        cluster.get_metadata("orders")["replicas"],
    )
    select = max if "--controller-shard" in sys.argv else min
    partition = select(replicas, key=lambda index: len(voters & set(replicas[index])))
    erased_ids = replicas[partition][:1] if is_control else replicas[partition]
    log_message(f"controller voters {voters}; partition {partition} on {replicas[partition]}")
    for _ in range(RECORD_COUNT // 20):
        cluster.append_records("orders", partition, [os.urandom(2500).hex() for _ in range(20)])

    def list_objects():
        return {
            p
            for p in (cluster.directory / "objects").rglob("*")
            if p.is_file() and p.name != "owner"
        }

    wait_until(list_objects, 30, "an object is uploaded")
    time.sleep(5)
    uploaded = list_objects()
    for node_id in erased_ids:
        cluster.stop_node(node_id)
    for node_id in erased_ids:
        cluster.erase_node(node_id)
        cluster.start_node(node_id)
    try:
        count = len(cluster.read_records("orders", partition, timeout_s=60))
        offset = cluster.append_records("orders", partition, ["new"])
    except TimeoutError as error:
        log_message(error)
        count = offset = None
    log_message(f"records read: {count}; offset of the next append: {offset}")
    deadline = time.monotonic() + 60
    while uploaded & list_objects() and time.monotonic() < deadline:
        time.sleep(1)
    deleted_count, status = len(uploaded - list_objects()), cluster.get_status()
    return deleted_count or count not in (None, RECORD_COUNT), (
        f"a read returned {count} of {RECORD_COUNT} records, the next append got offset "
        f"{offset}, {deleted_count} of {len(uploaded)} objects "
        f"were deleted; health {status['health']}, problems {status['problems']}"
    )


run_scenario(
    run_test,
    storage_count=7,
    store="file",
    settings=["initial_shard_count=7", "segment_size_kb=128", "object_deletion_delay_ms=10000"],
)
