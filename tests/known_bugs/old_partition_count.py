#!/usr/bin/env python3
"""Nodes 4 and 5 are cut off while a topic gains partitions. A librdkafka producer that starts
afterwards on one of them gets the old count, and appends a key to another partition than its peers.

--control: no link is cut.
"""

import time

from confluent_kafka import Producer

from known_support import run_scenario

OLD_COUNT, NEW_COUNT = 10, 11


def produce_keys(cluster, node_id):
    """Returns the partition of each key that was acknowledged within 10 s."""
    partitions = {}

    def record_delivery(error, message):
        if error is None:
            partitions[message.key()] = message.partition()

    producer = Producer(cluster.get_librdkafka_config([node_id]) | {"enable.idempotence": True})
    for index in range(100):
        producer.produce("orders", b"value", f"key-{index}", on_delivery=record_delivery)
    producer.flush(10)
    producer.purge()
    return partitions


def run_test(cluster, is_control):
    cluster.create_topic("orders", OLD_COUNT)
    cluster.wait_until_healthy()
    if not is_control:
        cluster.cut_links([1, 2, 3], [4, 5])
    time.sleep(3)
    cluster.run_json("topic", "add-partitions", "orders", "--total", NEW_COUNT, node_ids=[1])
    time.sleep(1)
    actual = produce_keys(cluster, 4)
    for node_id in cluster.node_ids:
        cluster.flush_rules(node_id)
    cluster.wait_until_healthy()
    expected = produce_keys(cluster, 1)
    assert len(expected) == 100, f"only {len(expected)} keys were acknowledged without a cut"
    count = sum(expected[key] != partition for key, partition in actual.items())
    return count, f"{count} of {len(actual)} keys that node 4 acknowledged are in a wrong partition"


run_scenario(run_test, storage_count=5, use_namespaces=True, settings=["initial_shard_count=10"])
