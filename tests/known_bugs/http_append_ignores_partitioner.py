#!/usr/bin/env python3
"""librdkafka writes a topic's keys by its default partitioner, CRC32. A keyed append from Python
uses Murmur2, so the record is in another partition than its key's history.

--control: librdkafka uses Murmur2.
"""

from confluent_kafka import Producer

import forklog
from known_support import run_scenario

PARTITION_COUNT = 4
KEYS = [f"shipment-{index}" for index in range(20)]


def run_test(cluster, is_control):
    cluster.create_topic("shipments", PARTITION_COUNT)
    config = {"enable.idempotence": True} | ({"partitioner": "murmur2"} if is_control else {})
    producer = Producer(cluster.get_librdkafka_config() | config)
    for key in KEYS:
        producer.produce("shipments", b"loaded", key)
    assert producer.flush(30) == 0, "the producer has undelivered records"
    cluster.run_json("fork", "create", "what-if", "--parent=shipments")
    with forklog.Client(cluster.get_bootstrap_servers(), client_id="planner") as client:
        for key in KEYS:
            client.get_fork("what-if").append_record("rerouted", key=key)
    placements = {
        (record["key"], partition)
        for partition in range(PARTITION_COUNT)
        for record in cluster.read_records("what-if", partition)
    }
    split_count = len(placements) - len(KEYS)
    return split_count > 0, f"{split_count} of {len(KEYS)} keys are in two partitions"


run_scenario(run_test, storage_count=1)
