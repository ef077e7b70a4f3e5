#!/usr/bin/env python3
"""A `forklog consume --group` that was evicted while it was suspended commits its old positions
on exit, outside the group. That undoes `group reset-offsets`, so the next consumer skips the
records that the operator rewound to.

The suspended command gets SIGTERM and SIGCONT, as from the shell's `kill %1`. The control sends
SIGKILL instead.
"""

import signal
import time

from interfaces_harness import HarnessError, run_cluster, run_main, wait_until

GROUP_IDS = [f"billing-{index}" for index in range(4)]


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments")
        consumers = [
            cluster.start_command("consume", "shipments", "--group", group_id)
            for group_id in GROUP_IDS
        ]
        for index in range(100):
            cluster.append_values("shipments", [str(index)])
            time.sleep(0.02)
        wait_until(
            lambda: all(len(consumer.lines) == 100 for consumer in consumers),
            "100 records",
            interval_s=0.002,
        )
        for consumer in consumers:
            consumer.process.send_signal(signal.SIGSTOP)

        def has_members(group_id):
            return cluster.run_json_command("group", "describe", group_id)["members"]

        wait_until(
            lambda: not any(map(has_members, GROUP_IDS)), "the session timeout of 45 s", 90, 1
        )
        results = []
        for group_id, consumer in zip(GROUP_IDS, consumers, strict=False):
            if consumer.process.poll() is not None:
                raise HarnessError(
                    f"the suspended consumer exited with {consumer.process.returncode}"
                )
            cluster.run_command(
                "group", "reset-offsets", group_id, "--topic", "shipments", "--to", "start"
            )
            consumer.process.send_signal(signal.SIGKILL if is_control else signal.SIGTERM)
            consumer.process.send_signal(signal.SIGCONT)
            status = consumer.wait_for_exit()
            offset = cluster.get_group_offsets(group_id)[0]
            next_lines = cluster.run_command(
                "consume", "shipments", "--group", group_id, "--until-end"
            ).stdout.splitlines()
            delivered_count = len(consumer.lines) - 100 + len(next_lines)
            print(
                f"{group_id}: status {status}; offset {offset} after the reset to 0; "
                f"{consumer.error_lines}"
            )
            results.append(delivered_count)
        return min(
            results
        ) < 100, f"records delivered after the reset, of 100 for each group: {results}"


run_main(run_scenario)
