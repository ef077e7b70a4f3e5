#!/usr/bin/env python3
"""A librdkafka producer is older than a topic whose name was reused. It purges a queued record, and
its next records fail with INVALID_RECORD, although they are valid and repeat nothing.

--control: the name is not reused.
"""

import time

from confluent_kafka import Producer

from known_support import run_scenario


def send_values(producer, topic, values):
    reports = []
    for value in values:
        producer.produce(
            topic,
            value,
            partition=0,
            on_delivery=lambda error, message: reports.append(
                error.name() if error else message.offset()
            ),
        )
    assert producer.flush(20) == 0
    return reports


def run_test(cluster, is_control):
    cluster.create_topic("other", 1), cluster.create_topic("orders", 1)
    config = {"enable.idempotence": True, "linger.ms": 500}
    producer = Producer(cluster.get_librdkafka_config() | config)
    assert send_values(producer, "other", [b"first"]) == [0]
    if not is_control:
        cluster.run_json("topic", "drop", "orders")
        cluster.create_topic("orders", 1)
    assert send_values(producer, "orders", [b"first"]) == [0]
    producer.produce("orders", b"purged", partition=0)
    time.sleep(0.05)
    producer.purge()
    time.sleep(1)
    producer.poll(0)
    reports = send_values(producer, "orders", [b"value-%d" % index for index in range(5)])
    return reports != [1, 2, 3, 4, 5], f"the reports after the purge are {reports}"


run_scenario(run_test, storage_count=1)
