#!/usr/bin/env python3
"""A kafkajs commit is refused after its coordinator has moved away and back between transactions.

Node 3 is restarted twice, and no transaction is open meanwhile. Each producer commits after each
move, on new connections. A node that coordinates it for the second time still has its old
checkpoint, so it counts the lookups of the transactions that another node has coordinated.
--control: no producer commits between the two restarts.
"""

import time

from support.cluster import Cluster
from support.kafkajs_driver import format_send, start_kafkajs
from support.scenario import Verdict, log_message, run_scenario

PRODUCER_COUNT = 8
SEND = format_send("orders", [{"partition": index, "value": "order"} for index in range(2)])


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 2)
    cluster.wait_until_healthy()
    time.sleep(3)
    servers = cluster.get_bootstrap_servers([1, 2])
    producers = [start_kafkajs(servers, f"billing-{index}") for index in range(PRODUCER_COUNT)]

    def commit_transactions() -> list[str]:
        results = []
        for run_steps in producers:
            steps = ("producer.connect()", "begin()", SEND, "transaction.commit()")
            *earlier_results, result = run_steps(*steps)
            assert set(earlier_results) == {"ok"}, earlier_results
            assert run_steps("producer.disconnect()") == ["ok"]
            results.append(result)
        log_message(results)
        return results

    cluster.stop_nodes([3])
    time.sleep(4)
    assert set(commit_transactions()) == {"ok"}
    cluster.restart_nodes([3])
    cluster.wait_until_healthy()
    time.sleep(12)
    if not is_control:
        assert set(commit_transactions()) == {"ok"}
    cluster.stop_nodes([3])
    time.sleep(4)
    results = commit_transactions()
    return "INVALID_TXN_STATE" in results, f"commits: {results}"


run_scenario(run_test)
