#!/usr/bin/env python3
"""A topic gains a partition under a group's only kafka-python member, whose `poll` then times out
during the join. The join finishes in the background, and no later `poll` applies its assignment.

--control: `poll` has a timeout that the join fits in.
"""

import time

from kafka import KafkaConsumer

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

OBSERVATION_S = 15


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    cluster.create_topic("orders", 1)
    api.append_values("orders", ["first"])
    consumer = KafkaConsumer(
        "orders",
        bootstrap_servers=cluster.bootstrap_servers,
        group_id="billing",
        auto_offset_reset="earliest",
        metadata_max_age_ms=1000,
    )
    next(consumer)
    cluster.run_command("topic", "add-partitions", "orders", "--total=2")
    api.append_values("orders", ["second"], 1)
    wait_until(lambda: len(consumer.partitions_for_topic("orders")) == 2, "the new metadata")
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        if consumer.poll(5000 if is_control else 1):
            return False, "the consumer has read the added partition"
    return True, f"no record in {OBSERVATION_S} s, with the assignment {consumer.assignment()}"


run_scenario(run_test, node_count=1)
