#!/usr/bin/env python3
"""Trigger: a promotion's node dies after one partition of a transaction has entered the parent. The
parent gets a conflicting record, the fork gets one more record, and the client repeats the request.

Expected: "The other partitions with transactions enter too" (committed-reads.md).
Actual: each repetition answers `partial`, and the parent keeps half of the transaction.

--control: the fork gets no further record.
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
        commit_transaction({0: 0, 1: 15})
        with contextlib.closing(cluster.open_http(node_id).open_connection()) as connection:
            connection.request("POST", path, "{}", headers)
            wait_until(lambda: read_values(0), "partition 0 of the promotion", interval_s=0.002)
            cluster.replay_nodes[node_id].pause()
            api.append_records("orders", [{"key": f"{fork}-1", "value": "production"}], 1)
            cluster.kill_nodes([node_id])
        if not is_control:
            api.append_records(fork, [{"key": "note", "value": "later"}], 2)
        report = api.send_request("POST", path, {}, headers).parse_json()
        values = [read_values(partition) for partition in range(2)]
        log_message(report["status"], values)
        if "fork" not in values[1]:
            status = api.send_request("POST", path, {}).parse_json()["status"]
            return True, f"{report['message']}; a new request ID gets {status}"
        cluster.restart_nodes([node_id])
    return False, "each transaction is whole"


run_scenario(run_test, replay_node_count=1)
