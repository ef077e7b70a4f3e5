"""The fork lifecycle with aiokafka. See test_fork_lifecycle.py for the interface."""

import asyncio
import sys

from aiokafka import AIOKafkaConsumer, AIOKafkaProducer, TopicPartition
from aiokafka.admin import AIOKafkaAdminClient, NewTopic


async def run_lifecycle(bootstrap_servers: str, parent: str, fork: str, record_count: str) -> None:
    config = {"bootstrap_servers": bootstrap_servers, "client_id": "agent-aiokafka"}
    admin = AIOKafkaAdminClient(**config)
    await admin.start()
    # aiokafka accepts -1 only together with `replica_assignments`.
    topic = NewTopic(fork, -1, -1, replica_assignments={}, topic_configs={"fork.parent": parent})
    await admin.create_topics([topic])

    async with AIOKafkaProducer(enable_idempotence=True, **config) as producer:
        await producer.send_and_wait(fork, b"what-if", partition=0)

    group_config = {"group_id": "billing", "auto_offset_reset": "earliest"}
    async with AIOKafkaConsumer(fork, **group_config, **config) as consumer:
        for _ in range(int(record_count)):
            record = await consumer.getone()
            print(record.partition, record.offset, record.value.decode())
        await consumer.commit()
        print("committed", await consumer.committed(TopicPartition(fork, 0)))

    await admin.delete_topics([fork])
    await admin.close()


asyncio.run(run_lifecycle(*sys.argv[1:]))
