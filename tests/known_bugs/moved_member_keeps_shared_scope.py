#!/usr/bin/env python3
"""Two static members consume the fork `plan-a`, and one then subscribes to the fork `plan-b`
instead. A member with its instance ID starts on `plan-a`, and fences it.

--control: the first member subscribes only to `plan-b`.
"""

import time
from collections.abc import Mapping

from confluent_kafka import Consumer

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario

# More than two heartbeat intervals.
POLL_DURATION_S = 8


def poll_errors(consumers: Mapping[str, Consumer]) -> list[str]:
    errors, deadline = [], time.monotonic() + POLL_DURATION_S
    while time.monotonic() < deadline:
        for name, consumer in consumers.items():
            message = consumer.poll(0.1)
            if message is not None and message.error():
                errors.append(f"the consumer of {name} got: {message.error().str()}")
    return errors


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("shipments", 2)
    for name in ("plan-a", "plan-b"):
        cluster.run_command("fork", "create", name, "--parent=shipments")
    config = {
        "bootstrap.servers": cluster.bootstrap_servers,
        "group.id": "router",
        "group.instance.id": "router-0",
    }
    first, second = Consumer(config), Consumer(config)
    other = Consumer(config | {"group.instance.id": "router-1"})
    other.subscribe(["plan-a"])
    for name in ["plan-b"] if is_control else ["plan-a", "plan-b"]:
        first.subscribe([name])
        errors = poll_errors({name: first, "router-1": other})
        assert not errors and {entry.topic for entry in first.assignment()} == {name}, errors
    second.subscribe(["plan-a"])
    errors = poll_errors({"plan-b": first, "plan-a": second, "router-1": other})
    counts = [len(consumer.assignment()) for consumer in (first, second)]
    return bool(errors), f"the members have {counts} partitions; errors: {errors}"


run_scenario(run_test, node_count=1)
