#!/usr/bin/env python3
"""kafkajs commits without a record after its connection closes at a transaction's first addition.

Each transaction sends a record for `orders` (1 partition) and an unkeyed one for `audit`
(3 partitions). The proxy closes the connection at the first AddPartitionsToTxn, and delays
the send's second FindCoordinator by 50 ms, so the other addition uses a new connection.
--control: only the delay. --no-delay: only the close.
"""

import json
import sys
import time

from support.cluster import Cluster
from support.kafkajs_driver import read_values, start_kafkajs
from support.proxy import HookProxy
from support.scenario import Verdict, log_message, run_scenario
from support.tcp_proxy import Link
from support.transactions import start_producer

FIND_COORDINATOR, ADD_PARTITIONS_TO_TXN = 10, 24
TRANSACTION_COUNT = 60
TOPICS = ["audit", "orders"]


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    cluster.create_topic("audit", 3)
    cluster.wait_until_healthy()
    time.sleep(3)
    proxy, committed, lookups = HookProxy(cluster), [], []

    def close_at_addition(link: Link, request: bytes) -> bytes | None:
        proxy.hooks.pop(ADD_PARTITIONS_TO_TXN, None)
        return request if is_control else link.close()

    def delay_lookup(_: Link, request: bytes) -> bytes:
        lookups.append(request)
        if len(lookups) == 2 and "--no-delay" not in sys.argv:
            time.sleep(0.05)
        return request

    for index in range(TRANSACTION_COUNT):
        proxy.hooks = {}
        run_steps = start_kafkajs(proxy.bootstrap_servers, f"billing-{index}")
        results = run_steps("begin()")
        lookups.clear()
        proxy.hooks = {ADD_PARTITIONS_TO_TXN: close_at_addition, FIND_COORDINATOR: delay_lookup}
        entries = [{"topic": topic, "messages": [{"value": str(index)}]} for topic in TOPICS]
        batch = f"transaction.sendBatch({json.dumps({'topicMessages': entries})})"
        results += run_steps(batch, "transaction.commit()")
        log_message(index, results)
        if set(results) == {"ok"}:
            committed.append(str(index))
        else:
            start_producer(cluster, f"billing-{index}")
    time.sleep(1)
    stored = {topic: read_values(cluster, topic) for topic in TOPICS}
    counts = {(topic, value): stored[topic].count(value) for topic in TOPICS for value in committed}
    wrong = {key: count for key, count in counts.items() if count != 1}
    return wrong, f"{len(committed)} commits succeeded; counts other than 1: {wrong}"


run_scenario(run_test)
