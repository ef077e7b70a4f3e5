#!/usr/bin/env python3
"""The object store hangs. A production consumer reads one topic at its end, from the node's
memory, and another whose old records are evicted. It gets the first topic's new records seconds
late.

--control: the store hangs too, but the consumer reads only the local topic.
"""

import os
import signal
import time

from confluent_kafka import Consumer, Producer, TopicPartition

from known_support import run_scenario, wait_until

MAX_DELAY_S = 3


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    cluster.create_topic("evicted", 1, "local.retention.ms=0")
    cluster.create_topic("local", 1, "local.retention.ms=-1")
    for _ in range(20):
        cluster.append_records("evicted", 0, [os.urandom(5000).hex() for _ in range(20)])
    wait_until(
        lambda: cluster.get_status()["object_store"]["stored_bytes"] > 1 << 20,
        40,
        "the history is uploaded",
    )
    time.sleep(8)
    for node_id in cluster.node_ids:  # Empties the caches.
        cluster.stop_node(node_id, signal.SIGTERM)
        cluster.start_node(node_id)
        cluster.wait_until_healthy()
    time.sleep(5)
    cluster.minio.send_signal(signal.SIGSTOP)
    producer = Producer(
        cluster.get_librdkafka_config() | {"enable.idempotence": True, "linger.ms": 0}
    )
    consumer = Consumer(cluster.get_librdkafka_config() | {"group.id": "billing"})
    consumer.assign(
        [
            TopicPartition(topic, 0, 0)
            for topic in (["local"] if is_control else ["local", "evicted"])
        ]
    )
    delays, append_delays, start_time, sent_count = [], [], time.monotonic(), 0
    while time.monotonic() - start_time < 45 and (len(delays) < 150):
        if sent_count < min(150, (time.monotonic() - start_time) * 5):
            producer.produce(
                "local",
                str(time.monotonic()),
                partition=0,
                on_delivery=lambda _, message: append_delays.append(message.latency()),
            )
            sent_count += 1
        producer.poll(0)
        delays += [
            time.monotonic() - float(m.value())
            for m in consumer.consume(100, 0.02)
            if not m.error() and m.topic() == "local"
        ]
    delays = sorted(delays) or [45]
    return delays[-1] > MAX_DELAY_S, (
        f"delivery of {len(delays)} local records: median {delays[len(delays) // 2]:.2f} s, "
        f"maximum {delays[-1]:.2f} s; "
        f"slowest append {max(append_delays):.2f} s"
    )


run_scenario(run_test, store="minio", settings=["initial_shard_count=1", "segment_size_kb=256"])
