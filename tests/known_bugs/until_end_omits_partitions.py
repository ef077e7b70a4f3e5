#!/usr/bin/env python3
"""`forklog consume --until-end` exits with 0 without the records of added partitions, if it asks
a node that has just resumed from a pause. `group reset-offsets` then also leaves those
partitions out.

The control starts the commands 2 s after the node has resumed.
"""

import json
import signal
import time

from interfaces_harness import run_cluster, run_main

TRIAL_COUNT = 15
COMMAND_COUNT = 10


def run_scenario(is_control):
    with run_cluster() as cluster:
        incomplete_read_count = incomplete_reset_count = 0
        for trial in range(TRIAL_COUNT):
            name = f"shipments-{trial}"
            cluster.bootstrap_servers = cluster.get_address(1, 0)
            cluster.create_topic(name, 2)
            time.sleep(0.5)
            cluster.processes[3].send_signal(signal.SIGSTOP)
            time.sleep(3.5)
            cluster.run_command("topic", "add-partitions", name, "--total", 4)
            for partition in range(4):
                cluster.append_values(
                    name, [f"{partition}-{index}" for index in range(25)], partition
                )
            if is_control:
                cluster.processes[3].send_signal(signal.SIGCONT)
                time.sleep(2)
            cluster.bootstrap_servers = cluster.get_address(3, 0)
            consumers, resets = [], []
            for index in range(COMMAND_COUNT):
                consumers.append(cluster.start_command("consume", name, "--until-end"))
                resets.append(
                    cluster.start_command(
                        "group",
                        "reset-offsets",
                        f"g{index}",
                        "--topic",
                        name,
                        "--to",
                        "end",
                        "--json",
                    )
                )
                time.sleep(0.015)
            if not is_control:
                cluster.processes[3].send_signal(signal.SIGCONT)
            record_counts = [
                len(command.lines) for command in consumers if command.wait_for_exit() == 0
            ]
            partition_counts = [
                len(json.loads(c.lines[0])["partitions"]) for c in resets if c.wait_for_exit() == 0
            ]
            print(
                f"trial {trial}: with status 0, printed {record_counts} of 100 records, and "
                f"reset {partition_counts} of 4 partitions"
            )
            incomplete_read_count += sum(count < 100 for count in record_counts)
            incomplete_reset_count += sum(count < 4 for count in partition_counts)
            cluster.wait_until_ready()
        summary = (
            f"of {TRIAL_COUNT * COMMAND_COUNT} runs each, {incomplete_read_count} of "
            "`consume --until-end` and "
            f"{incomplete_reset_count} of `reset-offsets` left out partitions and exited with 0"
        )
        return incomplete_read_count + incomplete_reset_count > 0, summary


run_main(run_scenario)
