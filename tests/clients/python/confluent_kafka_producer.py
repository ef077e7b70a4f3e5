"""The fault matrix's driver for confluent-kafka."""

import threading
from functools import partial

from confluent_kafka import KafkaError, KafkaException, Message, Producer
from line_protocol import parse_arguments, read_records, report_event


def report_delivery(key: str, error: KafkaError | None, message: Message) -> None:
    if error:
        report_event("failed", key, error.name())
    else:
        offset = -1 if message.offset() is None else message.offset()
        report_event("acknowledged", key, message.partition(), offset)


def report_fatal_error(error: KafkaError) -> None:
    if error.fatal():
        report_event("fatal", error.str())


def send_records() -> None:
    for key, fields in read_records():
        try:
            producer.produce(topic, **fields, on_delivery=partial(report_delivery, key))
        except KafkaException as error:
            report_event("failed", key, error)


bootstrap_servers, topic, settings = parse_arguments()
settings |= {"bootstrap.servers": bootstrap_servers, "error_cb": report_fatal_error}
producer = Producer({"enable.idempotence": True, **settings})
sender = threading.Thread(target=send_records)
sender.start()
while sender.is_alive():
    try:
        producer.poll(0.1)
    except KafkaException as error:
        report_fatal_error(error.args[0])
