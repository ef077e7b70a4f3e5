"""The fork lifecycle with confluent-kafka. See test_fork_lifecycle.py for the interface."""

import sys

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

group_protocol, bootstrap_servers, parent, fork, record_count = sys.argv[1:]
config = {"bootstrap.servers": bootstrap_servers, "client.id": "agent-confluent-kafka"}

admin = AdminClient(config)
admin.create_topics([NewTopic(fork, config={"fork.parent": parent})])[fork].result()

producer = Producer({**config, "enable.idempotence": True})
producer.produce(fork, b"what-if", partition=0)
producer.flush()

group_config = {"group.id": "billing", "group.protocol": group_protocol}
consumer = Consumer({**config, **group_config, "auto.offset.reset": "earliest"})
consumer.subscribe([fork])
for message in consumer.consume(int(record_count)):
    print(message.partition(), message.offset(), message.value().decode())
consumer.commit(asynchronous=False)
print("committed", consumer.committed([TopicPartition(fork, 0)])[0].offset)
consumer.close()

admin.delete_topics([fork])[fork].result()
