#!/usr/bin/env python3
"""Two of three nodes of release 0.1 are upgraded. An idempotent librdkafka producer loses the
responses of an upgraded leader until its first record's delivery timeout, and resends the others
in a new epoch.

--control: the third node is upgraded too, so the protocol version is 4.
--no-upgrade: all nodes stay on release 0.1.
"""

import signal
import sys
import time
from collections import Counter

from confluent_kafka import Producer

from known_support import BINARY, OLD_BINARY, KafkaProxy, log_message, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create_topic("orders", 3)
    for node_id in [] if "--no-upgrade" in sys.argv else [1, 2, 3] if is_control else [1, 2]:
        cluster.stop_node(node_id, signal.SIGTERM)
        cluster.binaries[node_id] = BINARY
        cluster.start_node(node_id)
        cluster.wait_until_ready()
    time.sleep(8)
    version = cluster.get_status()["protocol_version"]
    assert version == (4 if is_control else 3), f"protocol version {version}"
    partition = next(
        index for index, leader in cluster.get_metadata("orders")["leaders"].items() if leader != 3
    )
    proxy, reports = KafkaProxy(cluster), {}
    producer = Producer(
        {
            "bootstrap.servers": proxy.bootstrap_servers,
            "enable.idempotence": True,
            "message.timeout.ms": 8000,
            "log_level": 0,
        }
    )

    def send_value(value):
        producer.produce(
            "orders",
            value,
            partition=partition,
            on_delivery=lambda error, message: reports.update(
                {value: error.name() if error else message.offset()}
            ),
        )

    send_value("warm-up")
    assert producer.flush(20) == 0
    proxy.is_discarding = True
    send_value("first")
    time.sleep(6)
    for index in range(3):
        send_value(f"value-{index}")
        time.sleep(0.2)
    wait_until(
        lambda: producer.poll(0) < 0 or "first" in reports,
        20,
        "the first record's delivery timeout",
    )
    proxy.is_discarding = False
    producer.flush(20)
    values = cluster.read_values("orders", partition)
    log_message("delivery reports:", reports)
    duplicates = [value for value, count in Counter(values).items() if count > 1]
    return (
        duplicates,
        f"protocol version {version}: {len(duplicates)} records stored twice; the log is {values}",
    )


run_scenario(run_test, binary=OLD_BINARY)
