#!/usr/bin/env python3
"""kafka-python with api_version=(2, 3) cannot commit a transaction whose batch it has split.

It then sends no software name, so the node takes MESSAGE_TOO_LARGE for final, although all parts
are stored. Release 0.4 commits. With --control, api_version is not set.
"""

import kafka

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1, "max.message.bytes=10000")
    cluster.wait_until_healthy()
    producer = kafka.KafkaProducer(
        bootstrap_servers=cluster.bootstrap_servers,
        transactional_id="orders",
        api_version=None if is_control else (2, 3),
        linger_ms=200,
    )
    producer.init_transactions()
    producer.begin_transaction()
    for index in range(3):
        producer.send("orders", bytes([index]) * 4000)
    try:
        producer.commit_transaction()
    except kafka.errors.KafkaError as error:
        return True, f"the commit failed: {error!r}"
    return False, "the commit succeeded"


run_scenario(run_test)
