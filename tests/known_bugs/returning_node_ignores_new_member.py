#!/usr/bin/env python3
"""While node 3 is down, node 4 replaces node 2. Node 1 then fails, and node 3 returns with its
intact disk. Nodes 3 and 4 are a majority of every group, but node 3 never takes the cluster map of
node 4, so no group gets a leader.

--control: node 3 is also started once while node 1 is still up.
"""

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
    wait_until_healthy,
)

VALUES = {partition: [b"value"] for partition in range(3)}


def replace_node_and_fail_over(directory):
    first, second, third = nodes = start_cluster(directory, initial_shard_count=3)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 3)
    third.stop()
    fourth = Node(directory, 4, 3, seed_addresses=f"{first.peer_address},{third.peer_address}")
    wait_until(fourth.start().is_ready, "/readyz of node 4")
    run_cli([first], "cluster", "remove", second.node_id)
    wait_until(lambda: not second.is_running(), "the exit of node 2")
    assert len(produce_values([first, fourth], "orders", VALUES)) == 3
    if IS_CONTROL:
        third.start()
        wait_until_healthy([first, third, fourth])
        third.stop()
    first.kill()
    return third.start(), fourth


def check_majority(directory):
    nodes = replace_node_and_fail_over(directory)
    acknowledged = produce_values(nodes, "orders", VALUES, timeout_s=30)
    for node in nodes:
        log(f"node {node.node_id}:", (get_status([node]) or {}).get("problems"))
    return len(acknowledged) < 3, f"nodes 3 and 4 acknowledged {len(acknowledged)} of 3 appends"


run_test(check_majority)
