#!/usr/bin/env python3
"""A Python handle's first append happens while a node is paused, so its DescribeConfigs times out.
After that node has resumed, the handle still builds batches above `max.message.bytes`.

--control: no node is paused.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

import forklog
from known_support import log_message, run_scenario

HANDLE_COUNT = 6


def append_values(topic, record_count):
    try:
        for index in range(record_count):
            topic.append_record(f"{index:01000}")
        topic.flush()
    except forklog.DeliveryError as error:
        return str(error)


def run_test(cluster, is_control):
    cluster.create_topic("shipments", 1, "max.message.bytes=100000")
    errors = []
    for node_id, process in cluster.processes.items():
        clients = [
            forklog.Client(cluster.get_bootstrap_servers(), client_id="app")
            for _ in range(HANDLE_COUNT)
        ]
        topics = [client.get_topic("shipments") for client in clients]
        if not is_control:
            process.send_signal(signal.SIGSTOP)
        list(ThreadPoolExecutor(HANDLE_COUNT).map(append_values, topics, [1] * HANDLE_COUNT))
        process.send_signal(signal.SIGCONT)
        cluster.wait_until_healthy()
        errors += filter(None, (append_values(topic, 1000) for topic in topics))
        log_message(f"after node {node_id}: {len(errors)} failed handles")
    return (
        errors,
        f"{len(errors)} of {3 * HANDLE_COUNT} handles fail on a healthy cluster: {errors[:1]}",
    )


run_scenario(run_test)
