#!/usr/bin/env python3
"""Two long-lived librdkafka admin clients change one setting in turn. The refusal of such a change
ends its connection, so that client's concurrent creation of another topic fails.

--control: one client makes all changes.
"""

import time

from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewTopic,
)

from known_support import run_scenario

ROUND_COUNT = 8


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    clients = [AdminClient(cluster.get_librdkafka_config()) for _ in range(1 if is_control else 2)]

    def start_change(client, index):
        value, operation = str(3_600_000 + index), AlterConfigOpType.SET
        entry = ConfigEntry("retention.ms", value, incremental_operation=operation)
        resource = ConfigResource("topic", "orders", incremental_configs=[entry])
        return client.incremental_alter_configs([resource])[resource]

    errors = []
    for index in range(ROUND_COUNT):
        client, name = clients[index % len(clients)], f"other-{index}"
        change = start_change(client, index)
        creation = client.create_topics([NewTopic(name, 1)])[name]
        if change.exception(70):
            start_change(client, index).exception(70)
        if error := creation.exception(70):
            errors.append(error.args[0].name())
        time.sleep(0.3)
    assert set(errors) <= {"_TRANSPORT"}, errors
    return errors, f"{len(errors)} of {ROUND_COUNT} creations failed with a connection error"


run_scenario(run_test, storage_count=1)
