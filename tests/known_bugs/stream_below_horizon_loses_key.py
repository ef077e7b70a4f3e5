#!/usr/bin/env python3
"""A stream that ends below the horizon lacks a record that its range had at its first page.

The control has no earlier compaction, so its stream fails with "was compacted beyond".
"""

import http.client
import json

from support.cluster import Cluster
from support.http import create_random_value, get_records_path
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("state", 1, "cleanup.policy=compact", "max.compaction.lag.ms=100")
    cluster.wait_until_healthy()
    api, path = cluster.open_http(1), get_records_path("state")
    for index in range(40):
        api.append_records("state", [{"key": str(index), "value": create_random_value(500_000)}])
    api.append_records("state", [{"key": "target", "value": "first"}])

    def list_values() -> list[str]:
        return [r["value"] for r in api.fetch_json("GET", path, offset=40)["records"]]

    def replace_value(key: str, old_value: str) -> bool:
        api.append_records("state", [{"key": key, "value": "later"}])
        return old_value not in list_values()

    if not is_control:
        api.append_records("state", [{"key": "other", "value": "old"}])
        wait_until(lambda: replace_value("other", "old"), "a first pass", interval_s=0.5)
    with api.open_response("GET", f"{path}/stream", end_offset=41) as stream:
        stream.readline()
        assert "first" in list_values()
        wait_until(lambda: replace_value("target", "first"), "a second pass", interval_s=0.5)
        try:
            keys = [json.loads(line)["key"] for line in stream.read().splitlines()]
        except http.client.IncompleteRead as error:
            return False, f"the stream failed: {error.partial[-200:]}"
    return "target" not in keys, f"the stream completed with {len(keys) + 1} of 41 keys"


run_scenario(run_test, node_count=1)
