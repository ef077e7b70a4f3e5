#!/usr/bin/env python3
"""The store answers one GET of a manifest with the bytes of another manifest. A reader would
detect that, but the sweep does not compare the manifest with the shard's summary of it. It
queues the live objects of the real manifest for deletion, nothing takes them out of the queue,
and they are deleted.

--control: the same one response has a flipped bit instead.
"""

import signal
import time

from store_harness import (
    BUCKET,
    IS_CONTROL,
    MINIO_PORT,
    Cluster,
    HttpProxy,
    Minio,
    log_message,
    produce_records,
    read_records,
    run_scenario,
    wait_until,
)

MANIFEST_MAGIC = b"FLOGMNFT"
GRACE_PERIOD_S = 20


def run_test(directory, cleanup):
    minio = Minio(directory)
    cleanup.callback(minio.stop_server)
    minio.create_bucket()
    proxy = HttpProxy(MINIO_PORT + 1)
    settings = {
        "object_store_url": f"s3://{BUCKET}/production",
        "initial_shard_count": 1,
        "segment_size_kb": 64,
        "object_manifest_chunks": 4,
        "object_deletion_delay_ms": GRACE_PERIOD_S * 1000,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    for node in cluster.nodes.values():
        node.endpoint_port = MINIO_PORT + 1
    cluster.start_nodes()
    cluster.wait_until_healthy()
    manifests, faulty_paths = {}, []

    def record_manifest(path, body):
        if MANIFEST_MAGIC in body[:16]:
            manifests[path] = body
        return body

    def corrupt_one_response(path, body):
        if path != next(iter(manifests)) or faulty_paths:
            return body
        faulty_paths.append(path)
        if IS_CONTROL:
            return body[:-5] + bytes([body[-5] ^ 1]) + body[-4:]
        return list(manifests.values())[1]

    proxy.rewrite_body = record_manifest
    cluster.create_topic("events", 1, local_retention_ms=0)
    producer, expected = cluster.create_producer(), {}
    for _ in range(26):
        produce_records(producer, "events", [0], 100, expected)
        time.sleep(0.6)
    wait_until(lambda: len(manifests) >= 2, "two manifests")
    time.sleep(3)
    object_count = len(minio.list_objects())
    proxy.rewrite_body = corrupt_one_response
    wait_until(lambda: faulty_paths, "a sweep to read the first manifest")
    log_message("one wrong response for", faulty_paths[0])
    time.sleep(GRACE_PERIOD_S / 2)
    log_message("problems within the grace period:", cluster.get_status()["problems"])
    time.sleep(GRACE_PERIOD_S)
    log_message(f"objects: {object_count} before, {len(minio.list_objects())} after")
    log_message("problems:", cluster.get_status()["problems"])
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes(is_new=False)
    count, total = read_records(cluster, "events", expected)[0], len(expected[0])
    log_message(
        cluster.nodes[1].send_request(
            "GET", "/v1/topics/events/partitions/0/records?limit=1&max_value_bytes=8"
        )
    )
    return count < total, f"a consumer from offset 0 reads {count} of {total} acknowledged records"


run_scenario(run_test)
