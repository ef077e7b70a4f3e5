#!/usr/bin/env python3
"""After the documented move to another bucket, one node starts with the old URL. The old bucket
still has a valid `owner`, so that node uses it, `server --check` passes and the status is
healthy. Each side takes the other's objects for lost, and records end up only in the old bucket.

--control: all nodes get the new URL.
"""

import signal
import time

from store_harness import (
    BUCKET,
    IS_CONTROL,
    Cluster,
    Minio,
    log_message,
    produce_records,
    read_records,
    run_scenario,
)

PARTITIONS = range(6)
NEW_BUCKET = "history-new"


def run_test(directory, cleanup):
    minio = Minio(directory)
    cleanup.callback(minio.stop_server)
    minio.create_bucket()
    minio.create_bucket(NEW_BUCKET)
    settings = {
        "object_store_url": f"s3://{BUCKET}/p",
        "initial_shard_count": 3,
        "segment_size_kb": 256,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", len(PARTITIONS), local_retention_ms=2000)
    expected = {}
    produce_records(cluster.create_producer(), "events", PARTITIONS, 500, expected)
    time.sleep(6)
    cluster.stop_nodes(signal.SIGTERM)
    for key in minio.list_objects():
        minio.client.copy_object(Bucket=NEW_BUCKET, Key=key, CopySource=f"{BUCKET}/{key}")
    settings["object_store_url"] = f"s3://{NEW_BUCKET}/p"
    if not IS_CONTROL:
        cluster.nodes[3].settings["object_store_url"] = f"s3://{BUCKET}/p"
    cluster.start_nodes(is_new=False)
    time.sleep(5)
    producer = cluster.create_producer()
    for _ in range(15):
        produce_records(producer, "events", PARTITIONS, 200, expected)
        time.sleep(1)
    time.sleep(15)
    log_message("problems with the stale URL:", cluster.get_status()["problems"])

    cluster.stop_nodes(signal.SIGTERM)
    cluster.nodes[3].settings.clear()
    cluster.start_nodes(is_new=False)
    counts = read_records(cluster, "events", expected)
    log_message("problems with the new URL on all nodes:", cluster.get_status()["problems"])
    total = sum(map(len, expected.values()))
    summary = f"{sum(counts.values())} of {total} acknowledged records are readable: {counts}"
    return sum(counts.values()) < total, summary


run_scenario(run_test)
