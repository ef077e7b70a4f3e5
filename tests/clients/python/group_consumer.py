"""Prints each value of a topic, as the only member of a new group.

Usage: group_consumer.py LIBRARY [JSON_SETTINGS...] BOOTSTRAP_SERVERS TOPIC
"""

import asyncio
import sys
import uuid

from line_protocol import parse_arguments, report_event


def consume_with_confluent_kafka() -> None:
    from confluent_kafka import Consumer

    consumer = Consumer({key.replace("_", "."): value for key, value in settings.items()})
    consumer.subscribe([topic])
    while True:
        if (message := consumer.poll(1)) is not None:
            report_event(message.error() or message.value().decode())


def consume_with_kafka_python() -> None:
    from kafka import KafkaConsumer

    for message in KafkaConsumer(topic, **settings):
        report_event(message.value.decode())


async def consume_with_aiokafka() -> None:
    from aiokafka import AIOKafkaConsumer

    async with AIOKafkaConsumer(topic, **settings) as consumer:
        async for message in consumer:
            report_event(message.value.decode())


library = sys.argv.pop(1)
bootstrap_servers, topic, settings = parse_arguments()
settings |= {"bootstrap_servers": bootstrap_servers, "group_id": uuid.uuid4().hex}
if library == "confluent-kafka":
    consume_with_confluent_kafka()
elif library == "kafka-python":
    consume_with_kafka_python()
else:
    asyncio.run(consume_with_aiokafka())
