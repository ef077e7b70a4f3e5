#!/usr/bin/env python3
"""Other agents' unfinished requests take a replay node's request memory. An agent that appends to
its fork gets no error: the node closes its connection.

--control: the other agents send nothing.
"""

import os
import struct
import time

from known_support import (
    FIRST_REPLAY_NODE_ID,
    build_batch,
    encode_string,
    get_time_ms,
    run_scenario,
    wait_until,
)

AGENT_COUNT, REQUEST_BYTES = 200, 1_000_000


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1, "producer.idempotence.required=false")
    connection = cluster.open_kafka(FIRST_REPLAY_NODE_ID, client_id="agent-main", timeout_s=60)
    configs = {"fork.parent": "orders"}
    wait_until(lambda: not connection.create_topic("draft", -1, configs)["error"], 30, "a fork")
    batch = build_batch([(None, os.urandom(REQUEST_BYTES), get_time_ms(), [])], -1, -1)
    wait_until(lambda: not connection.produce("draft", 0, batch)["error"], 30, "an append")

    others = [
        cluster.open_kafka(FIRST_REPLAY_NODE_ID, client_id=f"agent-{index}")
        for index in range(0 if is_control else AGENT_COUNT)
    ]
    for other in others:
        other.get_metadata("orders")
    for index, other in enumerate(others):
        # The first ones get the memory. Half a second separates its release from later timeouts.
        time.sleep(0.5 if index == 10 else 0)
        header = struct.pack(">ihhi", REQUEST_BYTES, 0, 8, 1) + encode_string(other.client_id)
        other.socket.sendall(header + bytes(40_000))
    time.sleep(0.05)
    start_time = time.monotonic()
    try:
        reply = connection.produce("draft", 0, batch, timeout_ms=30_000)
    except ConnectionError as error:
        return True, f"{error!r} after {time.monotonic() - start_time:.1f} s"
    return False, f"the append got {reply}"


run_scenario(run_test, replay_count=1)
