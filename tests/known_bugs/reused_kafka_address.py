#!/usr/bin/env python3
"""A node stops, and a node of another cluster takes its Kafka address. A running librdkafka
producer without idempotence dials that address, and the other cluster acknowledges its record.

--control: the other cluster has its own address.
"""

from confluent_kafka import Producer

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario


def start_cluster(cluster: Cluster, cluster_id: str) -> None:
    cluster.create_node(1, cluster_id=cluster_id, data_dir=cluster.directory / cluster_id)
    cluster.initialize()
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 2, "producer.idempotence.required=false")


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    other_cluster = Cluster(cluster.directory, cluster.settings)
    start_cluster(cluster, "production")
    start_cluster(other_cluster, "staging")
    producer = Producer({"bootstrap.servers": cluster.bootstrap_servers})
    producer.produce("orders", b"first", partition=0)
    assert producer.flush(20) == 0, "the first record was not acknowledged"
    cluster.stop_nodes([1])
    other_cluster.stop_nodes([1])
    if not is_control:
        other_cluster.get_node().update_settings(kafka_address=cluster.get_node().kafka_address)
    other_cluster.start_nodes([1])
    other_cluster.wait_until_healthy()
    errors = []
    producer.produce("orders", b"second", partition=1, on_delivery=lambda e, _: errors.append(e))
    producer.flush(15)
    output = other_cluster.run_text_command("consume", "orders", "--until-end", node_ids=[1])
    values = output.split()
    return bool(values), f"the other cluster has {values}; the delivery errors are {errors}"


run_scenario(run_test, node_count=0, initial_shard_count=None)
