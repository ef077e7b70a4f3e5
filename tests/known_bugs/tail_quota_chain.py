#!/usr/bin/env python3
"""An agent holds any multiple of its `tail_mb` quota by forking its fork and dropping the parent.

With tail_mb=5, it appends 4 MB in each of 12 rounds. `--control` keeps the parents.
"""

import time

from stress_support import IS_CONTROL, Cluster, run_main


def main():
    with Cluster(is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "shipments")
        token = cluster.create_user(
            "planner", "--role", "agent", "--read", "shipments", "--quota", "tail_mb=5"
        )["token"]
        parent = "shipments"
        for round_index in range(12):
            name = f"step-{round_index}"
            cluster.run_cli("fork", "create", name, "--parent", parent, token=token)
            if round_index and not IS_CONTROL:
                cluster.run_cli("fork", "drop", parent, token=token)
            for index in range(4):
                body, headers = (
                    {"records": [{"value": "x" * 1_000_000}]},
                    {"Idempotency-Key": str(index)},
                )
                cluster.call_http(
                    "POST", f"/v1/topics/{name}/partitions/0/records", body, token, headers
                )
            parent = name
            time.sleep(2.5)
        held_mb = cluster.call_http("GET", f"/v1/topics/{parent}", token=token)[1]["record_count"]
        return (
            held_mb > 12,
            f"the agent's last fork has {held_mb} MB of its own appends, with tail_mb=5",
        )


run_main(main)
