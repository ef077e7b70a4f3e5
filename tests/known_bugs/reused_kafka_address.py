#!/usr/bin/env python3
"""A node stops, and a node of another cluster takes its Kafka address. A running librdkafka
producer without idempotence dials that address, and the other cluster acknowledges its record.

--control: the other cluster has its own address.
"""

from confluent_kafka import Producer

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    run_cli,
    run_test,
    wait_until_healthy,
)


def start_node(node):
    wait_until_healthy([node.start()])
    config = "producer.idempotence.required=false"
    run_cli([node], "topic", "create", "orders", "--partitions", 2, "--config", config)
    return node


def check_reused_address(directory):
    own_node = start_node(Node(directory, 1, 0, "own", cluster_id="production"))
    other_node = start_node(Node(directory, 1, 1, "other", cluster_id="staging"))
    producer = Producer({"bootstrap.servers": own_node.kafka_address})
    producer.produce("orders", b"first", partition=0)
    if producer.flush(20):
        raise HarnessError("the first record was not acknowledged")
    own_node.stop()
    other_node.stop()
    if not IS_CONTROL:
        other_node.kafka_address = own_node.kafka_address
    wait_until_healthy([other_node.start()])
    errors = []
    producer.produce("orders", b"second", partition=1, on_delivery=lambda e, _: errors.append(e))
    producer.flush(15)
    values = run_cli([other_node], "consume", "orders", "--until-end").stdout.split()
    return bool(values), f"the other cluster has {values}; the delivery errors are {errors}"


run_test(check_reused_address)
