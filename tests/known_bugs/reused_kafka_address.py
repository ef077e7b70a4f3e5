#!/usr/bin/env python3
"""A node stops, and a node of another cluster takes its Kafka address. A running librdkafka
producer dials that address, and the other cluster acknowledges its first record for a partition.

--control: the other cluster has its own address.
"""

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    create_producer,
    run_cli,
    run_test,
    wait_until_healthy,
)


def start_node(node):
    wait_until_healthy([node.start()])
    run_cli([node], "topic", "create", "orders", "--partitions", 2)
    return node


def check_reused_address(directory):
    own_node = start_node(Node(directory, 1, 0, "own", cluster_id="production"))
    other_node = start_node(Node(directory, 1, 1, "other", cluster_id="staging"))
    producer = create_producer([own_node])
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
