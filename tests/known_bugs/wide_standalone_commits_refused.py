#!/usr/bin/env python3
"""Commits without membership are refused, with no fault and no other writer, once a node has
more than 57,344 such partitions.

32 clients each commit 2,000 partitions of a group of their own, three times. With --control
there are 8 clients.
"""

import time

import kafka

from clients_harness import run_cluster, run_main


def check(is_control):
    with run_cluster(node_count=1) as cluster:
        cluster.create_topic("events", 2000)
        clients = [
            kafka.KafkaAdminClient(bootstrap_servers=cluster.bootstrap)
            for _ in range(8 if is_control else 32)
        ]
        errors = []
        for offset in range(3):
            time.sleep(2)
            offsets = {
                kafka.TopicPartition("events", index): kafka.OffsetAndMetadata(offset, "", -1)
                for index in range(2000)
            }
            errors += [
                client.alter_group_offsets(f"group-{index}", offsets).popitem()[1]
                for index, client in enumerate(clients)
            ]
    refusal_count = sum(error is not kafka.errors.NoError for error in errors)
    return refusal_count > 0, f"{refusal_count} of {len(errors)} commits were refused"


run_main(check)
