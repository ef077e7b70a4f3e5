#!/usr/bin/env python3
"""A promotion's check needs several requests, which have no `record_limits`. The fork writes a new
key before each, so the check restarts, and the promotion stays `incomplete`.

--control: the fork writes the same key.
"""

import time

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.raw import ErrorCode, RawClient, build_batch
from support.scenario import Verdict, run_scenario

RECORD_COUNT, REQUEST_COUNT = 100_000, 4


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_http(1)
    configs = ["fork.promote.enable=true", "producer.idempotence.required=false"]
    cluster.create_topic("shipments", 1, *configs)
    api.create_fork("what-if", "shipments")
    timestamps = [get_time_ms()] * RECORD_COUNT
    batch = build_batch([b""] * RECORD_COUNT, key=b"other", codec="zstd", timestamps=timestamps)
    connection = RawClient(cluster).connect_leader("shipments")

    def append_and_check(key: str) -> str:
        api.append_records("what-if", [{"key": key, "value": "v"}])
        response = api.send_request("POST", "/v1/forks/what-if/promote", {"dry_run": True})
        return response.parse_json()["status"]

    # The parent grows until its check takes about 10 s, and a request has 6 s.
    total_count, batch_count = 0, 100
    while True:
        for _ in range(batch_count):
            result = connection.produce_batch("shipments", batch, version=8, timeout_ms=9000)
            assert result.error_code == ErrorCode.NONE
        total_count, start_time = total_count + batch_count, time.monotonic()
        if append_and_check(key := f"key-{total_count}") == "incomplete":
            break
        batch_count = int(total_count * (10 / (time.monotonic() - start_time) - 1))
    for index in range(REQUEST_COUNT):
        if append_and_check(key if is_control else f"new-{index}") == "ready":
            return False, f"request {index + 2} has finished the check"
    return True, f"{REQUEST_COUNT} further requests are incomplete"


run_scenario(run_test, node_count=1)
