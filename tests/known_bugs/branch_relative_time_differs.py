#!/usr/bin/env python3
"""A branch at a relative time such as `-30s` forks each of its topics at a different time.

All topics have the same timestamps, one for each millisecond. With `--control`, the time is
absolute.
"""

import time

from forks_harness import HarnessError, run_cluster, run_main

TOPIC_COUNT = 40
RECORD_COUNT = 6000
BRANCH_COUNT = 3


def run_scenario(is_control):
    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        topics = [f"stage-{index:02}" for index in range(TOPIC_COUNT)]
        first_timestamp_ms = int(time.time() * 1000) - 3_600_000
        records = [{"timestamp_ms": first_timestamp_ms + index} for index in range(RECORD_COUNT)]
        for topic in topics:
            cluster.create_topic(topic)
            cluster.append_records(topic, records)
        fork_points = []
        for index in range(BRANCH_COUNT):
            timestamp_ms = first_timestamp_ms + 1000
            age_ms = int(time.time() * 1000) - timestamp_ms
            timestamp = str(timestamp_ms) if is_control else f"-{age_ms}ms"
            body = {"name": f"storm-{index}", "topics": topics, "timestamp": timestamp}
            cluster.call_api("POST", "/v1/branches", body)
            descriptions = [
                cluster.call_api("GET", f"/v1/topics/storm-{index}:{t}") for t in topics
            ]
            offsets = {description["partitions"][0]["end_offset"] for description in descriptions}
            if max(offsets) == RECORD_COUNT:
                raise HarnessError("the creation took longer than the records' time range")
            fork_points.append(sorted(offsets))
        return any(len(offsets) > 1 for offsets in fork_points), (
            f"the distinct fork points of {TOPIC_COUNT} identical topics in each branch: "
            f"{fork_points}"
        )


run_main(run_scenario)
