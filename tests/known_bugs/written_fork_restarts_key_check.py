#!/usr/bin/env python3
"""The check `keys` of a promotion needs more than a request's 6 s, because the parent has received
many records since the fork point. Each append to the fork discards the progress of that check, so a
fork with one append a second is never promoted, although the documents say that the check resumes.

--control: the fork is not written during the promotion.
"""

import threading
import time

from known_support import build_batch, get_time_ms, log_message, run_scenario

FILL_DURATION_S = 25
PROMOTION_TIMEOUT_S = 70
ZSTD_CODEC = 4


def fill_parent(cluster, batch, batch_counts):
    connection = cluster.open_leader("shipments", timeout_s=60)
    deadline = time.monotonic() + FILL_DURATION_S
    while time.monotonic() < deadline:
        batch_counts.append(connection.produce("shipments", 0, batch, 9000)["error"] == 0)


def write_fork(cluster, is_finished):
    while not is_finished.wait(1):
        cluster.append_records("what-if", 0, [{"key": "SHP-7", "value": "rerouted"}])


def run_test(cluster, is_control):
    configs = ["fork.promote.enable=true", "producer.idempotence.required=false"]
    cluster.create_topic("shipments", 1, *configs)
    cluster.run_json("fork", "create", "what-if", "--parent", "shipments")
    cluster.append_records("what-if", 0, [{"key": "SHP-7", "value": "rerouted"}])
    batch = build_batch([(b"SHP-1", b"", get_time_ms(), [])] * 100_000, -1, -1, ZSTD_CODEC)
    batch_counts, is_finished = [], threading.Event()
    fill_parent(cluster, batch, batch_counts)
    log_message(f"the parent has {sum(batch_counts)} batches of {len(batch)} bytes")
    if not is_control:
        threading.Thread(target=write_fork, args=(cluster, is_finished), daemon=True).start()
    statuses, deadline = [], time.monotonic() + PROMOTION_TIMEOUT_S
    while time.monotonic() < deadline and 200 not in statuses:
        status, _ = cluster.send_http(1, "POST", "/v1/forks/what-if/promote", {}, timeout_s=20)
        statuses.append(status)
    is_finished.set()
    return 200 not in statuses, f"the promotion's HTTP statuses are {statuses}"


run_scenario(run_test, storage_count=1)
