#!/usr/bin/env python3
"""All nodes use `seed_addresses`. While node 3 is down, node 2 restarts at another address and
registers it. Node 1 then fails, and node 3 returns. Node 2 contacts node 3, but no longer announces
its address, so the intact majority elects no leader.

--control: node 2 keeps its address.
"""

import time

from support.clients import attempt_appends
from support.cluster import Cluster
from support.node import ADDRESS_SETTINGS
from support.scenario import Verdict, run_scenario

VALUES = {partition: [b"value"] for partition in range(3)}


def count_acknowledgements(cluster: Cluster, node_ids: list[int]) -> int:
    return len(attempt_appends(cluster.get_bootstrap_servers(node_ids), "orders", VALUES))


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    first, second, third = cluster.nodes.values()
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 3)
    seeds = f"{first.peer_address},{third.peer_address}"
    cluster.update_settings(initial_nodes=None, seed_addresses=seeds)
    for node_id in cluster.nodes:
        cluster.stop_nodes([node_id])
        cluster.start_nodes([node_id])
        cluster.wait_until_healthy()
    cluster.stop_nodes([3])
    cluster.stop_nodes([2])
    if not is_control:
        second.update_settings(**{key: cluster.allocate_address() for key in ADDRESS_SETTINGS})
    cluster.restart_nodes([2])
    assert count_acknowledgements(cluster, [1, 2]) == 3
    # The registration of the address follows the controller's election.
    time.sleep(5)
    cluster.kill_nodes([1])
    cluster.start_nodes([3])
    append_count = count_acknowledgements(cluster, [2, 3])
    return append_count < 3, f"nodes 2 and 3 acknowledged {append_count} of 3 appends"


run_scenario(run_test)
