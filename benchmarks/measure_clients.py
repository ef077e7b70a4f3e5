"""Times the Python package, the `forklog` command and stock clients on small and large inputs.

    PYTHONPATH=tests .venv/bin/python benchmarks/measure_clients.py [PATTERN]

Prints the median and the range of three runs of each case whose name matches PATTERN, against a
new three-node cluster in $TMPDIR. Records have 200 bytes.
"""

import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import kafka
from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from confluent_kafka.cimpl import NewTopic

from support.clients import ConfluentClient
from support.cluster import run_cluster
from support.node import DEFAULT_BINARY

sys.path.insert(0, str(Path(__file__).parents[1] / "python"))
import forklog

VALUE = b"x" * 200
RECORD_COUNTS = {"small": 10, "large": 1_000_000, "wide": 20_000}
PARTITION_COUNTS = {"small": 1, "large": 12, "wide": 2000}
Case = tuple[str, Callable[[], object]]


class Workloads:
    def __init__(self, bootstrap_servers: str) -> None:
        self.servers = bootstrap_servers
        self.confluent = ConfluentClient(bootstrap_servers)
        self.client = forklog.Client(bootstrap_servers)

    def run_command(self, *arguments: str, lines: bytes = b"") -> None:
        binary = os.environ.get("FORKLOG_BINARY", DEFAULT_BINARY)
        command = [binary, *arguments, "--bootstrap-server", self.servers]
        subprocess.run(command, input=lines, stdout=subprocess.DEVNULL, check=True)

    def use_fork(self, parent: str, work: Callable[[str], object]) -> None:
        with self.client.fork(parent) as fork:
            work(fork.name)

    def append_with_package(self, record_count: int, name: str) -> None:
        with self.client.get_topic(name) as topic:
            for index in range(record_count):
                topic.append_record(VALUE, key=b"%d" % index)

    def replay_with_package(self, record_count: int, name: str) -> None:
        assert sum(1 for _ in self.client.get_topic(name).replay_records()) == record_count

    def produce_with_confluent(self, record_count: int, name: str) -> None:
        config = {"enable.idempotence": True, "queue.buffering.max.messages": record_count}
        producer = Producer({"bootstrap.servers": self.servers, **config})
        for index in range(record_count):
            producer.produce(name, VALUE, b"%d" % index)
        assert producer.flush() == 0

    def consume_with_confluent(self, size: str, config: dict[str, Any], name: str) -> None:
        common = {"group.id": str(uuid.uuid4()), "auto.offset.reset": "earliest"}
        consumer = Consumer({"bootstrap.servers": self.servers, **common, **config})
        if "group.protocol" in config:
            consumer.subscribe([name])
        else:
            indexes = range(PARTITION_COUNTS[size])
            consumer.assign([TopicPartition(name, index, OFFSET_BEGINNING) for index in indexes])
        remaining_count = RECORD_COUNTS[size]
        while remaining_count:
            remaining_count -= len(consumer.consume(min(remaining_count, 2000)))
        consumer.close()

    def consume_with_kafka_python(self, record_count: int, name: str) -> None:
        options = {"group_id": str(uuid.uuid4()), "auto_offset_reset": "earliest"}
        consumer = kafka.KafkaConsumer(name, bootstrap_servers=self.servers, **options)
        while record_count:
            record_count -= sum(map(len, consumer.poll(1000, max_records=10_000).values()))
        consumer.close()

    def list_record_cases(self, size: str) -> Iterator[Case]:
        count = RECORD_COUNTS[size]
        lines = b"".join(b"%d=%s\n" % (index, VALUE) for index in range(count))

        def produce_with_command(name: str) -> None:
            self.run_command("produce", name, "--key-separator", "=", lines=lines)

        self.confluent.create_topic(size, PARTITION_COUNTS[size], {"partitioner": "murmur2"})
        produce_with_command(size)
        consume = partial(self.consume_with_confluent, size)
        works: dict[str, Callable[[str], object]] = {
            "package: only fork and drop": lambda _: None,
            "package: append": partial(self.append_with_package, count),
            "package: replay": partial(self.replay_with_package, count),
            "package: search": lambda name: list(
                self.client.get_topic(name).search_records(key="7")
            ),
            "command: produce": produce_with_command,
            "command: consume": lambda name: self.run_command("consume", name, "--until-end"),
            "confluent-kafka: produce": partial(self.produce_with_confluent, count),
            "confluent-kafka: assign": partial(consume, {}),
            "confluent-kafka: assign, tuned": partial(consume, {"fetch.queue.backoff.ms": 5}),
            "confluent-kafka: classic group": partial(consume, {"group.protocol": "classic"}),
            "confluent-kafka: consumer group": partial(consume, {"group.protocol": "consumer"}),
            "kafka-python: group": partial(self.consume_with_kafka_python, count),
        }
        for name, work in works.items():
            yield f"{name}, {size}", partial(self.use_fork, size, work)

    def create_forks(self, count: int) -> list[str]:
        names = [f"idle-{uuid.uuid4()}" for _ in range(count)]
        for start in range(0, count, 1000):
            config = {"fork.parent": "wide"}
            topics = [NewTopic(name, config=config) for name in names[start : start + 1000]]
            for future in self.confluent.admin.create_topics(topics).values():
                future.result()
        return names

    def list_cases(self) -> Iterator[Case]:
        for size in RECORD_COUNTS:
            yield from self.list_record_cases(size)
        names: list[str] = []
        for count in (10, 30_000):
            names += self.create_forks(count - len(names))
            yield f"package: list {count} forks", lambda: list(self.client.list_forks())
            for command in ("list", "tree"):
                yield (
                    f"command: {command} {count} forks",
                    partial(self.run_command, "fork", command),
                )

        def drop_forks(count: int) -> None:
            self.run_command("fork", "drop", *(names.pop() for _ in range(count)))

        for count in (1, 1000):
            yield f"command: drop {count} forks", partial(drop_forks, count)


def measure_ms(run: Callable[[], object]) -> float:
    start = time.perf_counter()
    run()
    return (time.perf_counter() - start) * 1000


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory)) as cluster:
        for name, run in Workloads(cluster.bootstrap_servers).list_cases():
            if re.search("".join(sys.argv[1:]), name):
                times = sorted(measure_ms(run) for _ in range(3))
                median = statistics.median(times)
                print(f"{name:42} {median:7.0f} ms ({times[0]:.0f} to {times[-1]:.0f})", flush=True)


if __name__ == "__main__":
    main()
