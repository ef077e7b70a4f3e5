#!/usr/bin/env python3
"""A producer writes a topic and a fork with `acks=0`. Two appends to the fork arrive 1.5 s apart
after it was created again. The sender's clock is 30 s ahead, and the second reaches the new fork.

--control: the sender's clock is correct.
"""

import time

from known_support import build_batch, get_time_ms, run_scenario


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1, "producer.idempotence.required=false")
    cluster.run_json("fork", "create", "what-if", "--parent=orders")
    connection = cluster.open_leader("what-if")
    send_time_ms = get_time_ms() + (0 if is_control else 30_000)

    def create_batch(value):
        return build_batch([(None, value, send_time_ms, [])], -1, -1)

    for name in "orders", "what-if":
        connection.produce(name, 0, create_batch(b"early"), acks=0)
    time.sleep(0.5)
    cluster.run_json("fork", "drop", "what-if")
    cluster.run_json("fork", "create", "what-if", "--parent=orders")
    for value in b"late-1", b"late-2":
        connection.produce("what-if", 0, create_batch(value), acks=0)
        time.sleep(1.5)
    values = cluster.read_values("what-if")
    assert "late-1" not in values, "even the first late append was stored"
    return "late-2" in values, f"the new fork has {values}"


run_scenario(run_test, storage_count=1)
