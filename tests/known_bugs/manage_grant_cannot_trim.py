#!/usr/bin/env python3
"""A service with `--manage` cannot trim its topic. `--control` also grants `--read`."""

from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient

from stress_support import IS_CONTROL, Cluster, run_main


def main():
    with Cluster(is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "shipments")
        cluster.run_cli("produce", "shipments", stdin="a\nb\n")
        grants = ["--manage", "shipments"] + (["--read", "shipments"] if IS_CONTROL else [])
        client = AdminClient(
            cluster.get_kafka_config(
                cluster.create_user("janitor", "--role", "service", *grants)["token"]
            )
        )
        [future] = client.delete_records([TopicPartition("shipments", 0, 1)]).values()
        try:
            return False, f"the topic now starts at {future.result(20).low_watermark}"
        except KafkaException as error:
            return True, f"DeleteRecords failed: {error}"


run_main(main)
