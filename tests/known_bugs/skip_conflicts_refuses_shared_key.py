#!/usr/bin/env python3
"""A fork and its parent have both written one key to two partitions, so `skip_conflicts` would skip
it in both. The promotion is refused if one partition has more conflicts than its report lists.

--control: there are 10 other conflicts instead of 1,200.
"""

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    cluster.create_topic("orders", 2, "fork.promote.enable=true")
    api.create_fork("draft", "orders")
    keys = [f"key-{index}" for index in range(10 if is_control else 1200)]
    for name in ("draft", "orders"):
        api.append_records(name, [{"key": key, "value": name} for key in [*keys, "shared"]], 0)
        api.append_records(name, [{"key": "shared", "value": name}], 1)
    api.append_records("draft", [{"key": "new", "value": "draft"}], 1)
    response = api.send_request("POST", "/v1/forks/draft/promote", {"skip_conflicts": True})
    report = response.parse_json()
    return report["status"] != "promoted", report["message"]


run_scenario(run_test, node_count=1)
