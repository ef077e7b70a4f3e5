#!/usr/bin/env python3
"""The store returns from an outage without objects whose records all three replicas still have
on their disks. The replicas start to upload them again, but the leader folds their chunks into
manifests first. A folded chunk is never uploaded again, and the next restart deletes its local
copies although no replica has found its object.

--control: `object_manifest_chunks` keeps its default, so this short history is not folded.
"""

import signal
import time

from store_harness import (
    BUCKET,
    IS_CONTROL,
    MINIO_PORT,
    Cluster,
    HarnessError,
    HttpProxy,
    Minio,
    log_message,
    produce_records,
    read_records,
    run_scenario,
    wait_until,
)

LOCAL_RETENTION_S = 20


def run_test(directory, cleanup):
    minio = Minio(directory)
    cleanup.callback(minio.stop_server)
    minio.create_bucket()
    proxy = HttpProxy(MINIO_PORT + 1)
    settings = {
        "object_store_url": f"s3://{BUCKET}/production",
        "initial_shard_count": 1,
        "segment_size_kb": 256,
        "memory_limit_mb": 64,
        "object_manifest_chunks": 128 if IS_CONTROL else 8,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    nodes = cluster.nodes.values()
    for node in nodes:
        node.endpoint_port = MINIO_PORT + 1
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", 1, local_retention_ms=LOCAL_RETENTION_S * 1000)
    producer, expected, start_time = cluster.create_producer(), {}, time.monotonic()
    for _ in range(120):
        produce_records(producer, "events", [0], 30, expected, value_length=10_000)
    wait_until(
        lambda: all(n.get_metric("object_local_copy_bytes") > 33e6 for n in nodes), "uploads"
    )
    if time.monotonic() - start_time > LOCAL_RETENTION_S - 1:
        raise HarnessError("the uploads took longer than local.retention.ms")

    def get_copy_sizes_mb():
        return [round(node.get_metric("object_local_copy_bytes") / 1e6) for node in nodes]

    proxy.is_down = True
    keys = [key for key in minio.list_objects() if not key.endswith("owner")]
    for key in keys:
        minio.client.delete_object(Bucket=BUCKET, Key=key)
    time.sleep(LOCAL_RETENTION_S + 12)
    log_message(
        f"the outage ends; {len(keys)} objects are lost; local copies: {get_copy_sizes_mb()} MB"
    )
    # 30 ms a request, and 5 MB/s for each upload.
    proxy.delay_s, proxy.delay_s_per_byte, proxy.is_down = 0.03, 0.2e-6, False
    time.sleep(30)
    stored_mb = sum(minio.list_objects().values()) / 1e6
    log_message(
        f"30 s later: {stored_mb:.0f} MB in the store; local copies: {get_copy_sizes_mb()} MB"
    )
    # Production goes on, so each replica writes a checkpoint.
    for _ in range(10):
        produce_records(producer, "events", [0], 30, expected, value_length=10_000)
    count_before = read_records(cluster, "events", expected, 10)[0]

    for node in nodes:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        wait_until(node.is_ready, "a restarted node")
    time.sleep(5)
    paths = [path for node in nodes for path in node.data_directory.rglob("*.segment")]
    log_message(f"after a rolling restart: {len(paths)} segment files on all nodes")
    count, total = read_records(cluster, "events", expected, 10)[0], len(expected[0])
    path = f"/v1/topics/events/partitions/0/records?offset={count}&limit=1&max_value_bytes=4"
    log_message(str(cluster.nodes[1].send_request("GET", path))[:160])
    summary = (
        f"a consumer from offset 0 reads {count_before} of {total} acknowledged records before the "
        f"rolling restart, and {count} after it"
    )
    return count < total, summary


run_scenario(run_test)
