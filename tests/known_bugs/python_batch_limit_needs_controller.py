#!/usr/bin/env python3
"""A Python handle's first append happens while a node is paused, so its DescribeConfigs times out.
After that node has resumed, the handle still builds batches above `max.message.bytes`.

--control: no node is paused.
"""

from concurrent.futures import ThreadPoolExecutor

import forklog

from support.cluster import Cluster
from support.scenario import Verdict, log_message, run_scenario

HANDLE_COUNT = 6


def append_values(topic: forklog.Topic, record_count: int) -> str | None:
    try:
        for index in range(record_count):
            topic.append_record(f"{index:01000}")
        topic.flush()
    except forklog.DeliveryError as error:
        return str(error)
    return None


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("shipments", 1, "max.message.bytes=100000")
    errors = []
    for node_id, node in cluster.nodes.items():
        clients = [
            forklog.Client(cluster.bootstrap_servers, client_id="app") for _ in range(HANDLE_COUNT)
        ]
        topics = [client.get_topic("shipments") for client in clients]
        if not is_control:
            node.pause()
        list(ThreadPoolExecutor(HANDLE_COUNT).map(append_values, topics, [1] * HANDLE_COUNT))
        node.resume()
        cluster.wait_until_healthy()
        errors += filter(None, (append_values(topic, 1000) for topic in topics))
        log_message(f"after node {node_id}: {len(errors)} failed handles")
    return (
        errors,
        f"{len(errors)} of {3 * HANDLE_COUNT} handles fail on a healthy cluster: {errors[:1]}",
    )


run_scenario(run_test)
