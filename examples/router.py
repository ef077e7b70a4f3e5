"""A consume-transform-produce service that knows nothing of forklog.

It reads its connection properties from standard input as JSON, so it runs on production or on a
branch without a change:

    forklog branch create --topics shipments,routes --copy-groups router --json |
        jq .kafka_config | python examples/router.py
"""

import argparse
import json
import signal
import sys
import threading

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer


def check_delivery(error: KafkaError | None, _message: Message) -> None:
    if error:
        raise KafkaException(error)


def is_record(message: Message) -> bool:
    """The consumer also returns errors, and recovers by itself from those that are not fatal."""
    error = message.error()
    if error and error.fatal():
        raise KafkaException(error)
    if error:
        print(error.str(), file=sys.stderr)
    return not error


def main() -> None:
    parser = argparse.ArgumentParser(description="Writes a route for each shipment.")
    parser.add_argument("--group-protocol", choices=["classic", "consumer"], default="classic")
    group_protocol = parser.parse_args().group_protocol
    connection = json.load(sys.stdin)
    termination = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: termination.set())

    producer = Producer({**connection, "enable.idempotence": True})
    consumer = Consumer(
        {
            **connection,
            "group.id": "router",
            "group.protocol": group_protocol,
            "auto.offset.reset": "earliest",
            "enable.auto.commit": False,
        }
    )
    consumer.subscribe(["shipments"])
    while not termination.is_set():
        shipments = list(filter(is_record, consumer.consume(100, timeout=0.1)))
        for shipment in shipments:
            route = b"route of " + (shipment.value() or b"")
            producer.produce("routes", route, shipment.key(), on_delivery=check_delivery)
        if shipments:
            producer.flush()
            consumer.commit(asynchronous=False)
    consumer.close()


if __name__ == "__main__":
    main()
