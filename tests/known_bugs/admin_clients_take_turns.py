#!/usr/bin/env python3
"""Two long-lived librdkafka admin clients change one topic config in turn, with no fault. Their
changes fail with NOT_CONTROLLER, since each counts as a late request.

--control: one client makes all changes.
"""

import time

from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario

CHANGE_COUNT = 8


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    clients = [
        AdminClient({"bootstrap.servers": cluster.bootstrap_servers})
        for _ in range(1 if is_control else 2)
    ]
    refusal_count = 0
    for index in range(CHANGE_COUNT):
        value, operation = str(3_600_000 + index), AlterConfigOpType.SET
        entry = ConfigEntry("retention.ms", value, incremental_operation=operation)
        resource = ConfigResource("topic", "orders", incremental_configs=[entry])
        try:
            clients[index % len(clients)].incremental_alter_configs([resource])[resource].result(30)
        except KafkaException as error:
            if error.args[0].code() != KafkaError.NOT_CONTROLLER:
                raise
            refusal_count += 1
        time.sleep(0.2)
    return refusal_count, f"{refusal_count} of {CHANGE_COUNT} changes got NOT_CONTROLLER"


run_scenario(run_test, node_count=1)
