#!/usr/bin/env python3
"""A shard's survivor lacks the only own record of a continuous fork. `cluster recover` drops a
severed child of that fork, although the child's fork point precedes the lost record.

--control: the survivor has the own record.
"""

import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    log,
    run_cli,
    run_json,
    run_test,
    start_cluster,
    wait_until_healthy,
)


def check_recovery(directory):
    nodes = start_cluster(directory, 5, initial_shard_count=10)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 10)
    partitions = run_json(nodes, "topic", "describe", "orders")["partitions"]
    description = next(p for p in partitions if {4, 5} <= set(p["replicas"]))
    partition, survivor = description["partition"], nodes[min(description["replicas"]) - 1]

    def append_value(name, value):
        run_cli(nodes[3:], "produce", name, "--partition", partition, input_text=f"{value}\n")

    def read_values(name):
        arguments = ("consume", name, "--partitions", partition, "--until-end")
        return run_cli(nodes[:3], *arguments).stdout.split()

    run_cli(nodes, "fork", "create", "shadow", "--parent=orders", "--mode=continuous")
    for value in "first", "second":
        append_value("orders", value)
    wait_until_healthy(nodes)
    time.sleep(3)
    if not IS_CONTROL:
        survivor.stop()
    append_value("shadow", "own")
    options = ("--parent=shadow", "--partitions", partition, "--offsets", f"{partition}:2")
    run_cli(nodes[3:], "fork", "create", "what-if", *options)
    expected = read_values("what-if")
    time.sleep(3)

    for node in nodes[3:]:
        node.kill()
    if not IS_CONTROL:
        survivor.start()
    time.sleep(4)
    recovery = ("cluster", "recover", "--lost-nodes", "4,5", "--accept-data-loss")
    log(run_cli(nodes[:3], *recovery).stdout)
    wait_until_healthy(nodes[:3])
    if not read_values("orders") == expected == ["first", "second"]:
        raise HarnessError(f"the topic has {read_values('orders')}, and the fork had {expected}")
    names = [fork["name"] for fork in run_json(nodes[:3], "fork", "list")]
    return "what-if" not in names, f"the survivor has all of {expected}; the forks are {names}"


run_test(check_recovery)
