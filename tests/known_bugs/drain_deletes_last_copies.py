#!/usr/bin/env python3
"""The store has lost objects whose records all three replicas still have on their disks. The
operator replaces the nodes by the documented procedure: add nodes, then `cluster drain`. The
drain deletes the local copies without a check of their objects, so the records are lost.

--control: no drain. The replicas upload the objects again after `local.retention.ms`.
--intact-store: a second control; the drain runs, and the store loses nothing.
--report-first: the drain starts only after the status has reported the missing objects.
"""

import sys
import time

from store_harness import (
    BUCKET,
    IS_CONTROL,
    Cluster,
    HarnessError,
    Minio,
    log_message,
    produce_records,
    read_records,
    run_scenario,
    wait_until,
)

LOCAL_RETENTION_S = 60


def run_test(directory, cleanup):
    minio = Minio(directory)
    cleanup.callback(minio.stop_server)
    minio.create_bucket()
    settings = {
        "object_store_url": f"s3://{BUCKET}/production",
        "initial_shard_count": 1,
        "segment_size_kb": 256,
        "memory_limit_mb": 128,
    }
    if "--report-first" in sys.argv:
        settings["object_deletion_delay_ms"] = 20_000
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    old_nodes = list(cluster.nodes.values())
    cluster.create_topic("events", 1, local_retention_ms=LOCAL_RETENTION_S * 1000)
    producer, expected, start_time = cluster.create_producer(), {}, time.monotonic()
    for _ in range(120):
        produce_records(producer, "events", [0], 30, expected, value_length=10_000)
    wait_until(
        lambda: all(n.get_metric("object_local_copy_bytes") > 20e6 for n in old_nodes), "uploads"
    )

    def get_copy_sizes_mb():
        return [
            round(node.get_metric("object_local_copy_bytes") / 1e6)
            for node in cluster.nodes.values()
        ]

    if "--intact-store" not in sys.argv:
        keys = [key for key in minio.list_objects() if not key.endswith("owner")]
        for key in keys:
            minio.client.delete_object(Bucket=BUCKET, Key=key)
        log_message(
            f"the store has lost {len(keys)} objects; local copies: {get_copy_sizes_mb()} MB"
        )
    if "--report-first" in sys.argv:
        log_message(
            "problems:", wait_until(lambda: cluster.get_status()["problems"], "the report", 40, 1)
        )
    count_before, total = read_records(cluster, "events", expected, 10)[0], len(expected[0])

    if not IS_CONTROL:
        for node_id in (4, 5, 6):
            cluster.add_node(node_id).start_process()
        wait_until(lambda: all(node.is_ready() for node in cluster.nodes.values()), "the new nodes")
        cluster.run_command("cluster", "drain", 1, 2, 3)
        elapsed_s = time.monotonic() - start_time
        log_message(
            f"`cluster drain 1 2 3` has exited with 0, {elapsed_s:.0f} s after the first append"
        )
        if elapsed_s > LOCAL_RETENTION_S - 1:
            raise HarnessError("the drain ended after local.retention.ms")
    time.sleep(max(0, start_time + LOCAL_RETENTION_S + 20 - time.monotonic()))
    stored_mb = sum(minio.list_objects().values()) / 1e6
    log_message(
        f"after local.retention.ms: {stored_mb:.0f} MB in the store; local copies: "
        f"{get_copy_sizes_mb()} MB"
    )
    log_message(
        "segment files by node:",
        [len(list(n.data_directory.rglob("*.segment"))) for n in cluster.nodes.values()],
    )
    log_message("problems:", cluster.get_status()["problems"])
    count = read_records(cluster, "events", expected, 10)[0]
    path = f"/v1/topics/events/partitions/0/records?offset={count}&limit=1&max_value_bytes=4"
    log_message(str(cluster.nodes[1].send_request("GET", path))[:200])
    return (
        count < total,
        f"a consumer from offset 0 reads {count_before} of {total} acknowledged records "
        f"before, and {count} at the end",
    )


run_scenario(run_test)
