#!/usr/bin/env python3
"""A second process with a running node's ID is not refused, and keeps the real node in recovery.

The new process has node 3's settings, with its own listeners and an empty directory, as when a
configuration file is copied and `node_id` is forgotten. Node 2 is then killed, so that nodes 1
and 3 are an intact majority.
`--control` gives the new process `seed_addresses` instead of `initial_nodes`, with which it exits.
"""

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
)


def test(directory):
    nodes = start_cluster(directory, initial_shard_count=4)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 4)
    settings = dict(nodes[2].settings)
    if IS_CONTROL:
        settings["seed_addresses"] = nodes[0].peer_address
        del settings["initial_nodes"]
    duplicate = Node(directory, 3, 3, "duplicate", **settings).start()
    time.sleep(8)
    log(
        "the duplicate runs:",
        duplicate.is_running(),
        "; problems:",
        get_status(nodes[:1])["problems"],
    )
    nodes[1].kill()
    acknowledged = produce_values(
        [nodes[0], nodes[2]], "orders", {p: [b"value"] * 10 for p in range(4)}, timeout_s=15
    )
    recovery_count = nodes[2].read_log().count("replicas will recover")
    return duplicate.is_running() and len(acknowledged) < 40, (
        f"the real node 3 distrusted its disk {recovery_count} times; with nodes 1 and 3 up, "
        f"{len(acknowledged)} of 40 appends were acknowledged in 15 s"
    )


run_test(test)
