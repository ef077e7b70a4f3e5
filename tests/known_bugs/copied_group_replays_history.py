#!/usr/bin/env python3
"""A committed offset of -1, which means "no offset", becomes the start offset on a branch with
`--copy-groups`, so the group replays all history.

--control: the group commits nothing.
"""

import confluent_kafka
import kafka

from clients_harness import run_cluster, run_main


def check_copied_offset(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("events", 2)
        cluster.produce_records("events", "event", 2, 10)
        if not is_control:
            # kafkajs's admin.resetOffsets() commits -1.
            consumer = kafka.KafkaConsumer(
                bootstrap_servers=cluster.bootstrap, group_id="router", enable_auto_commit=False
            )
            consumer.commit(
                {kafka.TopicPartition("events", 0): kafka.OffsetAndMetadata(-1, "", -1)}
            )
        branch = cluster.run_command(
            "branch", "create", "copy", "--topics", "events", "--copy-groups", "router"
        )
        offsets = []
        for config in ({"bootstrap.servers": cluster.bootstrap}, branch["kafka_config"]):
            consumer = confluent_kafka.Consumer(config | {"group.id": "router", "log_level": 0})
            offsets.append(
                consumer.committed([confluent_kafka.TopicPartition("events", 0)], 20)[0].offset
            )
        return offsets[0] != offsets[
            1
        ], f"production has the offset {offsets[0]}, and the branch {offsets[1]}"


run_main(check_copied_offset)
