#!/usr/bin/env python3
"""Eight clients each send the start of a 15 MB request, and stall. Another client's append of 3 MB
to a topic waits 2 s for each of them.

--control: no client stalls.
"""

import os
import struct
import time

from support.cluster import Cluster
from support.raw import (
    ErrorCode,
    RawClient,
    build_batch,
)
from support.scenario import Verdict, run_scenario

STALLED_CLIENT_COUNT, LATENCY_LIMIT_S = 8, 8


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    raw = RawClient(cluster)
    cluster.create_topic("orders", 1, "producer.idempotence.required=false")
    batch = build_batch([os.urandom(3_000_000)])
    connection = raw.connect_leader("orders")
    stalled_connections = [raw.connect_node() for _ in range(STALLED_CLIENT_COUNT)]
    request_start = struct.pack(">ihhih", 15_000_000, 0, 9, 1, 0) + bytes(40_000)
    for stalled_connection in [] if is_control else stalled_connections:
        stalled_connection.socket.sendall(request_start)
    time.sleep(0.5)
    start_time = time.monotonic()
    reply = connection.produce_batch("orders", batch, version=8, timeout_ms=60_000)
    latency_s = time.monotonic() - start_time
    assert reply.error_code == ErrorCode.NONE, reply
    return latency_s > LATENCY_LIMIT_S, f"the append took {latency_s:.1f} s"


run_scenario(run_test, node_count=1)
