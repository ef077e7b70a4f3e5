#!/usr/bin/env python3
"""A fork expires, with the records that were promoted into it, right after an acknowledged
promotion.

Workers write to their own forks and promote them into the fork `merged` twice a second.
With `--control`, the workers append to `merged` directly, at the same rate.
"""

import time

from forks_harness import HarnessError, run_cluster, run_main

LEASE_S = 6
WRITE_INTERVAL_S = 0.5


def run_scenario(is_control):
    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        cluster.create_topic("shipments")
        configs = {"fork.promote.enable": "true"}
        cluster.create_fork("merged", "shipments", lease_ms=LEASE_S * 1000, configs=configs)
        cluster.create_fork("worker", "merged")
        deadline, record_count = time.monotonic() + 3 * LEASE_S, 0
        while time.monotonic() < deadline:
            request_time = time.monotonic()
            cluster.append_records("merged" if is_control else "worker", [{"value": "result"}])
            if not is_control:
                status, report = cluster.send_request("POST", "/v1/forks/worker/promote", {})
                if status != 200:
                    print(f"status {status}: {report}")
                    break
            last_write_time, record_count = request_time, record_count + 1
            time.sleep(WRITE_INTERVAL_S)
        status, result = cluster.send_request("GET", "/v1/forks/merged")
        elapsed_s = time.monotonic() - last_write_time
        if status == 200:
            return (
                False,
                f"merged exists after {record_count} acknowledged writes in {3 * LEASE_S} s",
            )
        if status != 404 or elapsed_s >= LEASE_S:
            raise HarnessError(f"status {status} after {elapsed_s:.1f} s: {result}")
        return True, (
            f"merged (lease {LEASE_S} s) and its {record_count} promoted records were gone "
            f"{elapsed_s:.1f} s "
            f"after the last acknowledged promotion: {result['error']['message']}"
        )


run_main(run_scenario)
