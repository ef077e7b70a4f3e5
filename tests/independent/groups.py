"""Members of a consumer group of either protocol."""

import contextlib
import itertools
import random
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

from confluent_kafka import KafkaError, KafkaException, TopicPartition

from independent.clients import CLIENT_ERRORS, Session
from independent.history import identify_record

# Each protocol has one group, whose ID ends with the protocol's name.
PROTOCOLS = ["classic", "consumer"]


class Member:
    """One membership, from the join to the leave."""

    def __init__(self, session: Session, library: str, protocol: str, topic: str) -> None:
        self.session, self.protocol, self.topic = session, protocol, topic
        self.is_python = library == "kafka-python"
        self.write_event = partial(session.recorder.write_event, group=protocol, log=topic)
        # The offset after the last delivered record of each assigned partition.
        self.positions: dict[int, int] = {}

    def open_consumer(self) -> Any:
        group = f"{self.topic}-{self.protocol}"
        if self.is_python:
            consumer = self.session.open_python_consumer(group, "earliest")
            consumer.subscribe([self.topic])
            return consumer
        consumer = self.session.open_confluent_consumer(group, "earliest", self.protocol)
        changes = ["assign", "revoke", "lost"]
        callbacks = {f"on_{change}": partial(self.record_change, change) for change in changes}
        consumer.subscribe([self.topic], **callbacks)
        return consumer

    def record_change(self, change: str, _: object, items: list[TopicPartition]) -> None:
        for item in items:
            self.positions.pop(item.partition, None)
            self.write_event("ownership", change=change, partition=item.partition)

    def poll_records(self, consumer: Any) -> bool:
        """Returns whether any record was delivered."""
        records = defaultdict(list)
        if self.is_python:
            for item in itertools.chain(*consumer.poll(100, max_records=2000).values()):
                record_id = identify_record(item.value, item.timestamp)
                records[item.partition].append((item.offset, record_id))
        else:
            for item in consumer.consume(2000, 0.1):
                if not item.error():
                    record_id = identify_record(item.value(), item.timestamp()[1])
                    records[item.partition()].append((item.offset(), record_id))
                elif item.error().code() != KafkaError._PARTITION_EOF:
                    self.session.recorder.write_error("group", item.error())
        for partition, items in records.items():
            self.write_event("delivery", partition=partition, records=items)
            self.positions[partition] = items[-1][0] + 1
        return bool(records)

    def commit_positions(self, consumer: Any) -> None:
        if self.is_python:
            consumer.commit()
            return
        assigned = {item.partition for item in consumer.assignment()} & self.positions.keys()
        items = [TopicPartition(self.topic, index, self.positions[index]) for index in assigned]
        for item in consumer.commit(offsets=items, asynchronous=False) if items else []:
            if item.error:
                raise KafkaException(item.error)
            self.write_event("member_commit", partition=item.partition, offset=item.offset)

    def consume_records(self, generator: random.Random, is_done: Callable[[], bool]) -> None:
        try:
            with contextlib.closing(self.open_consumer()) as consumer:
                try:
                    while not is_done():
                        if self.poll_records(consumer) and generator.random() < 0.2:
                            self.commit_positions(consumer)
                finally:
                    self.write_event("leave")
        except CLIENT_ERRORS as error:
            self.session.recorder.write_error("group", repr(error))
