#!/usr/bin/env python3
"""A group was running when its topic was recreated, and has since consumed only another topic. Once
the new topic has deleted a record, each branch with `--at` or `--history` that copies the group
is refused.

--control: the group unsubscribes from the topic before the recreation.
"""

import time

from support.cluster import Cluster
from support.links import commit_offsets, create_topic, delete_records, open_consumer
from support.scenario import Verdict, log_message, run_scenario
from support.waiting import wait_until


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    for name in ("orders", "payments"):
        create_topic(cluster, name)
        api.append_values(name, ["old"] * 3)
    with open_consumer(cluster, "billing", enable_auto_commit=False) as member:
        member.subscribe(["payments"] if is_control else ["orders", "payments"])
        wait_until(lambda: member.poll(0.1) is None and member.assignment(), "the assignment")
        cluster.run_text_command("topic", "drop", "orders")
    commit_offsets(cluster, "billing", "payments", {0: 3})
    create_topic(cluster, "orders")
    api.append_values("orders", ["new"] * 5)
    delete_records(cluster, "orders", 0, 5)
    errors = []
    with open_consumer(cluster, "billing") as member:
        member.subscribe(["payments"])
        end_time = time.monotonic() + 12
        while time.monotonic() < end_time:
            member.poll(0.1)
        for index, option in enumerate(["--at=-1s", "--history=1h"]):
            options = ["--topics=orders,payments", "--copy-groups=*", option]
            result = cluster.attempt_command("branch", "create", f"branch-{index}", *options)
            errors += [result.stderr] if result.returncode else []
        log_message(cluster.run_text_command("group", "describe", "billing"))
    return errors, f"{len(errors)} of 2 branches are refused: {errors}"


run_scenario(run_test, node_count=1)
