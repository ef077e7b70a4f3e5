#!/usr/bin/env python3
"""The parent and a fork both write one key after the fork point, and the promotion with the
check `keys` must refuse without appending. Each case has a topic of its own.

--control: both sides write the key to one partition, and the parent's write precedes the promotion.
"""

import threading
import zlib

from confluent_kafka import Producer
from kafka.partitioner.default import murmur2

from known_support import log_message, run_scenario

PARTITION_COUNT = 6
KEY = "SHP-1"
MURMUR2_PARTITION = (murmur2(KEY.encode()) & 0x7FFFFFFF) % PARTITION_COUNT
CRC32_PARTITION = zlib.crc32(KEY.encode()) % PARTITION_COUNT


def run_test(cluster, is_control):
    failures = []
    config = cluster.get_librdkafka_config() | {"enable.idempotence": True, "linger.ms": 0}
    producer = Producer(config | ({"partitioner": "murmur2"} if is_control else {}))

    def produce_value(topic, key, value, **options):
        partitions = []
        producer.produce(
            topic,
            value,
            key,
            on_delivery=lambda error, message: partitions.append(error or message.partition()),
            **options,
        )
        assert producer.flush(20) == 0 and isinstance(partitions[0], int), partitions
        return partitions[0]

    def create_fork(topic, fork, key, *flags):
        cluster.run_json("fork", "create", fork, "--parent", topic, *flags)
        assert (
            cluster.run_command(
                "produce", fork, "--key-separator", "=", stdin=f"{key}=what-if\n"
            ).returncode
            == 0
        )

    def promote_fork(fork):
        return cluster.call_http("POST", f"/v1/forks/{fork}/promote", {"check": "keys"})[1]

    def record_result(name, has_failed, detail):
        log_message(name + ":", "FAILED" if has_failed else "passed", detail)
        failures.extend([name] * bool(has_failed))

    for topic in ("explicit", "empty", "trimmed", "history", "race"):
        cluster.create_topic(topic, PARTITION_COUNT, "fork.promote.enable=true")

    create_fork("explicit", "explicit-fork", KEY)
    other_partition = min(set(range(PARTITION_COUNT)) - {MURMUR2_PARTITION, CRC32_PARTITION})
    produce_value(
        "explicit",
        KEY,
        "production",
        partition=MURMUR2_PARTITION if is_control else other_partition,
    )
    status = promote_fork("explicit-fork")["status"]
    record_result("explicit partition", status != "refused", status)

    for attempt in range(8):  # librdkafka's default partitioner selects a random partition.
        create_fork("empty", f"empty-{attempt}", "")
        partition = produce_value("empty", b"", "production")
        if (status := promote_fork(f"empty-{attempt}")["status"]) != "refused":
            break
    record_result(
        "empty key", status != "refused", f"{status}; librdkafka selected partition {partition}"
    )

    create_fork("trimmed", "trimmed-fork", KEY)
    partition = produce_value("trimmed", KEY, "production")
    cluster.run_json("topic", "delete-records", "trimmed", "--before", f"{partition}:1")
    status = promote_fork("trimmed-fork")["status"]
    record_result("trimmed record", status != "refused", status)

    partition = produce_value("history", KEY, "history")
    create_fork("history", "history-fork", KEY)
    values = cluster.read_values("history-fork", partition)
    record_result(
        "partition of the key's history",
        values != ["history", "what-if"],
        f"partition {partition} of the fork has {values}",
    )

    for attempt in range(120):
        fork = f"race-{attempt}"
        assert cluster.call_http("POST", "/v1/forks", {"name": fork, "parent": "race"})[0] in (
            200,
            201,
        )
        cluster.append_records(fork, MURMUR2_PARTITION, [{"key": KEY, "value": fork}])
        writer = threading.Timer(attempt % 30 / 1000, produce_value, ("race", KEY, "production"))
        writer.start()
        if is_control:
            writer.join()
        report = promote_fork(fork)
        writer.join()
        has_failed = report["status"] == "refused" and fork in cluster.read_values(
            "race", MURMUR2_PARTITION
        )
        if has_failed:
            break
    record_result(
        "refused after promoting",
        has_failed,
        f"attempt {attempt}: status {report['status']}, {report['promoted_record_count']} promoted",
    )
    return failures, f"{len(failures)} of 5 cases failed: {failures}"


run_scenario(run_test)
