"""The worker that creates, writes, reads and drops a random tree of forks."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import ConfigResource, NewTopic

from independent.clients import (
    CODECS,
    LIBRARIES,
    PARTITION_COUNT,
    REQUEST_TIMEOUT_S,
    Producer,
    Session,
)
from independent.history import get_topic_name
from independent.target import retry_query

PARTITIONS = range(PARTITION_COUNT)
LIVE_LOG_LIMIT = 7
# The first forks of the shared topics are never dropped, so that retention passes them.
PERMANENT_LOG_COUNT = 3
REFUSAL_CODES = {
    KafkaError.INVALID_CONFIG,
    KafkaError.INVALID_REQUEST,
    KafkaError.OFFSET_OUT_OF_RANGE,
    KafkaError.POLICY_VIOLATION,
    KafkaError.UNKNOWN_TOPIC_OR_PART,
}


@dataclass
class LiveLog:
    log: str
    is_fork: bool
    # False once a request may still be in flight, which could reach a later log of this name.
    is_name_reusable: bool


def get_timestamp_ms(generator: random.Random) -> int:
    """Returns a record timestamp. The jitter makes timestamps non-monotonic within a batch."""
    return int(time.time() * 1000) + generator.randint(-200, 200)


def get_offset(session: Session, kind: str, log: str, partition: int) -> int:
    return int(retry_query(partial(session.query_offset, kind, log, partition, 1)))


def create_log(
    session: Session,
    log: str,
    parent: str | None,
    configs: dict[str, str],
    partition_count: int = PARTITION_COUNT,
) -> int:
    """Creates a topic or fork. Returns the number of attempts, or 0 if it was refused."""
    name = get_topic_name(log)
    if parent:
        configs = {**configs, "fork.parent": get_topic_name(parent)}
    fields = {"log": log, "parent": parent, "configs": configs, "start": time.monotonic()}
    attempts = itertools.count(1)

    def send_request() -> int | None:
        attempt = next(attempts)
        topic = NewTopic(name, -1 if parent else partition_count, config=configs)
        try:
            session.admin.create_topics([topic], request_timeout=REQUEST_TIMEOUT_S)[name].result()
        except KafkaException as error:
            code = error.args[0].code()
            if code != KafkaError.TOPIC_ALREADY_EXISTS or attempt == 1:
                is_refused = code in REFUSAL_CODES or code == KafkaError.TOPIC_ALREADY_EXISTS
                session.recorder.write_error("create", error, is_refused=is_refused, **fields)
                return 0 if is_refused else None
        session.recorder.write_event("create", **fields)
        return attempt

    return int(retry_query(send_request))


def record_stop(session: Session, log: str, topic: str) -> None:
    """Writes a `stop` event if the fork `log` says that it no longer follows `topic`."""
    _, reply = session.retry_request(partial(session.target.send_request, f"/v1/forks/{log}"))
    if reply.get("is_stopped"):
        session.recorder.write_event("stop", log=log, topic=topic)


def scan_whole_log(session: Session, log: str, partition_count: int = PARTITION_COUNT) -> None:
    def scan_from_start(partition: int) -> bool | None:
        offset = get_offset(session, "start_offset", log, partition)
        return session.scan_partition(LIBRARIES[0], log, partition, offset) or None

    session.get_consumer("offsets")
    with ThreadPoolExecutor(PARTITION_COUNT) as executor:
        scans = [partial(scan_from_start, partition) for partition in range(partition_count)]
        list(executor.map(retry_query, scans))


class ForkWorker:
    def __init__(self, session: Session, generator: random.Random, topics: list[str]) -> None:
        self.session, self.generator, self.topics = session, generator, topics
        self.prefix = f"{topics[0]}-{session.recorder.process}"
        self.live_logs: list[LiveLog] = []
        self.free_names: list[str] = []
        self.counter = itertools.count()

    def run_step(self) -> None:
        if len(self.live_logs) >= LIVE_LOG_LIMIT:
            self.drop_log(self.generator.choice(self.live_logs[PERMANENT_LOG_COUNT:]))
        self.add_log()
        if self.live_logs:
            for target in [self.live_logs[-1], self.generator.choice(self.live_logs)]:
                self.append_records(target)
            self.read_records(self.live_logs[-1].log)
            self.read_records(self.generator.choice(self.live_logs).log)

    def choose_fork_configs(self, parent: str) -> dict[str, str]:
        configs = {}
        mode = self.generator.choice(["end", "offsets", "timestamp", "partitions"])
        if mode == "offsets":
            points = []
            for partition in self.generator.sample(PARTITIONS, 3):
                low = get_offset(self.session, "start_offset", parent, partition)
                high = get_offset(self.session, "end_offset", parent, partition)
                low = self.generator.choice([low, max(low, high - 40)])
                points.append(f"{partition}:{self.generator.randint(low, max(low, high))}")
            configs["fork.offsets"] = ",".join(points)
        elif mode == "timestamp":
            age_ms = self.generator.choice([0, 500, 5000, 30_000])
            configs["fork.timestamp"] = str(get_timestamp_ms(self.generator) - age_ms)
        elif mode == "partitions":
            configs["fork.partitions"] = ",".join(map(str, self.generator.sample(PARTITIONS, 2)))
        return configs

    def add_log(self) -> None:
        parent: str | None
        if len(self.live_logs) < PERMANENT_LOG_COUNT:
            parent = self.topics[len(self.live_logs)]
        else:
            parent = self.generator.choice([*self.topics, *(item.log for item in self.live_logs)])
            # A private topic is later dropped under its forks. An agent may not create one.
            is_agent = self.session.confluent_config["client.id"].startswith("agent-")
            if not is_agent and self.generator.random() < 0.25:
                parent = None
        index = next(self.counter)
        is_name_reused = bool(self.free_names)
        name = self.free_names.pop() if is_name_reused else f"{self.prefix}-{index}"
        log = f"{name}#{index}"
        configs = self.choose_fork_configs(parent) if parent else {}
        if is_name_reused:
            configs["name.reuse"] = "true"
        attempt_count = create_log(self.session, log, parent, configs)
        if attempt_count == 0:
            return
        if parent:
            self.session.recorder.write_event(
                "fork_range",
                log=log,
                points=[get_offset(self.session, "end_offset", log, p) for p in PARTITIONS],
                starts=[get_offset(self.session, "start_offset", log, p) for p in PARTITIONS],
                described=retry_query(partial(self.describe_fork_offsets, log)),
            )
        self.session.fetch_committed_offset(self.prefix, log, 0)
        self.live_logs.append(LiveLog(log, bool(parent), is_name_reusable=attempt_count == 1))

    def describe_fork_offsets(self, log: str) -> Any:
        resource = ConfigResource("topic", get_topic_name(log))
        start = time.monotonic()
        try:
            futures = self.session.admin.describe_configs([resource], request_timeout=2)
            return futures[resource].result()["fork.offsets"].value or ""
        except KafkaException as error:
            self.session.recorder.write_error("describe", error, log=log, start=start)
            return None

    def append_records(self, target: LiveLog) -> None:
        start = time.monotonic()
        library = self.generator.choices(LIBRARIES, [3, 1])[0]
        try:
            producer = Producer(self.session, library, self.generator.choice(CODECS))
        except Exception as error:  # kafka-python's constructor fails while all nodes are down.
            self.session.recorder.write_error("connect", repr(error))
            return
        for _ in range(self.generator.randint(1, 6)):
            partition = self.generator.choice(PARTITIONS)
            for _ in range(self.generator.randint(1, 40)):
                producer.send_record(target.log, partition, get_timestamp_ms(self.generator))
            producer.poll_outcomes(0.02)
        producer.close()
        is_committed = self.session.commit_offset(self.prefix, target.log, 0, next(self.counter))
        self.session.fetch_committed_offset(self.prefix, target.log, 0)
        if producer.has_failed or not is_committed or time.monotonic() - start > REQUEST_TIMEOUT_S:
            target.is_name_reusable = False

    def read_records(self, log: str) -> None:
        for partition in self.generator.sample(PARTITIONS, 2):
            low = get_offset(self.session, "start_offset", log, partition)
            high = max(low, get_offset(self.session, "end_offset", log, partition))
            offsets = [low, self.generator.randint(low, high), max(low, high - 300)]
            library = self.generator.choices(LIBRARIES, [3, 1])[0]
            offset = self.generator.choices(offsets, [1, 1, 2])[0]
            self.session.scan_partition(library, log, partition, offset, limit=1000)

    def drop_log(self, target: LiveLog) -> None:
        self.live_logs.remove(target)
        for partition in PARTITIONS:
            low = get_offset(self.session, "start_offset", target.log, partition)
            high = get_offset(self.session, "end_offset", target.log, partition)
            offset = max(low, high - 500)
            self.session.scan_partition(LIBRARIES[0], target.log, partition, offset)
        name = get_topic_name(target.log)
        self.session.recorder.write_event("drop_request", log=target.log)

        def send_request() -> bool | None:
            try:
                futures = self.session.admin.delete_topics(
                    [name], request_timeout=REQUEST_TIMEOUT_S
                )
                futures[name].result()
            except KafkaException as error:
                self.session.recorder.write_error("drop", error)
                target.is_name_reusable = False
                return error.args[0].code() == KafkaError.UNKNOWN_TOPIC_OR_PART or None
            return True

        retry_query(send_request)
        self.session.recorder.write_event("drop", log=target.log, is_final=target.is_name_reusable)
        if target.is_name_reusable:
            self.session.query_offset("end_offset", target.log, 0, 0.3)
            if self.recreate_without_reuse(target):
                self.free_names.append(name)

    def recreate_without_reuse(self, target: LiveLog) -> bool:
        """Returns whether the creation was refused. A topic that it creates stays, unused."""
        name = get_topic_name(target.log)
        is_fork = target.is_fork or self.generator.random() < 0.5
        configs = {"fork.parent": self.topics[0]} if is_fork else {}
        topic = NewTopic(name, -1 if is_fork else PARTITION_COUNT, config=configs)
        try:
            self.session.admin.create_topics([topic], request_timeout=REQUEST_TIMEOUT_S)[
                name
            ].result()
        except KafkaException as error:
            self.session.recorder.write_error("recreate", error, log=target.log)
            return error.args[0].code() in REFUSAL_CODES
        _, reply = self.session.retry_request(
            partial(self.session.target.send_request, f"/v1/topics/{name}")
        )
        starts = [partition["start_offset"] for partition in reply["partitions"]]
        self.session.recorder.write_event(
            "recreation", log=target.log, is_fork=is_fork, starts=starts
        )
        return False
