#!/usr/bin/env python3
"""librdkafka has placed all keys of a topic whose records have 1 KB of headers and a short value.
An HTTP append of a key that is 100 records before its partition's end is stored in another
partition.

--mixed: the records have values of 2 KB and no headers, but the last 100 are short.
--control: the 1 KB are in the value.
"""

import itertools
import sys
import uuid
import zlib

from confluent_kafka import Producer
from kafka.partitioner.default import murmur2

from known_support import create_random_value, run_scenario

PARTITION_COUNT = 4


def iterate_crc32_keys(prefix):
    """Yields the keys for which CRC32 selects partition 1."""
    keys = (f"{prefix}-{index}".encode() for index in itertools.count())
    return (key for key in keys if zlib.crc32(key) % PARTITION_COUNT == 1)


def run_test(cluster, is_control):
    cluster.create_topic("shipments", PARTITION_COUNT)
    stored_key = next(
        key
        for key in iterate_crc32_keys("stored")
        if (murmur2(key) & 0x7FFFFFFF) % PARTITION_COUNT == 0
    )
    producer = Producer(cluster.get_librdkafka_config() | {"enable.idempotence": True})
    keys = list(itertools.islice(iterate_crc32_keys("truck"), 11_000))
    keys[-100] = stored_key
    for index, key in enumerate(keys):
        value, headers = "loaded", {"context": create_random_value(1000)}
        if is_control:
            value, headers = headers["context"], None
        elif "--mixed" in sys.argv:
            value, headers = create_random_value(2000 if index < len(keys) - 100 else 100), None
        producer.produce("shipments", value, key=key, headers=headers)
    assert producer.flush(60) == 0
    body = {"records": [{"key": stored_key.decode(), "value": "rerouted"}]}
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    status, reply = cluster.call_http("POST", "/v1/topics/shipments/records", body, headers)
    assert status in (200, 400), (status, reply)
    return status == 200, f"the key's history is in partition 1; its append got {status} {reply}"


run_scenario(run_test, storage_count=1)
