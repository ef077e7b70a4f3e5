#!/usr/bin/env python3
"""The limit of 1,024 promotions is not part of the check, so a dry run is wrong and a promotion
partial.

Partition 1 has been promoted 1,024 times. With `--control`, it has been promoted 1,023 times.
"""

from forks_harness import run_cluster, run_main

MAX_PROMOTION_COUNT = 1024


def run_scenario(is_control):
    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        cluster.create_topic("accounts", 2, fork_promote_enable="true")
        cluster.create_fork("staging", "accounts", mode="continuous")
        path = "/v1/forks/staging/promote"
        for _ in range(MAX_PROMOTION_COUNT - is_control):
            cluster.append_records("staging", [{"value": "earlier"}], partition=1)
            cluster.call_api("POST", path, {})
        cluster.append_records("staging", [{"value": "debit"}], partition=0)
        cluster.append_records("staging", [{"value": "credit"}], partition=1)
        _, dry_run = cluster.send_request("POST", path, {"dry_run": True})
        _, report = cluster.send_request("POST", path, {})
        records = cluster.read_records("accounts", 0) + cluster.read_records("accounts", 1)
        values = [record["value"] for record in records if record["value"] != "earlier"]
        has_bug = len(values) == 1 or (dry_run["status"], report["status"]) == ("ready", "refused")
        return has_bug, (
            f"the dry run is {dry_run['status']}; the promotion is {report['status']} "
            f"({report['message']}); the topic received {values}"
        )


run_main(run_scenario)
