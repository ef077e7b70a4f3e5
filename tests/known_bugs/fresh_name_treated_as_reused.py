#!/usr/bin/env python3
"""Names share 4,096 epoch buckets, and an unrelated fork in the bucket of the new name `replay` was
dropped. A consumer is assigned a position on `replay` that it read from a grandparent, which is
dropped too. `replay` has the same records, but the consumer restarts at offset 0.

--control: the unrelated fork's name is in another bucket.
"""

import itertools

from confluent_kafka import Consumer, TopicPartition

from known_support import run_scenario

NAME, POSITION = "replay", 7


def compute_bucket(name):
    value = 0
    for byte in name.encode():
        value = (value * 31 + byte) % 2**32
    return value % 4096


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.append_records("orders", 0, [str(index) for index in range(10)])
    names = (f"agent-run-{index}" for index in itertools.count())
    other = next(n for n in names if (compute_bucket(n) == compute_bucket(NAME)) != is_control)
    cluster.run_json("fork", "create", other, "--parent=orders")
    cluster.run_json("fork", "drop", other)
    for name, parent in ("grandparent", "orders"), ("parent", "grandparent"), (NAME, "parent"):
        cluster.run_json("fork", "create", name, "--parent", parent)

    config = cluster.get_librdkafka_config() | {"group.id": "reader", "enable.auto.commit": False}
    consumer = Consumer(config)
    consumer.assign([TopicPartition("grandparent", 0, POSITION - 1)])
    epoch = consumer.poll(20).leader_epoch()
    consumer.close()
    cluster.run_json("fork", "drop", "grandparent")
    consumer = Consumer(config)
    consumer.assign([TopicPartition(NAME, 0, POSITION, leader_epoch=epoch)])
    message = consumer.poll(20)
    assert message is not None and message.error() is None, message and message.error()
    return message.offset() != POSITION, f"assigned {POSITION}, it started at {message.offset()}"


run_scenario(run_test, storage_count=1)
