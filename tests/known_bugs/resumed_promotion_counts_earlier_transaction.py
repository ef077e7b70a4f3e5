#!/usr/bin/env python3
"""Trigger: an earlier promotion took a transaction in partition 2. The next one has a plain record
in partition 0 and a transaction in partition 1. Its node dies after partition 0, the parent gets a
conflicting record in partition 1, and the client repeats the request.

Expected: `partial`, since "Transactions that an earlier promotion has taken do not count".
Actual: the fork overwrites production's record, although no transaction is split.

--control: there is no earlier promotion.
"""

import contextlib

from support.cluster import Cluster
from support.http import create_random_value, get_records_path
from support.scenario import Verdict, log_message, run_scenario
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until

ATTEMPT_COUNT = 6


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api, node_id = cluster.open_failover_http(cluster.storage_nodes), min(cluster.replay_nodes)
    producer, padding = start_producer(cluster, "writer", log_level=0), create_random_value(500_000)
    cluster.create_topic("orders", 3, "fork.promote.enable=true")

    def read_values(partition: int) -> list[str]:
        path = get_records_path("orders", partition)
        page = api.fetch_json("GET", path, offset=-20, max_value_bytes=20)
        return [item["value"] for item in page["records"] if item["key"] == f"{fork}-{partition}"]

    def commit_transaction(padding_counts: dict[int, int]) -> None:
        producer.begin_transaction()
        for partition, padding_count in padding_counts.items():
            for _ in range(padding_count):
                producer.produce(fork, padding, partition=partition)
            producer.produce(fork, "fork", f"{fork}-{partition}", partition)
        producer.commit_transaction(TIMEOUT_S)
        body = {"dry_run": True}
        wait_until(lambda: api.send_request("POST", path, body).status == 200, "the markers")

    for index in range(ATTEMPT_COUNT):
        api.create_fork(fork := f"plan-{index}", "orders")
        path, headers = f"/v1/forks/{fork}/promote", {"Forklog-Request-Id": fork}
        producer.list_topics(fork, TIMEOUT_S)
        if not is_control:
            commit_transaction({2: 0})
            api.fetch_json("POST", path, {})
        api.append_records(fork, [{"key": f"{fork}-0", "value": "fork"}], 0)
        commit_transaction({1: 15})
        with contextlib.closing(cluster.open_http(node_id).open_connection()) as connection:
            connection.request("POST", path, "{}", headers)
            wait_until(lambda: read_values(0), "partition 0 of the promotion", interval_s=0.002)
            cluster.replay_nodes[node_id].pause()
            api.append_records("orders", [{"key": f"{fork}-1", "value": "production"}], 1)
            cluster.kill_nodes([node_id])

        report = api.send_request("POST", path, {}, headers).parse_json()
        values = [read_values(partition) for partition in range(2)]
        log_message(report["status"], values)
        if values[1] == ["production", "fork"]:
            return True, f"{report['status']}: {report['message']}"
        cluster.restart_nodes([node_id])
    return False, "no record of production is overwritten"


run_scenario(run_test, replay_node_count=1)
