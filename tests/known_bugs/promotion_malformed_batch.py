#!/usr/bin/env python3
"""A promotion commits a malformed batch to a production topic, whose records then stay unreadable.

A stock librdkafka producer appends four records to a fork, one at a time. The first has Kafka's "no
timestamp", -1, and the second has Long.MAX_VALUE. The fork accepts and serves them. The promotion
packs them into one batch, whose timestamp delta overflows. `--control` uses Long.MAX_VALUE - 1.
"""

import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from stress_support import IS_CONTROL, Cluster, run_main

LATEST_MS = 2**63 - 1 - IS_CONTROL


def main():
    with Cluster() as cluster:
        cluster.run_cli("topic", "create", "shipments", "--config", "fork.promote.enable=true")
        producer, errors = Producer(cluster.get_kafka_config() | {"enable.idempotence": True}), []

        def append_record(topic, value, **options):
            producer.produce(
                topic,
                value,
                key=value,
                on_delivery=lambda error, _: error and errors.append(error),
                **options,
            )
            assert producer.flush(20) == 0 and not errors, errors

        append_record("shipments", "before")
        cluster.run_cli("fork", "create", "what-if", "--parent", "shipments")
        cluster.run_cli("fork", "create", "other", "--parent", "shipments")
        append_record("other", "unrelated")
        append_record("what-if", "undated", timestamp=-1)
        append_record("what-if", "never", timestamp=LATEST_MS)
        append_record("what-if", "ordinary-1")
        append_record("what-if", "ordinary-2")
        assert (
            len(cluster.call_http("GET", "/v1/topics/what-if/partitions/0/records")[1]["records"])
            == 5
        )
        status, report = cluster.call_http("POST", "/v1/forks/what-if/promote", {})
        assert (status, report["promoted_record_count"]) == (200, 4), report
        time.sleep(0.1)
        after_ms = int(time.time() * 1000)
        append_record("shipments", "after")

        def check_http(method, path, body=None):
            status, answer = cluster.call_http(method, path, body)
            return status < 300, f"{status} {answer.get('error', {}).get('message', '')}"

        def check_cli(*arguments):
            result = cluster.run_cli(*arguments, "--timeout", "5s", check=False)
            return (
                result.returncode == 0,
                f"exit {result.returncode}, {len(result.stdout.splitlines())} lines "
                f"{result.stderr.strip()}",
            )

        def check_kafka_read(topic, expected_count):
            consumer, count, deadline = (
                Consumer(cluster.get_kafka_config() | {"group.id": "reader"}),
                0,
                time.monotonic() + 8,
            )
            consumer.assign([TopicPartition(topic, 0, 0)])
            while count < expected_count and time.monotonic() < deadline:
                count += bool((message := consumer.poll(0.2)) is not None and not message.error())
            consumer.close()
            return count == expected_count, f"{count} of {expected_count} records"

        def check_time_lookup():
            consumer = Consumer(cluster.get_kafka_config() | {"group.id": "reader"})
            try:
                [result] = consumer.offsets_for_times(
                    [TopicPartition("shipments", 0, after_ms)], timeout=8
                )
                return not result.error, f"offset {result.offset} {result.error or ''}"
            except KafkaException as error:
                return False, str(error)
            finally:
                consumer.close()

        cluster.run_cli("fork", "create", "inside", "--parent", "shipments", "--offsets", "0:4")
        results = {
            "librdkafka reads the topic": check_kafka_read("shipments", 6),
            "HTTP read of the topic": check_http(
                "GET", "/v1/topics/shipments/partitions/0/records"
            ),
            "HTTP search for a later key": check_http(
                "GET", "/v1/topics/shipments/search?key=after"
            ),
            "forklog consume": check_cli("consume", "shipments", "--until-end"),
            "offsets_for_times of a later time": check_time_lookup(),
            "a fork at a later time": check_http(
                "POST",
                "/v1/forks",
                {"name": "by-time", "parent": "shipments", "timestamp": after_ms},
            ),
            "librdkafka reads a fork at offset 4": check_kafka_read("inside", 4),
            "promotion of another fork": check_http(
                "POST", "/v1/forks/other/promote", {"check": "keys"}
            ),
        }
        for name, (is_correct, detail) in results.items():
            print(f"{'ok    ' if is_correct else 'FAILED'} {name}: {detail}")
        failure_count = sum(not is_correct for is_correct, _ in results.values())
        return (
            failure_count > 0,
            f"{failure_count} of {len(results)} operations on the topic fail after the promotion",
        )


run_main(main)
