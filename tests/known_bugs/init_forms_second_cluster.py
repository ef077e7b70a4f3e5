#!/usr/bin/env python3
"""The only initial node of a three-node cluster is erased, and restarts without seeds while the
others are paused. `cluster init` forms a second cluster on it, which acknowledges records of the
same topic.

--control: the other nodes are not paused.
"""

import shutil
import time

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until


def read_orders(cluster: Cluster, node_ids: list[int]) -> list[str]:
    return cluster.run_text_command("consume", "orders", "--until-end", node_ids=node_ids).split()


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    first_node, peer_ids = cluster.nodes[1], [2, 3]
    peers = [cluster.create_node(i, seed_addresses=first_node.peer_address) for i in peer_ids]
    cluster.set_initial_nodes({1: first_node.peer_address})
    first_node.update_settings(seed_addresses=peers[0].peer_address)
    cluster.start_nodes([*peer_ids, 1])
    cluster.run_text_command("cluster", "init", node_ids=[1])
    cluster.wait_until_healthy()
    wait_until(lambda: not cluster.get_status(peer_ids)["moves"], "the end of all moves")
    cluster.create_topic("orders", 1)
    cluster.run_text_command("produce", "orders", node_ids=peer_ids, input_text="first\n")

    cluster.stop_nodes([1])
    shutil.rmtree(first_node.data_dir)
    first_node.update_settings(seed_addresses=None)
    for node in [] if is_control else peers:
        node.pause()
    cluster.start_nodes([1])
    cluster.run_text_command("cluster", "init", node_ids=[1])
    cluster.wait_until_ready([1])
    result = cluster.attempt_command("topic", "create", "orders", "--partitions=1", node_ids=[1])
    assert is_control or result.returncode == 0, result.stderr
    cluster.run_text_command("produce", "orders", node_ids=[1], input_text="second\n")
    for node in peers:
        node.resume()
    time.sleep(5)
    peer_values = read_orders(cluster, peer_ids)
    assert peer_values[:1] == ["first"], f"the original cluster has {peer_values}"
    # Node 1 can exit when the others reach it.
    if "second" not in peer_values:
        return True, f"node 1 acknowledged 'second', and the others have {peer_values}"
    first_values = read_orders(cluster, [1])
    return first_values != peer_values, f"node 1 has {first_values}, and the others {peer_values}"


run_scenario(run_test, node_count=1, is_started=False, initial_shard_count=1)
