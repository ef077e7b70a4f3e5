#!/usr/bin/env python3
"""A severed fork of a continuous fork pins records that were appended after its fork point.

The severed fork `snapshot` can read only tiny records. Afterwards, large records are appended to
its parent and to the topic; then the parent is dropped and the topic's records are deleted.
With `--control`, the parent is a severed fork.
"""

import base64
import contextlib
import os
import time

from forks_harness import run_cluster, run_main

SMALL_RECORD_COUNT = 200
LARGE_RECORD_COUNT = 80
LARGE_RECORD_BYTES = 500_000
MAX_RETAINED_BYTES = 10_000_000
COLLECTION_TIMEOUT_S = 60


def measure_segment_bytes(cluster):
    """The allocated bytes of the first node's files, without its write-ahead log."""
    byte_count = 0
    for directory, _, names in os.walk(cluster.nodes[0]["data_dir"]):
        if "wal" not in os.path.relpath(directory, cluster.nodes[0]["data_dir"]):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    byte_count += os.stat(os.path.join(directory, name)).st_blocks * 512
    return byte_count


def append_large_records(cluster, name):
    value = {"base64": base64.b64encode(os.urandom(LARGE_RECORD_BYTES)).decode()}
    for _ in range(LARGE_RECORD_COUNT):
        offset = cluster.append_records(name, [{"value": value}])
    return offset + 1


def run_scenario(is_control):
    settings = ["memory_limit_mb=256", "segment_size_kb=1024", "initial_shard_count=3"]
    with run_cluster(settings) as cluster:
        cluster.create_topic("shipments")
        cluster.append_records("shipments", [{"value": "production"}])
        cluster.create_fork("parent", "shipments", mode="severed" if is_control else "continuous")
        cluster.append_records("parent", [{"value": "what-if"}] * SMALL_RECORD_COUNT)
        cluster.create_fork("snapshot", "parent", lease_ms=-1)
        append_large_records(cluster, "parent")
        end_offset = append_large_records(cluster, "shipments")
        peak_bytes = measure_segment_bytes(cluster)
        cluster.call_api("DELETE", "/v1/forks/parent")
        cluster.run_command("topic", "delete-records", "shipments", "--before", f"0:{end_offset}")
        deadline = time.monotonic() + COLLECTION_TIMEOUT_S
        while measure_segment_bytes(cluster) > MAX_RETAINED_BYTES and time.monotonic() < deadline:
            time.sleep(1)
        retained_bytes = measure_segment_bytes(cluster)
        readable_bytes = sum(record["value_size"] for record in cluster.read_records("snapshot"))
        pinned_bytes = cluster.call_api("GET", "/v1/forks/snapshot")["pinned_bytes"]
        return retained_bytes > MAX_RETAINED_BYTES, (
            f"the only fork can read {readable_bytes} bytes of values and reports "
            f"pinned_bytes={pinned_bytes}; "
            f"node 1 retains {retained_bytes} of {peak_bytes} bytes outside its WAL"
        )


run_main(run_scenario)
