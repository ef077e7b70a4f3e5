#!/usr/bin/env python3
"""A fork by `fork.timestamp` whose time lies in folded history reads a manifest, a chunk's
header and a block of every partition from the store, one partition of a shard after the other.
So the creation takes seconds, and is impossible while the store is down. No record is postdated.

--control: `object_manifest_chunks` keeps its default, so the same evicted history is not folded.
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
    run_scenario,
)

PARTITIONS = range(48)
STORE_DELAY_S = 0.03


def run_test(directory, cleanup):
    minio = Minio(directory)
    cleanup.callback(minio.stop_server)
    minio.create_bucket()
    proxy = HttpProxy(MINIO_PORT + 1)
    settings = {
        "object_store_url": f"s3://{BUCKET}/production",
        "initial_shard_count": 3,
        "segment_size_kb": 256,
        "object_manifest_chunks": 128 if IS_CONTROL else 8,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    for node in cluster.nodes.values():
        node.endpoint_port = MINIO_PORT + 1
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", len(PARTITIONS), local_retention_ms=0)
    producer, times_ms = cluster.create_producer(), []
    for _ in range(70):
        times_ms.append(int(time.time() * 1000))
        produce_records(producer, "events", PARTITIONS, 17, {})
        time.sleep(0.2)
    time.sleep(30)
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes(is_new=False)
    cluster.wait_until_healthy()
    time.sleep(4)

    def create_fork(name, time_ms):
        first_index, start_time = len(proxy.requests), time.monotonic()
        body = {"name": name, "parent": "events", "timestamp": str(time_ms)}
        status, reply = cluster.nodes[1].send_request("POST", "/v1/forks", body)
        duration_ms = (time.monotonic() - start_time) * 1000
        paths = [path for method, path in proxy.requests[first_index:] if method == "GET"]
        read_count = sum("owner" not in path and "?" not in path for path in paths)
        message = "" if status == 201 else str(reply)[:200]
        log_message(f"{name}: HTTP {status}, {duration_ms:.0f} ms, {read_count} GETs", message)
        return status, duration_ms, read_count

    proxy.delay_s = STORE_DELAY_S
    create_fork("recent", times_ms[-2])
    _, duration_ms, read_count = create_fork("old", times_ms[3])
    proxy.is_down = True
    create_fork("recent-in-outage", times_ms[-5])
    statuses = [create_fork("old-in-outage", times_ms[14])[0] for _ in range(3)]
    summary = (
        f"a fork of {len(PARTITIONS)} partitions at an old time took {duration_ms:.0f} ms and "
        f"{read_count} GETs; while the store was down, its creation gave HTTP {statuses}"
    )
    return read_count > 0 or statuses[0] != 201, summary


run_scenario(run_test)
