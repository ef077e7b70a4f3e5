#!/usr/bin/env python3
"""Of 600 backfilled records, a minute apart, the sixth is dated one minute ago. A fork at -20m
should have 580 records, and ends before that record.

--control: no record has a wrong timestamp.
"""

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.scenario import Verdict, run_scenario


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    cluster.create_topic("backfill", 1)
    now_ms = get_time_ms()
    records = [
        {"value": str(index), "timestamp_ms": now_ms - (600 - index) * 60_000}
        for index in range(600)
    ]
    if not is_control:
        records[5]["timestamp_ms"] = now_ms - 60_000
    api.append_records("backfill", records)
    cluster.run_command(
        "fork", "create", "past", "--parent=backfill", f"--at={now_ms - 20 * 60_000}"
    )
    record_count = len(api.read_values("past"))
    assert record_count in (5, 579, 580), f"the fork has {record_count} records"
    return record_count == 5, f"the fork has {record_count} of 580 records"


run_scenario(run_test, node_count=1)
