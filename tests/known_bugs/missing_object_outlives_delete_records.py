#!/usr/bin/env python3
"""An object of folded history is lost, and the operator skips its records with DeleteRecords, as
documented. The status stays degraded and `forklog_missing_objects` stays 1, because the sweep
counts each object of a manifest, also those below the log's start.

--control: `object_manifest_chunks` keeps its default, so the same history is not folded.
"""

import time

from store_harness import (
    IS_CONTROL,
    Cluster,
    log_message,
    produce_records,
    run_scenario,
    wait_until,
)


def run_test(directory, cleanup):
    store_directory = directory / "objects"
    settings = {
        "object_store_url": f"file://{store_directory}",
        "initial_shard_count": 1,
        "segment_size_kb": 64,
        "object_manifest_chunks": 128 if IS_CONTROL else 8,
        "object_deletion_delay_ms": 0,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", 1, local_retention_ms=0, retention_ms=-1)
    producer = cluster.create_producer()
    produce_records(producer, "events", [0], 100, {})
    wait_until(lambda: list(store_directory.glob("*/0/*")), "an object")
    time.sleep(3)
    [first_object] = store_directory.glob("*/0/*")
    for _ in range(60):
        produce_records(producer, "events", [0], 100, {})
    time.sleep(25)
    first_object.unlink()
    log_message(wait_until(lambda: cluster.get_status()["problems"], "the sweep to count it"))
    cluster.run_command("topic", "delete-records", "events", "--before", "0:100")
    # A sweep runs every 5 s with this grace period.
    time.sleep(30)
    problems = cluster.get_status()["problems"]
    return bool(
        problems
    ), f"30 s after DeleteRecords past the lost object, the problems are {problems}"


run_scenario(run_test)
