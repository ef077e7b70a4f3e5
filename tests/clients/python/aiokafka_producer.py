"""The fault matrix's driver for aiokafka."""

import asyncio
from functools import partial

from aiokafka import AIOKafkaProducer
from aiokafka.errors import KafkaError, KafkaTimeoutError
from aiokafka.structs import RecordMetadata
from line_protocol import parse_arguments, read_records, report_event


def report_delivery(key: str, future: asyncio.Future[RecordMetadata]) -> None:
    if error := future.exception():
        report_event("failed", key, error)
    else:
        report_event("acknowledged", key, future.result().partition, future.result().offset)


async def send_records() -> None:
    bootstrap_servers, topic, settings = parse_arguments()
    records = read_records()
    async with AIOKafkaProducer(
        bootstrap_servers=bootstrap_servers, enable_idempotence=True, **settings
    ) as producer:
        while record := await asyncio.to_thread(next, records, None):
            key, fields = record
            try:
                future = await producer.send(topic, **fields)
            except KafkaTimeoutError as error:
                report_event("failed", key, error)
            except KafkaError as error:
                report_event("fatal", error)
            else:
                future.add_done_callback(partial(report_delivery, key))


asyncio.run(send_records())
