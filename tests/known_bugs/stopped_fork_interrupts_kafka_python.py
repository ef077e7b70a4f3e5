#!/usr/bin/env python3
"""A continuous fork stops at the pin budget. A kafka-python consumer raises an error at the end of
its shortest partition, before it has returned the records of the other.

--control: the consumer is assigned only the longer partition.
"""

import time

from kafka import KafkaConsumer, TopicPartition
from kafka.errors import KafkaError

from known_support import create_random_value, run_scenario


def run_test(cluster, is_control):
    cluster.create_topic("orders", 2, "retention.ms=1000")
    cluster.run_json("fork", "create", "shadow", "--parent=orders", "--mode=continuous")
    cluster.append_records("orders", 0, ["only"])
    deadline = time.monotonic() + 90
    while not cluster.call_http("GET", "/v1/forks/shadow")[1].get("is_stopped"):
        assert time.monotonic() < deadline, "the fork has not stopped in 90 s"
        cluster.append_records("orders", 1, [create_random_value(10_000) for _ in range(20)])
        time.sleep(0.1)

    consumer = KafkaConsumer(
        bootstrap_servers=cluster.get_bootstrap_servers(), auto_offset_reset="earliest"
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


run_scenario(run_test, storage_count=1, settings=["disk_limit_mb=64", "initial_shard_count=1"])
