#!/usr/bin/env python3
"""An operator creates a fork again with the CLI. A running librdkafka admin client then describes
the new fork and deletes it. The deletion fails with NOT_CONTROLLER, with no fault or delay.

--control: each fork has a new name.
"""

import time

from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient, ConfigResource

from known_support import run_scenario

ROUND_COUNT = 6


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    admin, refusal_count = AdminClient(cluster.get_librdkafka_config()), 0
    for index in range(ROUND_COUNT):
        name = f"what-if-{index}" if is_control else "what-if"
        cluster.run_json("fork", "create", name, "--parent=orders")
        resource = ConfigResource("topic", name)
        for _ in range(2):
            time.sleep(0.5)
            admin.list_topics(name, timeout=10)
            admin.describe_configs([resource])[resource].result(30)
        while error := admin.delete_topics([name])[name].exception(70):
            assert error.args[0].code() == KafkaError.NOT_CONTROLLER, error
            refusal_count += 1
    return refusal_count, f"{ROUND_COUNT} deletions got NOT_CONTROLLER {refusal_count} times"


run_scenario(run_test, storage_count=1)
