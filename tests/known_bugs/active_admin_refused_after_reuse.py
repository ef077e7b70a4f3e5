#!/usr/bin/env python3
"""An operator creates a fork again with the CLI. A running librdkafka admin client then describes
the new fork and deletes it. The deletion fails with NOT_CONTROLLER, with no fault or delay.

--control: each fork has a new name.
"""

import time

from confluent_kafka import KafkaError
from confluent_kafka.admin import AdminClient, ConfigResource

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario

ROUND_COUNT = 6


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    admin, refusal_count = AdminClient({"bootstrap.servers": cluster.bootstrap_servers}), 0
    for index in range(ROUND_COUNT):
        name = f"what-if-{index}" if is_control else "what-if"
        cluster.run_command("fork", "create", name, "--parent=orders", "--reuse-name")
        resource = ConfigResource("topic", name)
        for _ in range(2):
            time.sleep(0.5)
            admin.list_topics(name, timeout=10)
            admin.describe_configs([resource])[resource].result(30)
        while error := admin.delete_topics([name])[name].exception(70):
            assert error.args[0].code() == KafkaError.NOT_CONTROLLER, error
            refusal_count += 1
    return refusal_count, f"{ROUND_COUNT} deletions got NOT_CONTROLLER {refusal_count} times"


run_scenario(run_test, node_count=1)
