#!/usr/bin/env python3
"""An agent with `replay_mb_per_second=1` appends small keyed records to its fork over HTTP. Each
append reads the last 32 records of another partition, which uses up the agent's replay quota. The
appends then take up to 1 s each, as do the agent's own reads.

--control: the appends name their partition.
"""

import statistics
import time
import uuid

from known_support import create_random_value, run_scenario

APPEND_COUNT = 30


def run_test(cluster, is_control):
    cluster.create_topic("shipments", 4)
    for partition in range(4):
        values = [create_random_value(16_000) for _ in range(50)]
        cluster.append_records("shipments", partition, values)
    options = ["--role", "agent", "--read", "shipments", "--quota", "replay_mb_per_second=1"]
    token = cluster.run_json("user", "create", "planner", *options)["token"]
    body = {"name": "what-if", "parent": "shipments"}
    status, reply = cluster.call_http("POST", "/v1/forks", body, token=token)
    assert status == 201, f"the fork's creation has the status {status}: {reply}"
    path = "/v1/topics/what-if" + ("/partitions/0" if is_control else "") + "/records"
    durations_s = []
    for index in range(APPEND_COUNT):
        body, start_time = {"records": [{"key": f"key-{index}", "value": "v"}]}, time.monotonic()
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        status, reply = cluster.call_http("POST", path, body, headers, token=token)
        assert status == 200, f"the append has the status {status}: {reply}"
        durations_s.append(time.monotonic() - start_time)
    start_time = time.monotonic()
    path = "/v1/topics/what-if/partitions/0/records?limit=1"
    status, _ = cluster.send_http(1, "GET", path, token=token, timeout_s=30)
    median_s = statistics.median(durations_s)
    return median_s > 0.2, (
        f"the appends took {sum(durations_s):.1f} s (median {median_s:.3f} s); the next read had "
        f"the status {status} after {time.monotonic() - start_time:.1f} s"
    )


run_scenario(run_test, storage_count=1, is_secure=True)
