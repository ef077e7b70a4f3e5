#!/usr/bin/env python3
"""After a forced recovery, an offset that is copied with its leader epoch to a new topic becomes 0.

The recovery loses nothing, and both topics are written after it. The control has no recovery.
"""

from confluent_kafka import Consumer, TopicPartition

from support.cluster import Cluster
from support.recovery import recover_shards
from support.scenario import Verdict, run_scenario


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    cluster.wait_until_healthy()
    if not is_control:
        cluster.kill_nodes([2, 3])
        recover_shards(cluster, [2, 3], 1)
        cluster.bootstrap_servers = cluster.get_bootstrap_servers([1])
    cluster.create_topic("orders-copy", 1)
    for topic in ("orders", "orders-copy"):
        cluster.open_failover_http([1]).append_values(topic, ["order"] * 10)
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap_servers, "group.id": "billing"})
    consumer.assign([TopicPartition("orders", 0, 0)])
    message = consumer.consume(5, 30)[-1]
    copy = TopicPartition("orders-copy", 0, 5, leader_epoch=message.leader_epoch())
    consumer.commit(offsets=[copy], asynchronous=False)
    [stored] = consumer.committed([TopicPartition("orders-copy", 0)], 30)
    return stored.offset != 5, f"the committed offset 5 is {stored.offset}"


run_scenario(run_test)
