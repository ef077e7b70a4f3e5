#!/usr/bin/env python3
"""Steady appends, a store and no fault. The leader asks a follower to upload a segment that the
follower has not written yet. The follower reports that segment as damaged, so `cluster status`
becomes degraded with "check its disk".

--control: the same load without an object store.
"""

import collections
import os
import time

from store_harness import IS_CONTROL, Cluster, log_message, run_scenario

PARTITIONS = range(12)
DURATION_S = 60


def run_test(directory, cleanup):
    settings = {"initial_shard_count": 12, "segment_size_kb": 256}
    if not IS_CONTROL:
        settings["object_store_url"] = f"file://{directory}/objects"
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", len(PARTITIONS), local_retention_ms=0, retention_ms=20000)
    producer, problems, sample_count = cluster.create_producer(), collections.Counter(), 0
    start_time = time.monotonic()
    while time.monotonic() - start_time < DURATION_S:
        for partition in PARTITIONS:
            producer.produce("events", os.urandom(50_000), partition=partition)
        producer.poll(0)
        time.sleep(0.1)
        status, reply = cluster.nodes[1].send_request("GET", "/v1/cluster")
        sample_count += status == 200
        problems.update(
            [p for p in reply["problems"] if "damaged" in p][:1] if status == 200 else []
        )
    for problem, count in problems.items():
        log_message(f"{count} times: {problem}")
    repaired_count = sum(node.get_metric("repaired_segments") for node in cluster.nodes.values())
    summary = (
        f"{problems.total()} of {sample_count} status replies report damaged segments; "
        f"{repaired_count:.0f} segments were repaired"
    )
    return bool(problems), summary


run_scenario(run_test)
