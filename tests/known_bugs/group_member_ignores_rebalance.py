#!/usr/bin/env python3
"""Over a link with a round-trip time of 300 ms, `forklog consume --group` never reads a
heartbeat's response.

The control has a round-trip time of 100 ms.
"""

import time

from interfaces_harness import run_cluster, run_main, wait_until

PARTITION_COUNT = 4


def run_scenario(is_control):
    with run_cluster(has_proxies=True) as cluster:
        cluster.create_topic("shipments", PARTITION_COUNT)
        cluster.round_trip_time_s = 0.1 if is_control else 0.3

        def append_round(prefix, count):
            values = []
            for partition in range(PARTITION_COUNT):
                values += (batch := [f"{prefix}-{partition}-{index}" for index in range(count)])
                cluster.append_values("shipments", batch, partition)
            return set(values)

        first = cluster.start_command("consume", "shipments", "--group", "billing")
        append_round("early", 1)
        wait_until(lambda: len(first.lines) == PARTITION_COUNT, "the first member's records")
        time.sleep(2)

        start_time = time.monotonic()
        second = cluster.start_command("consume", "shipments", "--group", "billing")

        def describe_group():
            return cluster.run_json_command("group", "describe", "billing")

        wait_until(lambda: len(describe_group()["members"]) == 2, "the second member's JoinGroup")
        wait_until(lambda: describe_group()["state"] == "Stable", "the rebalance", 100)
        rebalance_time_s = time.monotonic() - start_time

        time.sleep(20)
        values = append_round("late", 25)
        wait_until(lambda: values <= {*first.lines, *second.lines}, "the late records")
        time.sleep(3)
        duplicate_count = len(values & set(first.lines) & set(second.lines))
        member_count = len(describe_group()["members"])
        summary = (
            f"the rebalance took {rebalance_time_s:.0f} s; the group lists {member_count} of "
            "2 running members; "
            f"both printed {duplicate_count} of {len(values)} records that were appended 20 "
            "s after it; "
            f"standard error: {first.error_lines + second.error_lines}"
        )
        return duplicate_count > 0, summary


run_main(run_scenario)
