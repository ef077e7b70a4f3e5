"""Continuous appends to topics and forks, and the check that none is lost or duplicated."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from support.clients import Client, Producer, Record, make_records
from support.waiting import wait_until

PARTITION_COUNT = 6
MAX_PENDING_RECORDS = 2000
SEND_INTERVAL_S = 0.001


class Load:
    """Sends numbered values to the partitions of one topic in turn."""

    def __init__(
        self, producer: Producer, topic: str, max_pending_count: int = MAX_PENDING_RECORDS
    ) -> None:
        self.producer = producer
        self.topic = topic
        self.max_pending_count = max_pending_count
        self.sent_values: list[bytes] = []
        self.stop_event = threading.Event()

    def send_until_stopped(self) -> None:
        with contextlib.closing(self.producer):
            while not self.stop_event.wait(SEND_INTERVAL_S):
                self.producer.poll_outcomes()
                pending_count = len(self.sent_values) - len(self.producer.acknowledged)
                for partition in range(PARTITION_COUNT):
                    if pending_count < self.max_pending_count:
                        value = f"{self.topic}-{len(self.sent_values)}".encode()
                        self.sent_values.append(value)
                        self.producer.send_value(self.topic, partition, value)

    def wait_for_progress(self) -> None:
        """Waits until every partition has acknowledged a value that was sent after this call."""
        target_count = len(self.sent_values) + MAX_PENDING_RECORDS
        target_offset = len(self.sent_values) // PARTITION_COUNT + 1

        def has_progressed() -> bool:
            assert self.producer.errors == []
            records = list(self.producer.acknowledged)
            partitions = {item.partition for item in records if item.offset >= target_offset}
            return len(records) >= target_count and len(partitions) == PARTITION_COUNT

        wait_until(has_progressed, f"acknowledgements on {self.topic}", interval_s=0.2)

    def check_records(self, records: list[Record]) -> None:
        """Checks that each sent value is in `records` once, at its acknowledged offset."""
        expected = [
            record
            for partition in range(PARTITION_COUNT)
            for record in make_records(self.sent_values[partition::PARTITION_COUNT], partition)
        ]
        assert self.producer.errors == []
        assert sorted(self.producer.acknowledged) == expected
        assert records == expected


@contextlib.contextmanager
def run_loads(
    client: Client,
    topic: str,
    fork: str,
    second_fork: str | None = None,
    max_pending_count: int = MAX_PENDING_RECORDS,
) -> Iterator[list[Load]]:
    """Creates a topic and an empty fork of it, and loads both, or the fork and `second_fork`."""
    client.create_topic(topic, PARTITION_COUNT)
    client.create_fork(fork, topic)
    if second_fork:
        client.create_fork(second_fork, topic)
    logs = [second_fork or topic, fork]
    loads = [Load(client.open_producer(), log, max_pending_count) for log in logs]
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(load.send_until_stopped) for load in loads]
        try:
            wait_for_progress(loads)
            yield loads
            wait_for_progress(loads)
        finally:
            for load in loads:
                load.stop_event.set()
    for future in futures:
        future.result()


def wait_for_progress(loads: list[Load]) -> None:
    for load in loads:
        load.wait_for_progress()
