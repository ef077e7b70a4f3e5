"""The fault matrix's driver for kafka-python."""

from typing import Any

from kafka import KafkaProducer
from kafka.errors import KafkaTimeoutError
from line_protocol import parse_arguments, read_records, report_event


def report_acknowledgement(key: str, metadata: Any) -> None:
    report_event("acknowledged", key, metadata.partition, metadata.offset)


def report_failure(key: str, error: Exception) -> None:
    report_event("failed", key, error)
    # In this state every later send fails with `error`. No public attribute shows it.
    if producer._transaction_manager.has_fatal_error():
        report_event("fatal", error)


bootstrap_servers, topic, settings = parse_arguments()
producer = KafkaProducer(bootstrap_servers=bootstrap_servers, **settings)
for key, fields in read_records():
    try:
        future = producer.send(topic, **fields)
    except KafkaTimeoutError as error:
        report_event("failed", key, error)
    else:
        future.add_callback(report_acknowledgement, key)
        future.add_errback(report_failure, key)
