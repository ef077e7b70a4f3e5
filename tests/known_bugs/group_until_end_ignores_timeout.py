#!/usr/bin/env python3
"""`forklog consume --group --until-end` never exits while the cluster is down. The control has
no `--group`."""

import time

from interfaces_harness import run_cluster, run_main


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments")
        for _ in range(50):
            cluster.append_values("shipments", ["x" * 1000] * 1000)
        group_flags = [] if is_control else ["--group", "billing"]
        consumer = cluster.start_command(
            "consume",
            "shipments",
            "--until-end",
            "--timeout",
            "3s",
            *group_flags,
            is_output_read=False,
        )
        time.sleep(2)
        for node_id in cluster.node_ids:
            cluster.stop_node(node_id)
        consumer.start_reader(consumer.process.stdout, consumer.lines)
        status = consumer.wait_for_exit(60)
        state = "still runs after 60 s" if status is None else f"exited with {status}"
        return (
            status is None,
            f"with --timeout 3s, the command {state}; standard error: {consumer.error_lines}",
        )


run_main(run_scenario)
