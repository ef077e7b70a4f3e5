"""Transactional producers, committed readers, and the forks, branches and promotions among them.

A record's value is `WRITER|TRANSACTION NUMBER|RECORD INDEX|PADDING`. A writer's name is also its
`transactional.id`, its group and its key, and it commits each transaction's number as an offset.
"""

import contextlib
import itertools
import random
import time
import uuid
from collections.abc import Iterator
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path
from typing import Any

import confluent_kafka
from confluent_kafka import OFFSET_BEGINNING, KafkaException, TopicPartition

from independent.clients import Session
from independent.history import Recorder
from independent.processes import SPAWNER, ProcessGroup
from independent.target import Target, retry_query
from independent.transaction_clients import (
    CallError,
    Config,
    Driver,
    JavaDriver,
    LibrdkafkaDriver,
    list_offsets,
    open_consumer,
    read_partitions,
)

PARTITION_COUNTS = {"ledger": 4, "journal": 2, "balances": 1, "expiring": 1, "promoted": 2}
TOPIC_CONFIGS = {
    "balances": ["cleanup.policy=compact", "max.compaction.lag.ms=2000", "min.compaction.lag.ms=0"],
    "expiring": ["retention.ms=3000", "segment.ms=1000"],
    "promoted": ["fork.promote.enable=true"],
}
WRITERS = ["librdkafka-0", "librdkafka-1", "librdkafka-2", "librdkafka-idle", "java-0", "java-1"]
# Forks are read from this many offsets below their ends.
WINDOW_SIZE = 400
ABANDONED_TIMEOUT_MS = 3000


def list_partitions(*topics: str) -> list[tuple[str, int]]:
    return [(topic, index) for topic in topics for index in range(PARTITION_COUNTS[topic])]


def build_config(session: Session) -> Config:
    return session.target.build_kafka_configs()[0] | {"log_level": 0}


def send_request(session: Session, path: str, body: Any, method: str | None = None) -> Any:
    """Returns the final response's body, or None after an error."""
    request = partial(session.target.send_request, path, body, method=method)
    status, reply = session.retry_request(request)
    if status not in (200, 201, 204):
        session.recorder.write_error(path.split("/")[2], reply)
        return None
    return reply


class Writer:
    def __init__(self, session: Session, generator: random.Random, name: str) -> None:
        self.recorder, self.generator, self.name = session.recorder, generator, name
        self.numbers = itertools.count(1)
        self.partitions = list_partitions("ledger", "journal", "expiring")
        self.fixed_partitions = list_partitions("balances")
        self.fork = ""

    def initialize_producer(self, driver: Driver) -> None:
        def send_attempt() -> bool | None:
            try:
                driver.run_call("initialize")
            except CallError as error:
                self.recorder.write_error("initialize", error)
                return None
            return True

        retry_query(send_attempt)

    def run_transaction(self, driver: Driver, ending: str, successor: Driver | None = None) -> None:
        """`ending` is `commit`, `abort` or `flush`. `successor` is initialized just before it."""
        number, generator, start = next(self.numbers), self.generator, time.monotonic()
        partitions = generator.choices(self.partitions, k=generator.randint(2, 6))
        partitions += self.fixed_partitions
        fields = {"writer": self.name, "number": number, "partitions": partitions, "start": start}
        outcome, message = "aborted", None
        try:
            driver.run_call("begin")
            for index, (topic, partition) in enumerate(partitions):
                value = f"{self.name}|{number}|{index}|{'x' * generator.randrange(200)}"
                driver.run_call("send", self.fork or topic, partition, self.name, value)
                if generator.random() < 0.15:
                    driver.run_call("flush")
            if self.fixed_partitions:
                driver.run_call("offset", self.name, "ledger", number)
            if successor or generator.random() < 0.5:
                driver.run_call("flush")
            if successor:
                self.initialize_producer(successor)
            outcome = "unknown" if ending == "commit" and not successor else "aborted"
            fields["ending_start"] = time.monotonic()
            driver.run_call(ending)
            outcome = "committed" if ending == "commit" else "aborted"
        except CallError as error:
            message = str(error)
        self.recorder.write_event(
            "transaction", outcome=outcome, error=message, is_fenced=bool(successor), **fields
        )
        if message:
            self.initialize_producer(successor or driver)

    def choose_ending(self) -> str:
        return "abort" if self.generator.random() < 0.3 else "commit"


def run_writer(name: str, stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    driver_type = JavaDriver if name.startswith("java") else LibrdkafkaDriver
    driver: Driver = driver_type(build_config(session), name)
    writer = Writer(session, generator, name)
    writer.initialize_producer(driver)
    while not stop.wait(generator.uniform(0, 8 if name.endswith("idle") else 0.02)):
        if generator.random() < 0.02 and name.endswith("0"):
            successor = LibrdkafkaDriver(build_config(session), name)
            writer.run_transaction(driver, "commit", successor)
            writer.initialize_producer(driver)
        else:
            writer.run_transaction(driver, writer.choose_ending())


def extend_ledger(session: Session) -> None:
    """A branch lowers a copied offset to the end of its partition, so that must stay ahead."""
    writer = Writer(session, random.Random(0), "setup")
    writer.partitions, writer.fixed_partitions = [("ledger", 0)], []
    writer.initialize_producer(driver := LibrdkafkaDriver(build_config(session), writer.name))
    for _ in range(30):
        writer.run_transaction(driver, "commit")


def abandon_transactions(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    config = build_config(session) | {"transaction.timeout.ms": ABANDONED_TIMEOUT_MS}
    while not stop.wait(generator.uniform(5, 20)):
        writer = Writer(session, generator, f"abandoned-{uuid.uuid4().hex[:8]}")
        writer.initialize_producer(driver := LibrdkafkaDriver(config, writer.name))
        writer.run_transaction(driver, "flush")


def fetch_offsets(config: Config, names: list[str]) -> dict[str, int]:
    def fetch_offset(consumer: confluent_kafka.Consumer) -> int | None:
        with contextlib.suppress(KafkaException):
            [item] = consumer.committed([TopicPartition("ledger", 0)], 5)
            return None if item.error else max(int(item.offset), 0)
        return None

    with contextlib.ExitStack() as stack:
        consumers = {name: open_consumer(config, name) for name in names}
        for consumer in consumers.values():
            stack.callback(consumer.close)
        return {name: retry_query(partial(fetch_offset, item)) for name, item in consumers.items()}


def record_view(
    recorder: Recorder,
    config: Config,
    topics: dict[str, str],
    window_size: int | None,
    **fields: Any,
) -> None:
    """Reads to the end. `topics` maps each name to its root topic, under which it is recorded."""
    with contextlib.closing(open_consumer(config, "reader")) as consumer:
        starts = {}
        for name, root in topics.items():
            for index in range(PARTITION_COUNTS[root]):
                size = window_size if root != "balances" else None
                start = list_offsets(consumer, name, index)[1] - size if size else 0
                starts[name, index] = start if start > 0 else OFFSET_BEGINNING
        records = read_partitions(consumer, starts)
    recorder.write_event(
        "view",
        starts=[(topics[name], index, offset) for (name, index), offset in starts.items()],
        records=[(topics[name], *rest, value.rstrip("x")) for name, *rest, value in records],
        **fields,
    )


def follow_topics(stop: ProcessEvent, session: Session, _: random.Random) -> None:
    """Reads production's tail, and a continuous fork."""
    config = build_config(session) | {"auto.offset.reset": "earliest"}
    with contextlib.closing(open_consumer(config, "ledger-follower")) as consumer:
        partitions = list_partitions(*PARTITION_COUNTS)
        partitions += [("ledger-follower", index) for _, index in list_partitions("ledger")]
        consumer.assign([TopicPartition(*item, OFFSET_BEGINNING) for item in partitions])
        while not stop.is_set():
            records = [
                (item.topic(), item.partition(), item.offset(), item.value().decode().rstrip("x"))
                for item in consumer.consume(10_000, 0.02)
                if not item.error()
            ]
            if records:
                session.recorder.write_event("tail", records=records)


def read_shortened_topics(stop: ProcessEvent, session: Session, _: random.Random) -> None:
    config = build_config(session) | {"auto.offset.reset": "earliest"}
    while not stop.wait(1):
        topics = {"balances": "balances", "expiring": "expiring"}
        record_view(session.recorder, config, topics, None, source="shortened")


def create_forks(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    while not stop.wait(generator.uniform(0, 0.3)):
        name, start = f"fork-{uuid.uuid4().hex[:8]}", time.monotonic()
        parent = generator.choice(["ledger", "ledger", "ledger-follower"])
        if send_request(session, "/v1/forks", {"name": name, "parent": parent}):
            fields = {"source": "fork", "name": name, "start": start, "created": time.monotonic()}
            config = build_config(session)
            record_view(session.recorder, config, {name: "ledger"}, WINDOW_SIZE, **fields)
            send_request(session, f"/v1/forks/{name}", None, "DELETE")


def create_branches(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    """Each branch then runs a producer with one of production's transactional IDs."""
    topics = {name: name for name in ["ledger", "journal", "balances"]}
    while not stop.wait(generator.uniform(0, 0.3)):
        name, start = f"branch-{uuid.uuid4().hex[:8]}", time.monotonic()
        body = {"name": name, "topics": list(topics), "password": uuid.uuid4().hex}
        if not (reply := send_request(session, "/v1/branches", body | {"copy_groups": ["*"]})):
            continue
        fields = {"source": "branch", "name": name, "start": start, "created": time.monotonic()}
        config = reply["kafka_config"] | build_config(session)
        config |= {k: v for k, v in reply["kafka_config"].items() if k.startswith(("sasl", "sec"))}
        offsets = fetch_offsets(config, WRITERS)
        with contextlib.suppress(CallError):
            driver = LibrdkafkaDriver(config, generator.choice(WRITERS))
            for call in ["initialize"], ["begin"], ["send", "ledger", 0, "k", "agent|0|0|"]:
                driver.run_call(*call)
            driver.run_call("flush")
            driver.run_call("abort")
        record_view(session.recorder, config, topics, WINDOW_SIZE, offsets=offsets, **fields)
        send_request(session, f"/v1/branches/{name}", None, "DELETE")


def write_fork(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    writer = Writer(session, generator, "promoter")
    writer.partitions, writer.fixed_partitions = list_partitions("promoted"), []
    writer.fork = "draft"
    writer.initialize_producer(driver := LibrdkafkaDriver(build_config(session), writer.name))
    while not stop.wait(generator.uniform(0, 0.3)):
        writer.run_transaction(driver, writer.choose_ending())


def promote_fork(session: Session) -> bool | None:
    status, reply = session.target.send_request("/v1/forks/draft/promote", {"check": "none"})
    session.recorder.write_event("promotion", status=status, reply=str(reply)[:200])
    return status == 200 or None


def repeat_promotions(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    while not stop.wait(generator.uniform(0, 0.4)):
        promote_fork(session)


def record_final_state(session: Session, _: random.Random) -> None:
    config = build_config(session) | {"auto.offset.reset": "earliest"}
    retry_query(partial(promote_fork, session))
    committed = open_consumer(config, "reader")
    uncommitted = open_consumer(config | {"isolation.level": "read_uncommitted"}, "reader")

    def is_stable(*partition: Any) -> bool | None:
        ends = {list_offsets(consumer, *partition)[1] for consumer in (committed, uncommitted)}
        return len(ends) == 1 or None

    for item in list_partitions(*PARTITION_COUNTS):
        retry_query(partial(is_stable, *item))
    topics, offsets = {name: name for name in PARTITION_COUNTS}, fetch_offsets(config, WRITERS)
    record_view(session.recorder, config, topics, None, source="final", offsets=offsets)
    for name, root in [("ledger-follower", "ledger"), ("draft", "promoted")]:
        fields = {"source": name, "start": time.monotonic(), "created": time.monotonic()}
        record_view(session.recorder, config, {name: root}, None, **fields)


@contextlib.contextmanager
def run_transaction_workload(target: Target, directory: Path, seed: int) -> Iterator[None]:
    """Runs all clients during the `with` block, which must leave the cluster healthy."""
    for name, count in PARTITION_COUNTS.items():
        options = [f"--config={item}" for item in TOPIC_CONFIGS.get(name, [])]
        target.run_command("topic", "create", name, f"--partitions={count}", *options)
    session = Session(target, "setup", Recorder(directory, "setup"))
    for name, parent in [("ledger-follower", "ledger"), ("draft", "promoted")]:
        body = {"name": name, "parent": parent, "mode": "continuous"}
        assert send_request(session, "/v1/forks", body), f"cannot create the fork {name}"
    extend_ledger(session)
    stop, replay_target = SPAWNER.Event(), target.select_replay_nodes()
    with contextlib.closing(ProcessGroup(directory, seed)) as group:
        for name in WRITERS:
            writer_target = replay_target if name.endswith("1") else target
            group.start_worker(name, writer_target, partial(run_writer, name, stop))
        for worker in abandon_transactions, follow_topics, read_shortened_topics, repeat_promotions:
            group.start_worker(worker.__name__, target, partial(worker, stop))
        for index, worker in enumerate([create_forks, create_branches, write_fork] * 2):
            if index < 5:
                worker_target = replay_target if index < 3 else target
                group.start_worker(
                    f"{worker.__name__}-{index}", worker_target, partial(worker, stop)
                )
        yield
        stop.set()
        group.join_workers()
        group.start_worker("final", target, record_final_state)
        group.join_workers()
