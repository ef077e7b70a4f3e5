#!/usr/bin/env python3
"""A stock consumer never receives a partition whose next batch does not fit beside another
partition's pushed batches.

`--control` has no producer on the other partition. `--raw` sends the Fetch requests itself, with
the starved partition first.
"""

import struct
import sys
import threading
import time

from confluent_kafka import Producer
from kafka import KafkaConsumer, TopicPartition

from known_support import encode_array, encode_string, run_scenario
from routing_harness import Client

FETCH_MAX_BYTES = 1 << 20
LARGE_RECORD_BYTES = 1_500_000
LARGE_RECORD_COUNT = 6
OBSERVATION_S = 25


def fetch_partitions(connection, offsets):
    """Returns the record bytes of each partition."""
    rows = (
        struct.pack(">iiqqi", partition, -1, offset, -1, FETCH_MAX_BYTES)
        for partition, offset in offsets
    )
    reply = connection.call(
        1,
        11,
        struct.pack(">iiiibiii", -1, 100, 1, FETCH_MAX_BYTES, 0, 0, -1, 1)
        + encode_string("events")
        + encode_array(rows)
        + struct.pack(">i", 0)
        + encode_string(""),
    )
    reply.read("ihii"), reply.read_string()

    def read_row():
        return (
            reply.read("ihqqq")[0],
            reply.read_array(lambda: reply.read("qq")),
            reply.read("i"),
            len(reply.read_bytes() or b""),
        )

    return {row[0]: row[3] for row in reply.read_array(read_row)}


def run_raw_requests(cluster, client, is_control):
    connection = cluster.open_kafka(1)
    fetch_partitions(connection, [(0, 0)])
    client.append_values("events", 1, [bytes(LARGE_RECORD_BYTES)])
    sizes = []
    for index in range(20):
        if not is_control:
            client.append_values("events", 0, [bytes(200_000)])
        sizes.append(fetch_partitions(connection, [(1, 0), (0, 0 if is_control else index)])[1])
    return not any(
        sizes
    ), f"the first partition of the request had records in {sum(map(bool, sizes))} of 20 responses"


def run_consumer(cluster, client, is_control):
    is_finished, counts = threading.Event(), [0, 0]

    def produce_small_records():
        producer = Producer(
            cluster.get_librdkafka_config() | {"enable.idempotence": True, "linger.ms": 0}
        )
        while not is_finished.wait(0.002):
            producer.produce("events", bytes(1000), partition=0)
            producer.poll(0)

    def consume_records(duration_s, is_complete=lambda: False):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline and not is_complete():
            for topic_partition, records in consumer.poll(500).items():
                counts[topic_partition.partition] += len(records)
            # The application's synchronous work for each poll.
            time.sleep(0.05)

    consumer = KafkaConsumer(
        bootstrap_servers=cluster.get_bootstrap_servers(),
        auto_offset_reset="earliest",
        fetch_max_bytes=FETCH_MAX_BYTES,
    )
    consumer.assign([TopicPartition("events", partition) for partition in (0, 1)])
    # As after a rebalance, the consumer starts on partition 1 when it already follows partition 0.
    consumer.pause(TopicPartition("events", 1))
    for _ in range(LARGE_RECORD_COUNT):
        assert client.append_values("events", 1, [bytes(LARGE_RECORD_BYTES)])["error"] == 0
    consume_records(1.5)
    if not is_control:
        threading.Thread(target=produce_small_records, daemon=True).start()
    consume_records(2)
    consumer.resume(TopicPartition("events", 1))
    start_time, is_complete = time.monotonic(), lambda: counts[1] == LARGE_RECORD_COUNT
    consume_records(OBSERVATION_S, is_complete)
    is_starved = not is_complete()
    message = (
        f"{counts[1]} of {LARGE_RECORD_COUNT} records of partition 1 and {counts[0]} of "
        f"partition 0 after {time.monotonic() - start_time:.1f} s"
    )
    is_finished.set()
    consume_records(10, is_complete)
    consumer.close()
    return is_starved, message + f"; {counts[1]} once partition 0 is idle"


def run_test(cluster, is_control):
    client = Client(cluster)
    client.create_topic("events", 2)
    if "--raw" in sys.argv:
        return run_raw_requests(cluster, client, is_control)
    return run_consumer(cluster, client, is_control)


run_scenario(
    run_test,
    storage_count=1,
    settings=["memory_limit_mb=1024", "initial_shard_count=2", "fork_threads=2"],
)
