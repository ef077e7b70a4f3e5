#!/usr/bin/env python3
"""One record with a wrong timestamp removes most of the history from a fork by time.

backfill: 600 records a minute apart, the sixth dated one minute ago. A fork at -20m should have
580 records.
evicted: 100 records appended over 25 s, the sixth dated 70 s after its append. The same fork
request is sent before and after the chunk is evicted from the write cache, and should give the
same fork point.

--control: no record has a wrong timestamp.
"""

import signal
import time

from known_support import create_random_value, get_time_ms, run_scenario


def run_test(cluster, is_control):
    def count_fork_records(name, parent, timestamp):
        cluster.run_json("fork", "create", name, "--parent", parent, f"--at={timestamp}")
        record_count = len(cluster.read_records(name))
        cluster.run_json("fork", "drop", name)
        return record_count

    cluster.wait_until_healthy()
    cluster.create_topic("backfill", 1)
    cluster.create_topic("evicted", 1)
    now_ms = get_time_ms()
    records = [
        {"value": str(index), "timestamp_ms": now_ms - (600 - index) * 60_000}
        for index in range(600)
    ]
    if not is_control:
        records[5]["timestamp_ms"] = now_ms - 60_000
    cluster.append_records("backfill", 0, records)
    backfill_count = count_fork_records("backfill-fork", "backfill", now_ms - 20 * 60_000)

    timestamps = []
    for index in range(100):
        timestamps.append(get_time_ms() + (70_000 if index == 5 and not is_control else 0))
        cluster.append_records(
            "evicted", 0, [{"value": str(index), "timestamp_ms": timestamps[-1]}]
        )
        time.sleep(0.25)
    count_before = count_fork_records("before", "evicted", timestamps[90])
    for _ in range(6):  # Fills the shard's segment, which seals it.
        cluster.append_records("backfill", 0, [create_random_value(500_000)])
    time.sleep(3)
    for node_id in cluster.node_ids:  # Empties the write cache, as later appends also do.
        cluster.stop_node(node_id, signal.SIGTERM)
        cluster.start_node(node_id)
        cluster.wait_until_healthy()
    count_after = count_fork_records("after", "evicted", timestamps[90])
    return (backfill_count, count_before, count_after) != (580, 90, 90), (
        f"backfill: the fork has {backfill_count} of 580 records; evicted: {count_before} of "
        f"90 before the eviction, {count_after} of 90 after it"
    )


run_scenario(run_test, settings=["initial_shard_count=1", "segment_size_kb=1024"])
