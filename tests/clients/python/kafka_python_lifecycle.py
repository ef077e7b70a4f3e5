"""The fork lifecycle with kafka-python. See test_fork_lifecycle.py for the interface."""

import itertools
import sys

from kafka import KafkaAdminClient, KafkaConsumer, KafkaProducer, TopicPartition

bootstrap_servers, parent, fork, record_count = sys.argv[1:]
config = {"bootstrap_servers": bootstrap_servers, "client_id": "agent-kafka-python"}

with KafkaAdminClient(**config) as admin:
    admin.create_topics({fork: {"num_partitions": -1, "configs": {"fork.parent": parent}}})

    producer = KafkaProducer(**config)
    producer.send(fork, b"what-if", partition=0).get()
    producer.close()

    consumer = KafkaConsumer(fork, group_id="billing", auto_offset_reset="earliest", **config)
    for record in itertools.islice(consumer, int(record_count)):
        print(record.partition, record.offset, record.value.decode())
    consumer.commit()
    print("committed", consumer.committed(TopicPartition(fork, 0)))
    consumer.close()

    admin.delete_topics([fork])
