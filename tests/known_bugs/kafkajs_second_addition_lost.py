#!/usr/bin/env python3
"""kafkajs commits without a record after its connection to the coordinator closes once.

Each transaction sends a record for `orders` (1 partition) and an unkeyed one for `audit`
(3 partitions). The proxy closes the connection at the AddPartitionsToTxn of `audit`, if `orders`
has been added.
"""

import time

from support.cluster import Cluster
from support.kafkajs_driver import format_batch, read_values, start_kafkajs
from support.proxy import HookProxy
from support.scenario import Verdict, log_message, run_scenario
from support.tcp_proxy import Link
from support.transactions import start_producer


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    cluster.create_topic("audit", 3)
    cluster.wait_until_healthy()
    time.sleep(3)
    proxy, committed = HookProxy(cluster), []

    def close_at_addition(link: Link, request: bytes) -> bytes | None:
        if b"audit" in request and b"orders" not in request and added:
            proxy.hooks = {}
            return link.close()
        added.append(1)
        return request

    for index in range(24):
        run_steps, added = start_kafkajs(proxy.bootstrap_servers, f"billing-{index}"), []
        proxy.hooks = {} if is_control else {24: close_at_addition}
        batch = format_batch({topic: [{"value": str(index)}] for topic in ["orders", "audit"]})
        results = run_steps("begin()", batch, "transaction.commit()")
        log_message(index, results, "closed" if not (proxy.hooks or is_control) else "")
        if set(results) == {"ok"}:
            committed.append(str(index))
        else:
            start_producer(cluster, f"billing-{index}")
    time.sleep(1)
    stored = {topic: read_values(cluster, topic) for topic in ["orders", "audit"]}
    missing = [
        (topic, value) for topic in stored for value in committed if value not in stored[topic]
    ]
    return missing, f"{len(committed)} commits succeeded; missing records: {missing}"


run_scenario(run_test)
