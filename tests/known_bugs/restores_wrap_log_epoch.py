#!/usr/bin/env python3
"""After 5 to 8 restores the log epoch wraps, and a librdkafka consumer that has run since before
then silently skips records of a reused name.

Each restore is from a current copy, so it loses nothing. `--control` stops after 3 restores.
"""

import shutil
import subprocess
import threading
import time

from confluent_kafka import Consumer, TopicPartition

from known_support import log_message, run_scenario

EPOCH_COUNT = 1 << 30
CONTROL_RESTORE_COUNT = 3
FINAL_REUSE_COUNT = 4
RECORDS_PATH = "/v1/topics/what-if/partitions/0/records"


def consume_values(cluster, received_values):
    config = {
        "group.id": "reader",
        "auto.offset.reset": "earliest",
        "auto.commit.interval.ms": 500,
        "reconnect.backoff.max.ms": 500,
        "topic.metadata.refresh.interval.ms": 3000,
    }
    consumer = Consumer(cluster.get_librdkafka_config() | config)
    consumer.assign([TopicPartition("what-if", 0)])
    while True:
        if (message := consumer.poll(0.2)) is not None and not message.error():
            received_values.add(message.value().decode())


def restore_storage_nodes(cluster):
    for node_id in cluster.storage_ids:
        cluster.stop_node(node_id)
    for directory in map(cluster.get_data_directory, cluster.storage_ids):
        subprocess.run(["cp", "-a", directory, f"{directory}-copy"], check=True)
        shutil.rmtree(directory)
        shutil.move(f"{directory}-copy", directory)
    for node_id in cluster.storage_ids:
        cluster.start_node(node_id)
    cluster.wait_until_ready()


def reuse_name_after_restores(cluster, is_control):
    cluster.run_command("topic", "create", "events")
    received_values, skipped_count, generation, final_reuse_count = set(), 0, 0, 0
    while final_reuse_count <= FINAL_REUSE_COUNT:
        cluster.call_http("DELETE", "/v1/forks/what-if")
        _, fork = cluster.call_http("POST", "/v1/forks", {"name": "what-if", "parent": "events"})
        values = [f"{generation}-{index}" for index in range(3 + 2 * generation)]
        body = {"records": [{"value": value} for value in values]}
        cluster.call_http("POST", RECORDS_PATH, body, {"Idempotency-Key": str(generation)})
        if generation == 0:
            arguments = cluster, received_values
            threading.Thread(target=consume_values, args=arguments, daemon=True).start()
        deadline = time.monotonic() + 30
        while values[-1] not in received_values and time.monotonic() < deadline:
            time.sleep(0.1)
        time.sleep(1)
        skipped_count = len(set(values) - received_values)
        message = (
            f"the consumer lacks {skipped_count} of {len(values)} records of the fork with the ID "
            f"{fork['id']} ({fork['id'] / EPOCH_COUNT:.2f} x 2^30)"
        )
        if skipped_count:
            break
        log_message(message)
        if fork["id"] >= EPOCH_COUNT or (is_control and generation >= CONTROL_RESTORE_COUNT):
            final_reuse_count += 1
        else:
            restore_storage_nodes(cluster)
        generation += 1
    return skipped_count > 0, message


run_scenario(reuse_name_after_restores)
