"""Idempotent librdkafka producers with a fixed rate, which run until the process ends."""

import os
import random
import threading
import time
from collections.abc import Sequence

import confluent_kafka

RECORD_BYTES = 10_000
MAX_QUEUED_RECORD_COUNT = 2000


def create_producer(bootstrap_servers: str) -> confluent_kafka.Producer:
    config = {"bootstrap.servers": bootstrap_servers, "enable.idempotence": True, "log_level": 1}
    return confluent_kafka.Producer(config)


class PacedLoad:
    """Each item of `partition_lists` has the partitions of one producer."""

    def __init__(
        self, servers: str, topic: str, partition_lists: Sequence[Sequence[int]], mb_per_s: float
    ) -> None:
        self.servers, self.topic = servers, topic
        self.records_per_s = mb_per_s * 1e6 / RECORD_BYTES / len(partition_lists)
        self.acknowledgement_times = [time.monotonic()] * len(partition_lists)
        for arguments in enumerate(partition_lists):
            threading.Thread(target=self.produce_records, args=arguments, daemon=True).start()

    def produce_records(self, producer_index: int, partitions: Sequence[int]) -> None:
        def record_outcome(error: object, _: object) -> None:
            if not error:
                self.acknowledgement_times[producer_index] = time.monotonic()

        producer, value = create_producer(self.servers), os.urandom(RECORD_BYTES)
        start_time, sent_count = time.monotonic(), 0
        while True:
            while sent_count < (time.monotonic() - start_time) * self.records_per_s:
                sent_count += 1
                if len(producer) < MAX_QUEUED_RECORD_COUNT:
                    partition = random.choice(partitions)
                    producer.produce(
                        self.topic, value, partition=partition, on_delivery=record_outcome
                    )
            producer.poll(0.01)

    def get_gaps_s(self) -> list[int]:
        """Returns the time since each producer's last acknowledgement."""
        return [round(time.monotonic() - last_time) for last_time in self.acknowledgement_times]
