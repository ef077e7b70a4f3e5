#!/usr/bin/env python3
"""librdkafka writes a topic and a fork with `acks=0`, and then only the fork. A partition's
leader moves back to a restarted node, and the old one still leads another partition of the topic.
The producer gets no signal, so its records are dropped until its next periodic metadata refresh.

--control: the producer writes only the fork.
"""

import time

from confluent_kafka import Producer

from known_support import run_scenario, wait_until

RECORD_COUNT = 50


def run_test(cluster, is_control):
    def get_leaders():
        return cluster.get_metadata("orders")["leaders"]

    cluster.create_topic("orders", 3, "producer.idempotence.required=false")
    cluster.run_json("fork", "create", "what-if", "--parent=orders")
    wait_until(lambda: len(set(get_leaders().values())) == 3, 60, "balanced leaders")
    cluster.stop_node(3)
    wait_until(lambda: 3 not in get_leaders().values(), 60, "the failover")
    producer = Producer({"bootstrap.servers": cluster.get_bootstrap_servers([1, 2]), "acks": 0})

    def send_value(name, partition, value):
        producer.produce(name, value, partition=partition)
        assert producer.flush(30) == 0, f"{value} was not sent to {name} in 30 s"

    for partition in range(3):
        for name in ["what-if"] if is_control else ["orders", "what-if"]:
            send_value(name, partition, "first")
    wait_until(lambda: cluster.read_values("what-if", 2), 30, "the first appends")
    cluster.start_node(3)
    cluster.wait_until_healthy()
    wait_until(lambda: 3 in get_leaders().values(), 60, "the leader's return")
    moved_partition = next(index for index, leader in get_leaders().items() if leader == 3)

    for index in range(RECORD_COUNT):
        send_value("what-if", moved_partition, str(index))
        time.sleep(0.2)
    stored_count = len(set(cluster.read_values("what-if", moved_partition)) - {"first"})
    return stored_count == 0, f"the fork has {stored_count} of {RECORD_COUNT} records"


run_scenario(run_test)
