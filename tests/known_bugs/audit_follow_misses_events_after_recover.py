#!/usr/bin/env python3
"""After `cluster recover`, audit sequences are reused, so `audit --after N` skips events and
shows no gap.

`--control` keeps the survivor in sync.
"""

import json
import time

from operator_support import IS_CONTROL, run_cli, run_test, start_cluster


def list_events(nodes, after_sequence=0):
    return [
        json.loads(line)
        for line in run_cli(nodes, "audit", "--after", after_sequence, "--json").stdout.splitlines()
    ]


def test(directory):
    nodes = start_cluster(directory, initial_shard_count=3)
    survivor, lost_nodes = nodes[0], nodes[1:]
    run_cli(nodes, "topic", "create", "orders", "--partitions", 1)
    if not IS_CONTROL:
        survivor.stop()
    for index in range(4):
        run_cli(lost_nodes, "fork", "create", f"fork-{index}", "--parent", "orders")
    last_sequence = list_events(lost_nodes)[-1]["sequence"]
    time.sleep(1)
    for node in lost_nodes:
        node.kill()
    if not IS_CONTROL:
        survivor.start()
    run_cli([survivor], "cluster", "recover", "--lost-nodes", "2,3", "--accept-data-loss")
    for index in range(3):
        run_cli([survivor], "user", "create", f"user-{index}", "--role", "admin")
    events = [
        (e["sequence"], e["action"], e["resource"]) for e in list_events([survivor], last_sequence)
    ]
    return (
        len(events) != 5,
        f"after sequence {last_sequence}, an archiver gets {len(events)} of 5 new events: {events}",
    )


run_test(test)
