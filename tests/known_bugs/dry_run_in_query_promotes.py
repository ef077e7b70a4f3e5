#!/usr/bin/env python3
"""`POST /v1/forks/NAME/promote?dry_run=true` ignores its query, and appends the fork's records
to production. `?expected_record_count=` and `POST /v1/forks/NAME/renew?lease_ms=` are ignored in
the same way.

The control sends the same fields in the body.
"""

import time

from interfaces_harness import run_cluster, run_main


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments", 1, "fork.promote.enable=true")

        def count_records():
            return cluster.call_api("GET", "/v1/topics/shipments")["record_count"]

        def post_fields(name, action, lease_ms, fields):
            cluster.call_api(
                "POST", "/v1/forks", {"name": name, "parent": "shipments", "lease_ms": lease_ms}
            )
            cluster.append_values(name, [f"what-if-{index}" for index in range(100)])
            path = f"/v1/forks/{name}/{action}"
            if is_control:
                return cluster.send_request("POST", path, fields)[0]
            return cluster.send_request(
                "POST", path, **{key: str(value).lower() for key, value in fields.items()}
            )[0]

        dry_run_status = post_fields("trial", "promote", 60_000, {"dry_run": True})
        dry_run_count = count_records()
        guarded_status = post_fields("guarded", "promote", 60_000, {"expected_record_count": 3})
        guarded_count = count_records() - dry_run_count
        renewal_status = post_fields("renewed", "renew", 3000, {"lease_ms": 3_600_000})
        time.sleep(8)
        read_status = cluster.send_request("GET", "/v1/topics/renewed")[0]
        summary = (
            f"dry_run: status {dry_run_status}, {dry_run_count} records in production; "
            f"expected_record_count=3 for 100 records: status {guarded_status}, "
            f"{guarded_count} more; "
            f"renewal for an hour: status {renewal_status}, and {read_status} for the fork 8 "
            "s later"
        )
        return dry_run_count + guarded_count > 0 or (renewal_status, read_status) == (
            200,
            404,
        ), summary


run_main(run_scenario)
