#!/usr/bin/env python3
"""A stock consumer reads a fork whose history is folded into manifests. The broker's read-ahead
opens each manifest as if it were a chunk, so the node logs "the object KEY is corrupt" at level
ERROR for intact objects, and counts them in `forklog_object_damaged_reads_total`. There is no
fault.

--control: `object_manifest_chunks` keeps its default, so the same history is not folded.
"""

import signal
import time

from store_harness import (
    IS_CONTROL,
    Cluster,
    HarnessError,
    log_message,
    produce_records,
    read_records,
    run_scenario,
)


def run_test(directory, cleanup):
    store_directory = directory / "objects"
    settings = {
        "object_store_url": f"file://{store_directory}",
        "initial_shard_count": 1,
        "segment_size_kb": 256,
        "object_manifest_chunks": 128 if IS_CONTROL else 8,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", 1, local_retention_ms=0)
    producer, expected = cluster.create_producer(), {}
    for _ in range(120):
        produce_records(producer, "events", [0], 300, expected)
    time.sleep(28)
    files = [path for path in store_directory.rglob("*") if path.is_file()]
    manifest_names = {path.name for path in files if path.read_bytes()[:8] == b"FLOGMNFT"}
    if not (manifest_names or IS_CONTROL):
        raise HarnessError("no manifest was written")
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes(is_new=False)
    cluster.run_command("fork", "create", "what-if", "--parent", "events")
    count = read_records(cluster, "what-if", expected)[0]
    if count != len(expected[0]):
        raise HarnessError(f"only {count} of {len(expected[0])} records were read")
    damaged_count = sum(n.get_metric("object_damaged_reads") for n in cluster.nodes.values())
    texts = (node.log_path.read_text() for node in cluster.nodes.values())
    errors = [line for text in texts for line in text.splitlines() if "is corrupt" in line]
    for line in errors:
        is_manifest = any(name in line for name in manifest_names)
        log_message(f"is a manifest: {is_manifest};", line[:220])
    summary = (
        f"all {count} records were read; forklog_object_damaged_reads_total is "
        f"{damaged_count:.0f}, "
        f"with {len(errors)} ERROR lines about corrupt objects; {len(manifest_names)} manifests"
    )
    return bool(damaged_count or errors), summary


run_scenario(run_test)
