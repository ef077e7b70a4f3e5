#!/usr/bin/env python3
"""Idle long polls of many partitions slow down a consumer that has records to read.

Their fetch sessions exceed the budget, so each fetch of the consumer waits for its turn behind
them. With --control, no connection polls.
"""

import os
import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from kafka.protocol.consumer import FetchRequest

from support.cluster import Cluster
from support.raw import Connection
from support.scenario import Verdict, run_scenario
from support.waiting import TIMEOUT_S

IDLE_TOPICS, IDLE_PARTITION_COUNT = [f"idle-{index}" for index in range(5)], 2000
POLLER_COUNT, POLL_TIMEOUT_S = 40, 100
PARTITION_COUNT, RECORD_COUNT, RECORD_BYTES = 600, 150_000, 1000
FLUSH_RECORD_COUNT = 20_000
MAX_READ_TIME_S = 8


def encode_wide_fetch() -> bytes:
    partitions = [
        FetchRequest.FetchTopic.FetchPartition(partition=index, partition_max_bytes=1 << 20)
        for index in range(IDLE_PARTITION_COUNT)
    ]
    request = FetchRequest(
        version=12,
        topics=[FetchRequest.FetchTopic(topic=name, partitions=partitions) for name in IDLE_TOPICS],
        forgotten_topics_data=[],
        max_wait_ms=500,
        min_bytes=1,
        max_bytes=1 << 20,
    )
    request.with_header(1, "service")
    return request.encode(header=True, framed=True)


def repeat_fetch(cluster: Cluster, frame: bytes) -> None:
    connection = Connection(cluster.get_node().kafka_address, "service", POLL_TIMEOUT_S)
    while True:
        connection.socket.sendall(frame)
        connection.receive_frame()


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    for name in IDLE_TOPICS:
        cluster.create_topic(name, IDLE_PARTITION_COUNT)
    cluster.create_topic("orders", PARTITION_COUNT)
    config = {"bootstrap.servers": cluster.bootstrap_servers}
    producer = Producer(config | {"enable.idempotence": True})
    for index in range(1, RECORD_COUNT + 1):
        producer.produce("orders", os.urandom(RECORD_BYTES), partition=index % PARTITION_COUNT)
        if index % FLUSH_RECORD_COUNT == 0 or index == RECORD_COUNT:
            assert producer.flush(4 * TIMEOUT_S) == 0

    frame = encode_wide_fetch()
    for _ in range(0 if is_control else POLLER_COUNT):
        threading.Thread(target=repeat_fetch, args=(cluster, frame), daemon=True).start()
    time.sleep(3)

    consumer = Consumer(config | {"group.id": "billing"})
    consumer.assign([TopicPartition("orders", index, 0) for index in range(PARTITION_COUNT)])
    start_time, record_count = time.monotonic(), 0
    while record_count < RECORD_COUNT and time.monotonic() - start_time < MAX_READ_TIME_S:
        record_count += len(consumer.consume(5000, 0.2))
    duration_s = time.monotonic() - start_time
    message = f"{record_count} of {RECORD_COUNT} records arrived in {duration_s:.1f} s"
    return record_count < RECORD_COUNT, message


run_scenario(run_test, node_count=1)
