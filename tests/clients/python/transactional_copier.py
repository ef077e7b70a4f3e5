"""Copies a topic exactly once with confluent-kafka. See test_exactly_once.py for the interface."""

import itertools
import sys

from confluent_kafka import OFFSET_STORED, Consumer, Producer, TopicPartition

bootstrap_servers, source, destination, partition_count = sys.argv[1:]
config = {"bootstrap.servers": bootstrap_servers}
producer = Producer({**config, "transactional.id": destination})
producer.init_transactions()
consumer_config = {"group.id": source, "auto.offset.reset": "earliest", "enable.auto.commit": False}
consumer = Consumer(config | consumer_config)
consumer.assign([TopicPartition(source, i, OFFSET_STORED) for i in range(int(partition_count))])

for attempt in itertools.count():
    if not (messages := [item for item in consumer.consume(50, 0.05) if not item.error()]):
        continue
    ends = {message.partition(): message.offset() + 1 for message in messages}
    offsets = [TopicPartition(source, index, offset) for index, offset in ends.items()]
    for is_commit in [False, True] if attempt % 3 == 0 else [True]:
        producer.begin_transaction()
        for message in messages:
            producer.produce(destination, message.value(), partition=message.partition())
        producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata())
        producer.flush()
        producer.commit_transaction() if is_commit else producer.abort_transaction()
