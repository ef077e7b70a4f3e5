#!/usr/bin/env python3
"""A continuous fork stops at the pin budget. A kafka-python consumer raises an error at the end of
its shortest partition, before it has returned the records of the other.

--control: the consumer is assigned only the longer partition.
"""

import time

from kafka import KafkaConsumer, TopicPartition
from kafka.errors import KafkaError

from support.cluster import Cluster
from support.http import create_random_value
from support.scenario import Verdict, run_scenario


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    cluster.create_topic("orders", 2, "retention.ms=1000")
    cluster.run_command("fork", "create", "shadow", "--parent=orders", "--mode=continuous")
    api.append_values("orders", ["only"])
    deadline = time.monotonic() + 90
    while not api.fetch_json("GET", "/v1/forks/shadow").get("is_stopped"):
        assert time.monotonic() < deadline, "the fork has not stopped in 90 s"
        api.append_values("orders", [create_random_value(10_000) for _ in range(20)], 1)
        time.sleep(0.1)

    consumer = KafkaConsumer(
        bootstrap_servers=cluster.bootstrap_servers, auto_offset_reset="earliest"
    )
    partitions = [TopicPartition("shadow", index) for index in ([1] if is_control else [0, 1])]
    consumer.assign(partitions)
    expected_count, record_count = sum(consumer.end_offsets(partitions).values()), 0
    deadline = time.monotonic() + 30
    try:
        while record_count < expected_count:
            assert time.monotonic() < deadline, f"only {record_count} records in 30 s"
            record_count += sum(map(len, consumer.poll(100).values()))
    except KafkaError as error:
        if "PolicyViolation" not in str(error):
            raise
        return True, f"{error!r} after {record_count} of {expected_count} records"
    return False, f"the consumer has all {expected_count} records"


run_scenario(run_test, node_count=1, disk_limit_mb=64, initial_shard_count=1)
