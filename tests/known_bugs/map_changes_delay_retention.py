#!/usr/bin/env python3
"""Retention falls behind while unrelated topics are created 30 to 40 times a second.

`--control` creates no topics.
"""

import threading
import time

from confluent_kafka import Producer

from known_support import run_scenario
from routing_harness import Client, get_time_ms

PARTITION_COUNT = 2000
RETENTION_S = 8
OBSERVATION_S = 45
CHANGE_INTERVAL_S = 0.01


def run_test(cluster, is_control):
    client, is_finished, created_names = Client(cluster), threading.Event(), []
    client.create_topic("events", PARTITION_COUNT, {"retention.ms": RETENTION_S * 1000})

    def produce_records():
        producer = Producer(
            cluster.get_librdkafka_config() | {"enable.idempotence": True, "linger.ms": 50}
        )
        while not is_finished.wait(1):
            for partition in range(PARTITION_COUNT):
                producer.produce("events", bytes(1000), partition=partition)
            producer.poll(0)

    def create_topics():
        admin = Client(cluster)
        while not is_control and not is_finished.wait(CHANGE_INTERVAL_S):
            created_names.append(f"unrelated-{len(created_names)}")
            admin.create_topic(created_names[-1])

    def get_oldest_ages_s():
        timestamps = [
            client.call("list_offset", "events", partition, 0)["timestamp"]
            for partition in range(6)
        ]
        return [
            round((get_time_ms() - timestamp) / 1000) if timestamp > 0 else 0
            for timestamp in timestamps
        ]

    threads = [threading.Thread(target=target) for target in (produce_records, create_topics)]
    [thread.start() for thread in threads], time.sleep(OBSERVATION_S)
    ages_s = get_oldest_ages_s()
    is_finished.set(), [thread.join() for thread in threads]
    time.sleep(6)
    later_ages_s = get_oldest_ages_s()
    return (
        max(ages_s) > RETENTION_S + 10,
        f"the oldest records of 6 partitions are {ages_s} s old, with a retention of "
        f"{RETENTION_S} s, after {len(created_names)} creations; 6 s after the last, "
        f"{later_ages_s}",
    )


run_scenario(
    run_test,
    settings=[
        "memory_limit_mb=128",
        "initial_shard_count=6",
        "fork_threads=2",
        "segment_size_kb=256",
    ],
)
