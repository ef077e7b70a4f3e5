#!/usr/bin/env python3
"""One agent's classic heartbeats take a node past `memory_limit_mb`.

Each heartbeat of about 70 bytes allocates one tracked use for each subscribed name, in an
unbounded queue that is drained every 500 ms. The agent has 6 members, each with 33,000 missing
names and 8 connections. With --control each member subscribes to 1 name.
"""

import threading
import time

from suspects_harness import run_scenario

MEMORY_LIMIT_MB, GROUP_COUNT, CONNECTIONS_PER_GROUP, DURATION_S = 1024, 6, 8, 20


def run(cluster, is_control):
    stop_event, error_codes, threads = threading.Event(), [], []

    def send_heartbeats(identity):
        connection = cluster.open_kafka(1, client_id="agent-b", timeout_s=30)
        while not stop_event.is_set():
            error_codes.append(connection.send_heartbeat(*identity)["error"])

    for index in range(GROUP_COUNT):
        connection = cluster.open_kafka(1, client_id="agent-b", timeout_s=30)
        member = connection.join_group(
            f"wide-{index}", [f"missing-{i}" for i in range(1 if is_control else 33_000)]
        )
        assert member["error"] == 0, member
        identity = (f"wide-{index}", member["generation"], member["member_id"])
        assert connection.sync_group(*identity)["error"] == 0
        threads += [
            threading.Thread(target=send_heartbeats, args=(identity,), daemon=True)
            for _ in range(CONNECTIONS_PER_GROUP)
        ]
    initial_mb, start_time = cluster.get_peak_resident_mb(1), time.monotonic()
    for thread in threads:
        thread.start()
    while (
        time.monotonic() - start_time < DURATION_S
        and cluster.get_peak_resident_mb(1) < 3 * MEMORY_LIMIT_MB
    ):
        time.sleep(0.05)
    stop_event.set()
    for thread in threads:
        thread.join()
    peak_mb = cluster.get_peak_resident_mb(1)
    return peak_mb > MEMORY_LIMIT_MB, (
        f"{len(error_codes)} heartbeats in {time.monotonic() - start_time:.0f} s, with the "
        f"error codes {set(error_codes)}, "
        f"took the node from {initial_mb} to {peak_mb} MiB; the limit is {MEMORY_LIMIT_MB}"
    )


run_scenario(
    run, storage_count=1, settings=[f"memory_limit_mb={MEMORY_LIMIT_MB}", "fork_threads=4"]
)
