#!/usr/bin/env python3
"""`cluster recover` on a node with an outdated map continues from its old log, although node 4 runs
with all records. Node 3 is down while node 4 replaces it. Nodes 1 and 2 fail, and node 3 returns.

early: node 4 replaces node 2, node 1 is silent, and the command follows node 3's start at once.

--control: node 3 stays down; with `early`, the command follows its start after 5 s.
"""

import signal
import sys
import time

from operator_support import (
    IS_CONTROL,
    Node,
    get_status,
    log,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
)

IS_EARLY = "early" in sys.argv


def check_recovery(directory):
    first, second, third = nodes = start_cluster(directory, initial_shard_count=3)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 3)
    third.stop()
    fourth = Node(directory, 4, 3, seed_addresses=f"{first.peer_address},{second.peer_address}")
    wait_until(fourth.start().is_ready, "/readyz of node 4")
    run_cli([first], "cluster", "remove", 2 if IS_EARLY else 3)
    assert len(produce_values([first], "orders", {i: [b"value"] for i in range(3)})) == 3
    time.sleep(2)
    second.kill()
    first.process.send_signal(signal.SIGSTOP if IS_EARLY else signal.SIGKILL)
    time.sleep(4)
    target = fourth if IS_CONTROL and not IS_EARLY else third.start()
    if IS_CONTROL or not IS_EARLY:
        time.sleep(5)
        log(get_status([target])["problems"])
    arguments = ("cluster", "recover", "--accept-data-loss", "--lost-nodes", "1,2")
    result = run_cli([target], *arguments, is_checked=False)
    log(result.stdout, result.stderr)
    if "has joined after" in result.stderr:
        return False, "the recovery was refused"
    output = run_cli([target], "consume", "orders", "--from", "start", "--until-end").stdout
    record_count = output.count("value")
    return record_count < 3, f"{record_count} of 3 acknowledged records remain, and node 4 had all"


run_test(check_recovery)
