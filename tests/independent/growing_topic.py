"""A topic with many partitions that gains more, and the short-lived producers that write it."""

import itertools
import random
import time
from functools import partial
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event as ProcessEvent

from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import NewPartitions

from independent.clients import CODECS, LIBRARIES, REQUEST_TIMEOUT_S, Producer, Session
from independent.forks import create_log, get_timestamp_ms
from independent.processes import SPAWNER
from independent.target import retry_query

INITIAL_PARTITION_COUNT = 48
GROWTH_INTERVAL_S = 5
RECORDS_PER_SECOND = 300
SHORT_LIVED_CONFIG = {"batch.num.messages": 2}
EXPIRING_CONFIG = {"message.timeout.ms": 2500}


class GrowingTopic:
    def __init__(self, name: str, stop_load: ProcessEvent) -> None:
        self.name, self.stop_load = name, stop_load
        self.partition_count: Synchronized[int] = SPAWNER.Value("i", INITIAL_PARTITION_COUNT)

    def send_records(
        self, producer: Producer, generator: random.Random, partition_count: int, duration_s: float
    ) -> None:
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline and not self.stop_load.is_set():
            partition = generator.randrange(partition_count)
            for _ in range(record_count := generator.randint(1, 8)):
                producer.send_record(self.name, partition, get_timestamp_ms(generator))
            producer.poll_outcomes(0)
            time.sleep(record_count / RECORDS_PER_SECOND)
        producer.close()

    def run_producers(self, session: Session, generator: random.Random) -> None:
        """Any failover meets some producer's first batches on a partition, several in flight."""
        while not self.stop_load.is_set():
            producer = Producer(session, LIBRARIES[0], generator.choice(CODECS), SHORT_LIVED_CONFIG)
            self.send_records(
                producer, generator, self.partition_count.value, generator.uniform(1, 3)
            )

    def run_expiring_producers(self, session: Session, generator: random.Random) -> None:
        """Records expire during an outage, and librdkafka then continues with a new epoch."""
        while not self.stop_load.is_set():
            codec = generator.choice(CODECS)
            producer = Producer(session, LIBRARIES[0], codec, EXPIRING_CONFIG)
            # With few partitions, a batch has records of different ages, and only some expire.
            self.send_records(producer, generator, partition_count=3, duration_s=30)

    def add_partition(self, session: Session) -> None:
        count, start = self.partition_count.value + 1, time.monotonic()
        attempts = itertools.count(1)

        def send_request() -> bool | None:
            is_retry, request = next(attempts) > 1, [NewPartitions(self.name, count)]
            futures = session.admin.create_partitions(request, request_timeout=REQUEST_TIMEOUT_S)
            try:
                futures[self.name].result()
            except KafkaException as error:
                session.recorder.write_error("add_partition", error)
                return (is_retry and error.args[0].code() == KafkaError.INVALID_PARTITIONS) or None
            return True

        retry_query(send_request)
        session.recorder.write_event("add_partition", log=self.name, count=count, start=start)
        self.partition_count.value = count

    def run_growth(self, session: Session, _: random.Random) -> None:
        """Forks the topic after each change. Only this worker changes the count."""
        forks: list[str] = []
        while not self.stop_load.wait(GROWTH_INTERVAL_S):
            self.add_partition(session)
            fork = f"{self.name}-{self.partition_count.value}"
            if create_log(session, fork, self.name, {}):
                forks.append(fork)
                record_partition_count(session, fork)
        for log in [*forks, self.name]:
            record_partition_count(session, log)


def record_partition_count(session: Session, log: str) -> None:
    start = time.monotonic()
    status, body = session.retry_request(partial(session.target.send_request, f"/v1/topics/{log}"))
    count = body["partition_count"] if status == 200 else body
    session.recorder.write_event("partition_count", log=log, count=count, start=start)
