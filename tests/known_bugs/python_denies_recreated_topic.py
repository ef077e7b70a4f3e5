#!/usr/bin/env python3
"""A Python client has appended to a topic. While it is idle, the topic is dropped, and created
again 36 s later. The handle's next append raises NotFoundError.

--control: the client has librdkafka's default metadata interval.
"""

import time

import forklog
from known_support import run_scenario


def run_test(cluster, is_control):
    config = {"topic.metadata.refresh.interval.ms": 300_000} if is_control else {}
    client = forklog.Client(cluster.get_bootstrap_servers(), client_id="etl", kafka_config=config)
    cluster.create_topic("orders", 1)
    topic = client.get_topic("orders")
    topic.append_record("old")
    topic.flush()
    cluster.run_json("topic", "drop", "orders")
    time.sleep(36)
    cluster.create_topic("orders", 1)
    try:
        offsets = topic.get_offsets()
        topic.append_record("new")
        topic.flush()
    except forklog.NotFoundError as error:
        return True, f"get_offsets returned {offsets}, and append_record then raised {error!r}"
    return False, f"the new topic has {cluster.read_values('orders')}"


run_scenario(run_test, storage_count=1)
