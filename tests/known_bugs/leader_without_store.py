#!/usr/bin/env python3
"""The store fails for one node. The shards that this node leads upload nothing, although the two
other replicas reach the store, so all three disks fill and production's appends are refused.

--control: the store fails for a node that leads none of the written partitions.
"""

import time

from store_harness import (
    BUCKET,
    IS_CONTROL,
    MINIO_PORT,
    Cluster,
    HarnessError,
    Minio,
    TcpProxy,
    log_message,
    produce_records,
    run_scenario,
    wait_until,
)

DISK_LIMIT_MB = 200
TOTAL_MB = 400


def run_test(directory, cleanup):
    minio = Minio(directory)
    cleanup.callback(minio.stop_server)
    minio.create_bucket()
    settings = {
        "object_store_url": f"s3://{BUCKET}/production",
        "initial_shard_count": 3,
        "segment_size_kb": 1024,
        "disk_limit_mb": DISK_LIMIT_MB,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    proxies = {}
    for node_id, node in cluster.nodes.items():
        node.endpoint_port = MINIO_PORT + node_id
        proxies[node_id] = TcpProxy(node.endpoint_port, MINIO_PORT)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", 1, local_retention_ms=0)
    producer, expected = cluster.create_producer(), {}
    produce_records(producer, "events", [0], 5000, expected)
    wait_until(lambda: sum(minio.list_objects().values()) > 3_000_000, "the first uploads")
    time.sleep(5)
    leader_id = cluster.get_leaders("events")[0]
    failed_id = leader_id % 3 + 1 if IS_CONTROL else leader_id
    proxies[failed_id].is_down = True
    log_message(f"node {leader_id} leads the partition; the store fails for node {failed_id}")
    failed_node = cluster.nodes[failed_id]
    wait_until(lambda: failed_node.get_metric("object_store_unusable"), "the node to notice")
    stored_bytes = sum(minio.list_objects().values())

    producer, written_mb, error = cluster.create_producer(**{"message.timeout.ms": 20000}), 0, None
    while written_mb < TOTAL_MB and not error:
        try:
            produce_records(producer, "events", [0], 50, {}, value_length=100_000)
            written_mb += 5
            time.sleep(0.5)
        except HarnessError as failure:
            error = failure
    time.sleep(5)
    uploaded_mb = (sum(minio.list_objects().values()) - stored_bytes) / 1e6
    for node_id, node in cluster.nodes.items():
        used_mb, pending_mb = (
            node.get_metric(name) / 1e6 for name in ("disk_used_bytes", "object_pending_bytes")
        )
        is_usable = not node.get_metric("object_store_unusable")
        log_message(
            f"node {node_id}: store usable {is_usable}, disk {used_mb:.0f} MB, "
            f"not uploaded {pending_mb:.0f} MB"
        )
    log_message("leader at the end:", cluster.get_leaders("events")[0])
    for problem in cluster.get_status()["problems"]:
        log_message("problem:", str(problem)[:200])
    summary = (
        f"{written_mb} of {TOTAL_MB} MB were acknowledged and {uploaded_mb:.0f} MB were uploaded "
        f"while the store failed for one node; producer error: {error}"
    )
    return uploaded_mb < written_mb / 2, summary


run_scenario(run_test)
