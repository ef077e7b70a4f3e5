#!/usr/bin/env python3
"""`replay_records()` of a stopped continuous fork raises before it has yielded the fork's records.

The short partition's fetch at its end gets POLICY_VIOLATION while the long one is still being read.
With `--control`, the disk limit is high, so the fork has as many records but is not stopped.
"""

import time

from forks_harness import HarnessError, run_cluster, run_main

BATCH = [{"value": "x" * 10_000}] * 50
CONTROL_BATCH_COUNT = 190
MAX_BATCH_COUNT = 1000
PROCESSING_TIME_S = 0.0005
ATTEMPT_COUNT = 3


def run_scenario(is_control):
    import forklog

    settings = ["memory_limit_mb=256", "initial_shard_count=3", "segment_size_kb=1024"]
    settings += ["wal_file_size_kb=2048", f"disk_limit_mb={2000 if is_control else 200}"]
    with run_cluster(settings) as cluster:
        cluster.create_topic("shipments", 2, retention_bytes=1_000_000)
        cluster.append_records("shipments", [{"value": "only record"}], partition=0)
        cluster.create_fork("shadow", "shipments", mode="continuous")

        def is_stopped():
            return cluster.call_api("GET", "/v1/forks")["forks"][0]["is_stopped"]

        for _ in range(CONTROL_BATCH_COUNT if is_control else MAX_BATCH_COUNT):
            if is_stopped():
                break
            cluster.append_records("shipments", BATCH, partition=1)
        time.sleep(3)
        if is_stopped() == is_control:
            raise HarnessError(f"is_stopped is {is_stopped()}")
        fork = forklog.Client(cluster.bootstrap_servers).get_fork("shadow")
        expected_count = sum(map(len, fork.get_offsets().values()))
        record_counts, error_count = [], 0
        for _ in range(ATTEMPT_COUNT):
            record_counts.append(0)
            try:
                for _ in fork.replay_records():
                    record_counts[-1] += 1
                    time.sleep(PROCESSING_TIME_S)
            except forklog.ForklogError as error:
                print(f"after {record_counts[-1]} records: {error!r}")
                error_count += 1
        return error_count > 0 or min(record_counts) < expected_count, (
            f"the fork has {expected_count} records; the replays yielded {record_counts}, "
            f"and {error_count} of them raised an error"
        )


run_main(run_scenario)
