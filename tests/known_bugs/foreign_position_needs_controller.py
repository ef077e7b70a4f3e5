#!/usr/bin/env python3
"""A librdkafka consumer of a topic with a reused name is assigned a position with the epoch of a
dropped topic of another name. The controller is down, so the consumer starts at the first record.

--control: the controller stays up.
"""

import contextlib
import time

from confluent_kafka import Consumer, TopicPartition

from known_support import run_scenario

OFFSET = 3


def read_first_message(cluster, position, node_ids=None):
    config = {"group.id": "billing", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    with contextlib.closing(Consumer(cluster.get_librdkafka_config(node_ids) | config)) as consumer:
        consumer.assign([position])
        message = consumer.poll(60)
    assert message and not message.error(), f"no record at {position}"
    return message


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    time.sleep(4)
    cluster.create_topic("other", 1)
    cluster.append_records("other", 0, ["old"])
    epoch = read_first_message(cluster, TopicPartition("other", 0, 0)).leader_epoch()
    cluster.create_topic("orders", 14)
    for name in ("other", "orders"):
        cluster.run_json("topic", "drop", name)
    cluster.create_topic("orders", 14)
    voter_ids = set(cluster.get_status()["controller_replicas"])
    replicas = cluster.get_metadata("orders")["replicas"]
    partition = next(p for p, node_ids in replicas.items() if voter_ids.isdisjoint(node_ids))
    cluster.append_records("orders", partition, ["new"] * 2 * OFFSET)
    if not is_control:
        for node_id in voter_ids:
            cluster.stop_node(node_id)
        time.sleep(5)
    position = TopicPartition("orders", partition, OFFSET, leader_epoch=epoch)
    offset = read_first_message(cluster, position, replicas[partition]).offset()
    return offset != OFFSET, f"the consumer started at offset {offset} instead of {OFFSET}"


run_scenario(run_test, storage_count=7, settings=["initial_shard_count=14"])
