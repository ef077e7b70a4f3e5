#!/usr/bin/env python3
"""`forklog consume --group --until-end` exits with 0, prints nothing and reports no error if its
fork is dropped while it joins. The join waits for an earlier run, which was killed.

The control does not drop the fork.
"""

import time

from interfaces_harness import run_cluster, run_main, wait_until


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments", 2)
        cluster.run_command("fork", "create", "what-if", "--parent", "shipments")
        earlier_run = cluster.start_command("consume", "what-if", "--group", "billing")
        wait_until(lambda: len(cluster.get_group_offsets("billing")) == 2, "the first commit")
        earlier_run.process.kill()
        for partition in range(2):
            cluster.append_values(
                "what-if", [f"{partition}-{index}" for index in range(50)], partition
            )
        consumer = cluster.start_command("consume", "what-if", "--group", "billing", "--until-end")
        time.sleep(2)
        if not is_control:
            cluster.run_command("fork", "drop", "what-if")
        status = consumer.wait_for_exit(90)
        summary = (
            f"status {status}; printed {len(consumer.lines)} of 100 records; standard error: "
            f"{consumer.error_lines}"
        )
        return status == 0 and len(consumer.lines) < 100, summary


run_main(run_scenario)
