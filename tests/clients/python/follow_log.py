"""Consumes until standard input ends. test_reused_names.py describes the arguments and the output.

The first argument is the library.
"""

import asyncio
import contextlib
import select
import signal
import sys
import threading

LIBRARY, BOOTSTRAP_SERVERS, NAME, MODE, RESET_POLICY = sys.argv[1:]
PARTITIONS = range(3)


def is_running() -> bool:
    return not select.select([sys.stdin], [], [], 0)[0]


def follow_with_confluent_kafka() -> None:
    from confluent_kafka import Consumer, TopicPartition

    config = {"bootstrap.servers": BOOTSTRAP_SERVERS, "auto.offset.reset": RESET_POLICY}
    protocol = "classic" if MODE == "assign" else MODE
    consumer = Consumer({**config, "group.id": NAME, "group.protocol": protocol})
    if MODE == "assign":
        consumer.assign([TopicPartition(NAME, index) for index in PARTITIONS])
    else:
        consumer.subscribe([NAME])
    while is_running():
        if (message := consumer.poll(0.1)) is not None:
            error = message.error()
            print(f"error {error}" if error else message.value().decode(), flush=True)
    consumer.close()


def follow_with_kafka_python() -> None:
    from kafka import KafkaConsumer, TopicPartition

    consumer = KafkaConsumer(
        bootstrap_servers=BOOTSTRAP_SERVERS, group_id=NAME, auto_offset_reset=RESET_POLICY
    )
    if MODE == "assign":
        consumer.assign([TopicPartition(NAME, index) for index in PARTITIONS])
    else:
        consumer.subscribe([NAME])

    def interrupt_at_end_of_input() -> None:
        sys.stdin.read()
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt):
        threading.Thread(target=interrupt_at_end_of_input, daemon=True).start()
        for message in consumer:
            print(message.value.decode(), flush=True)
    consumer.close()


async def follow_with_aiokafka() -> None:
    from aiokafka import AIOKafkaConsumer, TopicPartition
    from aiokafka.errors import KafkaError

    consumer = AIOKafkaConsumer(
        bootstrap_servers=BOOTSTRAP_SERVERS, group_id=NAME, auto_offset_reset=RESET_POLICY
    )
    async with consumer:
        if MODE == "assign":
            consumer.assign([TopicPartition(NAME, index) for index in PARTITIONS])
        else:
            consumer.subscribe([NAME])
        while is_running():
            try:
                for messages in (await consumer.getmany(timeout_ms=100)).values():
                    for message in messages:
                        print(message.value.decode(), flush=True)
            except KafkaError as error:
                print(f"error {error!r}", flush=True)


if LIBRARY == "confluent-kafka":
    follow_with_confluent_kafka()
elif LIBRARY == "kafka-python":
    follow_with_kafka_python()
else:
    asyncio.run(follow_with_aiokafka())
