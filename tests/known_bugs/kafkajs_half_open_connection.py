#!/usr/bin/env python3
"""kafkajs commits without a record after a connection ends only on the client's side."""

import socket
import threading
import time

from support.cluster import Cluster
from support.kafkajs_driver import format_send, read_values, start_kafkajs
from support.proxy import HookProxy
from support.scenario import Verdict, log_message, run_scenario
from support.tcp_proxy import Link
from support.transactions import start_producer


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 3)
    cluster.wait_until_healthy()
    time.sleep(3)
    proxy, committed = HookProxy(cluster), []

    def close_client_side(link: Link, request: bytes) -> bytes | None:
        if not proxy.hooks.pop(0, None):
            return request
        link.client.shutdown(socket.SHUT_RDWR)
        if is_control:
            return link.close()
        # The node's side stays open.
        threading.Event().wait()
        return None

    for index in range(14):
        run_steps = start_kafkajs(proxy.bootstrap_servers, f"billing-{index}")
        first = format_send("orders", [{"value": "first", "partition": p} for p in range(3)])
        results = run_steps("begin()", first)
        proxy.hooks = {0: close_client_side}
        values = [f"{index}-a", f"{index}-b"]
        results += run_steps(
            format_send("orders", [{"value": v} for v in values]), "transaction.commit()"
        )
        log_message(index, results)
        if set(results) == {"ok"}:
            committed += values
        else:
            start_producer(cluster, f"billing-{index}")
    time.sleep(1)
    stored = [value for value in read_values(cluster, "orders") if value != "first"]
    wrong = {value: stored.count(value) for value in committed if stored.count(value) != 1}
    return wrong, f"{len(committed) // 2} commits succeeded; counts other than 1: {wrong}"


run_scenario(run_test)
