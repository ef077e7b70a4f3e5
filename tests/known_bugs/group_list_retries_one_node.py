#!/usr/bin/env python3
"""A listing asks each node for its groups, and repeats only the request that failed. That
node's shards have moved meanwhile to the nodes that have answered, and the list lacks their groups.
The script sends the raw requests, and does not identify itself as Java's client.

--control: no node stops.
"""

import contextlib
import time
from typing import Any

from kafka.protocol.admin import ListGroupsRequest

from support.cluster import Cluster
from support.raw import (
    RawClient,
)
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

GROUP_NAMES = {f"group-{index}" for index in range(30)}


def list_groups(cluster: Cluster, node_id: int) -> set[str]:
    def try_request() -> list[Any]:
        with contextlib.suppress(OSError), contextlib.closing(RawClient(cluster)) as raw:
            connection = raw.connect_node(node_id, timeout_s=10)
            connection.send_requests(ListGroupsRequest(version=1))
            if connection.reader.peek(1):
                response = connection.receive_response()
                return [] if response.error_code else [response]
        return []

    [response] = wait_until(try_request, f"ListGroups of node {node_id}", 30)
    return {group.group_id for group in response.groups}


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    cluster.wait_until_healthy()
    for name in GROUP_NAMES:
        cluster.run_command("group", "reset-offsets", name, "--topic=orders", "--to=start")
    time.sleep(3)
    names_by_node = {node_id: list_groups(cluster, node_id) for node_id in cluster.nodes}
    assert set().union(*names_by_node.values()) == GROUP_NAMES, names_by_node
    node_id = max(names_by_node, key=lambda node_id: len(names_by_node[node_id]))
    if not is_control:
        cluster.kill_nodes([node_id])
        time.sleep(5)
        cluster.start_nodes([node_id])
    names_by_node[node_id] = list_groups(cluster, node_id)
    missing_count = len(GROUP_NAMES - set().union(*names_by_node.values()))
    return missing_count, f"the list lacks {missing_count} of {len(GROUP_NAMES)} groups"


run_scenario(run_test)
