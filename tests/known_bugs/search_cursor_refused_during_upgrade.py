#!/usr/bin/env python3
"""Trigger: in a rolling upgrade from release 0.4, a search meets an open transaction on an
upgraded node, and its next page goes to a node of release 0.4.

Expected: the search continues, since the cluster is still at protocol version 6.
Actual: HTTP 400, "cursor is not a next_cursor of a search", which no client repeats.

--control: no transaction is open.
"""

import itertools
import os

from support.cluster import Cluster, get_binary
from support.scenario import Verdict, run_scenario
from support.transactions import start_producer, write_value

PATH = "/v1/topics/orders/search"


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    for node in cluster.nodes.values():
        node.command[0] = os.environ["FORKLOG_RELEASE_0_4_BINARY"]
    cluster.initialize()
    cluster.create_topic("orders", 1)
    cluster.open_failover_http().append_records("orders", [{"key": "k", "value": "v"}] * 10)
    for node_id in (2, 3):
        cluster.kill_nodes([node_id])
        cluster.nodes[node_id].command[0] = str(get_binary())
        cluster.restart_nodes([node_id])
    producer = start_producer(cluster, "writer", log_level=0)
    if not is_control:
        write_value(producer, "orders", b"open")
    statuses = {}
    for first_id, second_id in itertools.product([1, 2], repeat=2):
        page = cluster.open_failover_http([first_id]).fetch_json("GET", PATH, key="k", limit=2)
        query = {"key": "k", "limit": 2, "cursor": page["next_cursor"]}
        response = cluster.open_failover_http([second_id]).send_request("GET", PATH, **query)
        statuses[first_id, second_id] = response.status
    return 400 in statuses.values(), f"statuses by the nodes of both pages: {statuses}"


run_scenario(run_test, is_started=False)
