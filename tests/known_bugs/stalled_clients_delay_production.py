#!/usr/bin/env python3
"""Eight clients each send the start of a 15 MB request, and stall. Another client's append of 3 MB
to a topic waits 2 s for each of them.

--control: no client stalls.
"""

import os
import struct
import time

from known_support import build_batch, get_time_ms, run_scenario

STALLED_CLIENT_COUNT, LATENCY_LIMIT_S = 8, 8


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1, "producer.idempotence.required=false")
    batch = build_batch([(None, os.urandom(3_000_000), get_time_ms(), [])], -1, -1)
    connection = cluster.open_leader("orders", timeout_s=60)
    stalled_connections = [cluster.open_kafka(1) for _ in range(STALLED_CLIENT_COUNT)]
    request_start = struct.pack(">ihhih", 15_000_000, 0, 9, 1, 0) + bytes(40_000)
    for stalled_connection in [] if is_control else stalled_connections:
        stalled_connection.socket.sendall(request_start)
    time.sleep(0.5)
    start_time = time.monotonic()
    reply = connection.produce("orders", 0, batch, timeout_ms=60_000)
    latency_s = time.monotonic() - start_time
    assert reply["error"] == 0, reply
    return latency_s > LATENCY_LIMIT_S, f"the append took {latency_s:.1f} s"


run_scenario(run_test, storage_count=1)
