#!/usr/bin/env python3
"""A listing asks each node for its groups, and repeats only the request that failed. That
node's shards have moved meanwhile to the nodes that have answered, and the list lacks their groups.
The script sends the raw requests, and does not identify itself as Java's client.

--control: no node stops.
"""

import contextlib
import time

from known_support import run_scenario, wait_until

GROUP_NAMES = {f"group-{index}" for index in range(30)}


def list_groups(cluster, node_id):
    def try_request():
        with contextlib.suppress(OSError), contextlib.closing(cluster.open_kafka(node_id)) as peer:
            reply = peer.call(16, 1, b"")
            if reply.read("ih")[1] == 0:
                return [reply.read_array(lambda: (reply.read_string(), reply.read_string()))]
        return None

    return {name for name, _ in wait_until(try_request, 30, f"ListGroups of node {node_id}")[0]}


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.wait_until_healthy()
    for name in GROUP_NAMES:
        cluster.run_json("group", "reset-offsets", name, "--topic=orders", "--to=start")
    time.sleep(3)
    names_by_node = {node_id: list_groups(cluster, node_id) for node_id in cluster.node_ids}
    assert set().union(*names_by_node.values()) == GROUP_NAMES, names_by_node
    node_id = max(names_by_node, key=lambda node_id: len(names_by_node[node_id]))
    if not is_control:
        cluster.stop_node(node_id)
        time.sleep(5)
        cluster.start_node(node_id)
    names_by_node[node_id] = list_groups(cluster, node_id)
    missing_count = len(GROUP_NAMES - set().union(*names_by_node.values()))
    return missing_count, f"the list lacks {missing_count} of {len(GROUP_NAMES)} groups"


run_scenario(run_test)
