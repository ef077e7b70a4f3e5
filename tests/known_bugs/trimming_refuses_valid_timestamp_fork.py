#!/usr/bin/env python3
"""A valid fork by time gets a final INVALID_CONFIG while DeleteRecords advances a start that is far
below the fork point. In a cluster of 48 nodes, retention alone has that effect.

`--control` sends no DeleteRecords.
"""

import threading
import time
from collections import Counter

from known_support import run_scenario
from routing_harness import Client, get_time_ms

RECORD_COUNT = 100_000
TRIMMER_COUNT = 4


def run_test(cluster, is_control):
    client, is_finished = Client(cluster), threading.Event()
    client.create_topic("events", 10_000)
    for partition in range(TRIMMER_COUNT):
        assert client.append_values("events", partition, [b"x"] * RECORD_COUNT)["error"] == 0

    def trim_partition(partition):
        trimmer = Client(cluster)
        for offset in range(1, RECORD_COUNT // 2):
            if is_control or is_finished.is_set():
                break
            trimmer.call("delete_records", "events", partition, offset)

    threads = [
        threading.Thread(target=trim_partition, args=(partition,))
        for partition in range(TRIMMER_COUNT)
    ]
    [thread.start() for thread in threads], time.sleep(2)
    results = [
        client.create_fork(f"fork-{index}", "events", {"fork.timestamp": get_time_ms()})
        for index in range(3)
    ]
    at_end = client.create_fork("at-end", "events")
    is_finished.set(), [thread.join() for thread in threads]
    refusals = [result["message"] for result in results if result["error"] == 40]
    return (
        bool(refusals),
        f"error codes {dict(Counter(result['error'] for result in results))}, and "
        f"{at_end['error']} at the end; {refusals[:1]}",
    )


run_scenario(run_test, settings=["memory_limit_mb=512", "initial_shard_count=6", "fork_threads=2"])
