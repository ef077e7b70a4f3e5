"""Producers of keyed records and tombstones, and two services that copy the topic `plain`."""

import contextlib
import itertools
import random
import time
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from typing import Any

from confluent_kafka import KafkaException, Producer, TopicPartition

from independent.clients import CODECS, Session
from independent.derived_readers import PARTITION_COUNT, build_value
from independent.target import RETRY_TIMEOUT_S, retry_query
from independent.transaction_clients import open_consumer

KEY_COUNT = 100
CALL_TIMEOUT_S = 30
# By group, which is also the name of its output topic: whether it uses transactions.
SERVICES = {"exactly-once": True, "at-least-once": False}


def open_producer(session: Session, transactional_id: str | None, codec: str = "none") -> Producer:
    config = session.confluent_config | {"enable.idempotence": True, "compression.type": codec}
    if not transactional_id:
        return Producer(config)

    def attempt_initialization() -> list[Producer] | None:
        with contextlib.suppress(KafkaException):
            producer = Producer(config | {"transactional.id": transactional_id})
            producer.init_transactions(CALL_TIMEOUT_S)
            return [producer]
        return None

    producer: Producer = retry_query(attempt_initialization)[0]
    return producer


def send_records(
    producer: Producer, generator: random.Random, prefix: str, topics: list[str]
) -> list[list[Any]]:
    """Returns `[topic, partition, row]`. A delivery report sets the row's offset."""

    def set_offset(row: list[Any], error: Any, message: Any) -> None:
        row[0] = None if error or (message.offset() or 0) < 0 else message.offset()

    records = []
    for index in range(generator.choice([1, 3, 10, 30])):
        topic, partition = generator.choice(topics), generator.randrange(PARTITION_COUNT)
        key, record_id = f"key-{int(KEY_COUNT * generator.random() ** 4)}", f"{prefix}.{index}"
        value_id = record_id if generator.random() < 0.85 else None
        row = [None, key, record_id, value_id, time.time_ns() // 10**6]
        records.append([topic, partition, row])
        options = {"headers": {"id": record_id}, "on_delivery": partial(set_offset, row)}
        value = value_id and build_value(value_id)
        producer.produce(topic, value, key, partition, timestamp=row[4], **options)
    return records


def run_writer(
    topics: list[str],
    is_transactional: bool,
    stop: ProcessEvent,
    session: Session,
    generator: random.Random,
) -> None:
    """A `write` event ends once its transaction has, if necessary by a new initialization."""
    name = session.recorder.process
    reopen = partial(open_producer, session, name if is_transactional else None)
    producer = reopen(generator.choice(CODECS))
    for number in itertools.count():
        if stop.wait(generator.uniform(0, 0.1)):
            return
        event: dict[str, Any] = {"start": time.monotonic(), "records": [], "outcome": "aborted"}
        event |= {"is_transactional": is_transactional, "commit_start": event["start"]}
        try:
            if is_transactional:
                producer.begin_transaction()
            event["records"] = send_records(producer, generator, f"{name}.{number}", topics)
            if producer.flush(RETRY_TIMEOUT_S):
                raise TimeoutError(f"{name} has undelivered records")
            if not is_transactional:
                event["outcome"] = "committed"
                continue
            time.sleep(generator.choices([0, 0.05, 2], [80, 19, 1])[0])
            if generator.random() < 0.3:
                producer.abort_transaction(CALL_TIMEOUT_S)
                continue
            event |= {"outcome": "unknown", "commit_start": time.monotonic()}
            producer.commit_transaction(CALL_TIMEOUT_S)
            event["outcome"] = "committed"
        except KafkaException as error:
            session.recorder.write_error("write", error)
            producer = reopen(generator.choice(CODECS))
        finally:
            session.recorder.write_event("write", **event)


def fetch_offsets(config: dict[str, Any], group: str, topic: str = "plain") -> list[int]:
    """Returns the group's offsets in `topic`, with 0 for a missing one."""
    partitions = [TopicPartition(topic, index) for index in range(PARTITION_COUNT)]

    def attempt_fetch() -> list[int] | None:
        with contextlib.suppress(KafkaException):
            items = consumer.committed(partitions, 5)
            return None if any(i.error for i in items) else [max(i.offset, 0) for i in items]
        return None

    with contextlib.closing(open_consumer(config, group)) as consumer:
        offsets: list[int] = retry_query(attempt_fetch)
    return offsets


def copy_records(group: str, stop: ProcessEvent, session: Session) -> None:
    is_transactional, config = SERVICES[group], session.confluent_config
    producer = open_producer(session, group if is_transactional else None)
    with contextlib.closing(open_consumer(config, group)) as consumer:
        offsets = fetch_offsets(config, group)
        consumer.assign([TopicPartition("plain", *item) for item in enumerate(offsets)])
        while not stop.is_set():
            if not (messages := [m for m in consumer.consume(500, 0.1) if not m.error()]):
                continue
            if is_transactional:
                producer.begin_transaction()
            for item in messages:
                fields = item.value(), item.key(), item.partition()
                producer.produce(group, *fields, headers=item.headers())
            ends = {item.partition(): item.offset() + 1 for item in messages}
            positions = [TopicPartition("plain", *item) for item in ends.items()]
            if is_transactional:
                metadata = consumer.consumer_group_metadata()
                producer.send_offsets_to_transaction(positions, metadata, CALL_TIMEOUT_S)
                producer.commit_transaction(CALL_TIMEOUT_S)
            elif not producer.flush(RETRY_TIMEOUT_S):
                with contextlib.suppress(KafkaException):
                    consumer.commit(offsets=positions, asynchronous=False)


def run_service(group: str, stop: ProcessEvent, session: Session, _: random.Random) -> None:
    while not stop.is_set():
        try:
            copy_records(group, stop, session)
        except KafkaException as error:
            session.recorder.write_error(group, error)
    # This ends a transaction that has failed.
    open_producer(session, group if SERVICES[group] else None)
