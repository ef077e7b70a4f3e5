#!/usr/bin/env python3
"""The check `keys` of a promotion needs more than a request's 6 s, because the parent has received
many records since the fork point. Each append to the fork discards the progress of that check, so a
fork with one append a second is never promoted, although the documents say that the check resumes.

--control: the fork is not written during the promotion.
"""

import threading
import time

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.raw import (
    ErrorCode,
    RawClient,
    build_batch,
)
from support.scenario import Verdict, log_message, run_scenario

FILL_DURATION_S = 25
PROMOTION_TIMEOUT_S = 70


def fill_parent(cluster: Cluster, batch: bytes, batch_counts: list[bool]) -> None:
    connection = RawClient(cluster).connect_leader("shipments")
    deadline = time.monotonic() + FILL_DURATION_S
    while time.monotonic() < deadline:
        result = connection.produce_batch("shipments", batch, version=8, timeout_ms=9000)
        batch_counts.append(result.error_code == ErrorCode.NONE)


def write_fork(cluster: Cluster, is_finished: threading.Event) -> None:
    while not is_finished.wait(1):
        cluster.open_failover_http().append_records(
            "what-if", [{"key": "SHP-7", "value": "rerouted"}]
        )


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    configs = ["fork.promote.enable=true", "producer.idempotence.required=false"]
    cluster.create_topic("shipments", 1, *configs)
    cluster.run_command("fork", "create", "what-if", "--parent", "shipments")
    cluster.open_failover_http().append_records("what-if", [{"key": "SHP-7", "value": "rerouted"}])
    batch = build_batch(
        [b""] * 100_000, key=b"SHP-1", codec="zstd", timestamps=[get_time_ms()] * 100_000
    )
    batch_counts, is_finished = [], threading.Event()
    fill_parent(cluster, batch, batch_counts)
    log_message(f"the parent has {sum(batch_counts)} batches of {len(batch)} bytes")
    if not is_control:
        threading.Thread(target=write_fork, args=(cluster, is_finished), daemon=True).start()
    statuses, deadline = [], time.monotonic() + PROMOTION_TIMEOUT_S
    while time.monotonic() < deadline and 200 not in statuses:
        response = cluster.open_http(1).send_request("POST", "/v1/forks/what-if/promote", {})
        statuses.append(response.status)
    is_finished.set()
    return 200 not in statuses, f"the promotion's HTTP statuses are {statuses}"


run_scenario(run_test, node_count=1)
