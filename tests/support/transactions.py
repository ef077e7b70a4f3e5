"""Transactions with confluent-kafka, whose consumers read committed records by default."""

from typing import Any

import confluent_kafka
from confluent_kafka import KafkaError, TopicPartition

from support.cluster import Cluster
from support.waiting import TIMEOUT_S


def start_producer(cluster: Cluster, name: str, **config: Any) -> confluent_kafka.Producer:
    config |= {"bootstrap.servers": cluster.bootstrap_servers, "transactional.id": name}
    producer = confluent_kafka.Producer(config)
    producer.init_transactions(TIMEOUT_S)
    return producer


def write_value(producer: confluent_kafka.Producer, topic: str, value: bytes) -> None:
    producer.begin_transaction()
    producer.produce(topic, value)
    assert producer.flush(TIMEOUT_S) == 0


def send_offset(
    producer: confluent_kafka.Producer, consumer: confluent_kafka.Consumer, topic: str, offset: int
) -> None:
    offsets = [TopicPartition(topic, 0, offset)]
    producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata(), TIMEOUT_S)


def open_consumer(cluster: Cluster, group_id: str) -> confluent_kafka.Consumer:
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.partition.eof": True}
    return confluent_kafka.Consumer(config | {"group.id": group_id, "enable.auto.commit": False})


def read_committed(cluster: Cluster, topic: str) -> list[bytes]:
    consumer, values = open_consumer(cluster, topic), []
    consumer.assign([TopicPartition(topic, 0, 0)])
    while not (message := consumer.poll(TIMEOUT_S)).error():
        values.append(message.value())
    assert message.error().code() == KafkaError._PARTITION_EOF
    consumer.close()
    return values
