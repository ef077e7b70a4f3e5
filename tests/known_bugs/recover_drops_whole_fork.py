#!/usr/bin/env python3
"""A topic's first continuous fork has stopped. A shard's survivor lacks the only own record of a
second one. `cluster recover` drops a severed child of the second, whose fork point is after the
stop and before the lost record, although the survivor has all of its records.

--control: the first continuous fork does not stop.
"""

import base64
import os
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    log,
    run_cli,
    run_json,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)


def check_recovery(directory):
    nodes = start_cluster(directory, 5, initial_shard_count=10, balancing_enabled="false")
    run_cli(nodes, "topic", "create", "orders", "--partitions", 10, "--config=retention.ms=1000")
    partitions = run_json(nodes, "topic", "describe", "orders")["partitions"]
    description = next(p for p in partitions if {4, 5} <= set(p["replicas"]))
    partition, survivor = description["partition"], nodes[min(description["replicas"]) - 1]

    def append_value(name, value):
        run_cli(nodes[3:], "produce", name, "--partition", partition, input_text=f"{value}\n")

    def read_values(name):
        arguments = ("consume", name, "--partitions", partition, "--until-end")
        return run_cli(nodes[:3], *arguments).stdout.split()

    def restart_survivor():
        survivor.stop()
        wait_until(survivor.start().is_ready, "/readyz of the survivor")

    def append_and_check_stop():
        append_value("orders", base64.b64encode(os.urandom(500_000)).decode())
        return run_json(nodes, "fork", "describe", "first")["summary"]["is_stopped"]

    def create_continuous_fork(name):
        arguments = ("fork", "create", name, "--parent=orders", "--mode=continuous")
        wait_until(lambda: not run_cli(nodes, *arguments, is_checked=False).returncode, name)

    create_continuous_fork("first")
    if not IS_CONTROL:
        survivor.settings["disk_limit_mb"] = 64
        restart_survivor()
        wait_until(append_and_check_stop, "the stop of the first fork", 120)
        del survivor.settings["disk_limit_mb"]
        restart_survivor()
    run_cli(nodes, "topic", "alter", "orders", "--reset=retention.ms")
    create_continuous_fork("second")
    append_value("orders", "after-the-stop")
    expected = read_values("orders")
    end_offset = run_json(nodes, "topic", "describe", "orders")["partitions"][partition][
        "end_offset"
    ]
    wait_until_healthy(nodes)
    time.sleep(3)
    survivor.stop()
    append_value("second", "own")
    options = ("--parent=second", "--partitions", partition, f"--offsets={partition}:{end_offset}")
    run_cli(nodes[3:], "fork", "create", "what-if", *options)
    if read_values("what-if") != expected:
        raise HarnessError("the fork differs from the topic before the recovery")
    time.sleep(3)

    for node in nodes[3:]:
        node.kill()
    survivor.start()
    time.sleep(4)
    recovery = ("cluster", "recover", "--lost-nodes", "4,5", "--accept-data-loss")
    log(run_cli(nodes[:3], *recovery).stdout)
    wait_until_healthy(nodes[:3])
    if read_values("orders") != expected:
        raise HarnessError("the survivor lacks records of the topic")
    names = [fork["name"] for fork in run_json(nodes[:3], "fork", "list")]
    message = f"the survivor has all {len(expected)} records of what-if; the forks are {names}"
    return "what-if" not in names, message


run_test(check_recovery)
