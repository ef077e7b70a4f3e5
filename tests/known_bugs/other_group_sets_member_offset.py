#!/usr/bin/env python3
"""A topic is dropped and created again while a librdkafka group member processes a batch. Another
group's consumer, also with the default client ID, waits at the end of the new topic. The member's
commit of its old position fails, but the node commits the other consumer's offset for the member's
group. So that group skips all records of the new topic, despite `auto.offset.reset=earliest`.

--control: the other consumer has its own client ID.
"""

import contextlib
import time

from confluent_kafka import Consumer, KafkaException, TopicPartition

from known_support import run_scenario, wait_until

NAME = "orders"
OLD_COUNT = 80
NEW_COUNT = 50


def create_consumer(cluster, config):
    consumer = Consumer(cluster.get_librdkafka_config() | config)
    consumer.subscribe([NAME])
    return consumer


def poll_offsets(consumer, value):
    messages = consumer.consume(1000, 0.3)
    return [m.offset() for m in messages if not m.error() and m.value() == value]


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    time.sleep(3)
    cluster.create_topic(NAME, 1)
    cluster.append_records(NAME, 0, ["old"] * OLD_COUNT)
    config = {"group.id": "billing", "auto.offset.reset": "earliest", "enable.auto.commit": False}
    member = create_consumer(cluster, config)
    wait_until(lambda: OLD_COUNT - 1 in poll_offsets(member, b"old"), 30, "old records are read")
    cluster.run_json("topic", "drop", NAME)
    cluster.create_topic(NAME, 1)
    cluster.append_records(NAME, 0, ["new"] * NEW_COUNT)
    config = {"group.id": "monitor"} | ({"client.id": "monitor"} if is_control else {})
    other = create_consumer(cluster, config)
    wait_until(lambda: poll_offsets(other, b"new") or other.assignment(), 30, "monitor has joined")
    other.poll(2)
    with contextlib.suppress(KafkaException):
        member.commit(offsets=[TopicPartition(NAME, 0, OLD_COUNT)], asynchronous=False)
    committed = member.committed([TopicPartition(NAME, 0)], 10)[0].offset
    offsets, deadline = set(), time.monotonic() + 15
    while len(offsets) < NEW_COUNT and time.monotonic() < deadline:
        offsets.update(poll_offsets(member, b"new"))
    message = f"billing read {len(offsets)} of {NEW_COUNT} new records"
    return len(offsets) < NEW_COUNT, f"{message}; its committed offset was {committed}"


run_scenario(run_test)
