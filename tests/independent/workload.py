"""Kafka clients of topics, severed forks and groups. They must share one machine's clock."""

import contextlib
import itertools
import random
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path

import kafka

from independent.clients import CLIENT_ERRORS, CODECS, LIBRARIES, PARTITION_COUNT, Producer, Session
from independent.forks import (
    PARTITIONS,
    ForkWorker,
    create_log,
    get_offset,
    get_timestamp_ms,
    scan_whole_log,
)
from independent.groups import PROTOCOLS, Member
from independent.growing_topic import INITIAL_PARTITION_COUNT, GrowingTopic
from independent.history import Recorder
from independent.processes import SPAWNER, ProcessGroup
from independent.target import Target

RETENTION_MS = 15_000
PRODUCER_COUNT = 4
SHORT_LIVED_PRODUCER_COUNT = 3
EXPIRING_PRODUCER_COUNT = 2
MEMBER_COUNT = 3
GROUP_DRAIN_TIMEOUT_S = 60


@dataclass
class Context:
    records_per_second: int
    # Without retention; trimmed by DeleteRecords; trimmed by `retention.ms`.
    topics: list[str]
    stop_load: ProcessEvent
    stop_groups: ProcessEvent


def run_producer(context: Context, index: int, session: Session, generator: random.Random) -> None:
    while not context.stop_load.is_set():
        try:
            producer = Producer(session, LIBRARIES[index % 2], generator.choice(CODECS))
        except CLIENT_ERRORS as error:
            session.recorder.write_error("connect", repr(error))
            continue
        deadline = time.monotonic() + generator.uniform(20, 60)
        while time.monotonic() < deadline and not context.stop_load.is_set():
            if producer.has_failed:
                break
            topic, partition = generator.choice(context.topics), generator.choice(PARTITIONS)
            record_count = generator.randint(1, 12) if len(producer.pending) < 3000 else 0
            for _ in range(record_count):
                producer.send_record(topic, partition, get_timestamp_ms(generator))
            interval_s = max(record_count, 1) * PRODUCER_COUNT / context.records_per_second
            next_send = time.monotonic() + interval_s
            while (remaining_s := next_send - time.monotonic()) > 0:
                producer.poll_outcomes(max(remaining_s, 0.001))
        producer.close()


def run_prober(context: Context, index: int, session: Session, generator: random.Random) -> None:
    """Sends the requests whose answers a deposed leader would get wrong."""
    while not context.stop_load.wait(0.01):
        topic, partition = generator.choice(context.topics), generator.choice(PARTITIONS)
        offset = session.query_offset("end_offset", topic, partition, 0.5)
        session.query_offset("start_offset", topic, partition, 0.5)
        session.fetch_committed_offset(f"{context.topics[0]}-{partition}", context.topics[0], 0)
        if index == 0 and offset is not None:
            session.scan_partition(LIBRARIES[0], topic, partition, offset, limit=1000)


def run_committer(context: Context, _: int, session: Session, generator: random.Random) -> None:
    topic = context.topics[0]
    for offset in itertools.count():
        if context.stop_load.wait(0.02):
            break
        session.commit_offset(f"{topic}-{generator.choice(PARTITIONS)}", topic, 0, offset)
    for group_index in PARTITIONS:
        session.fetch_committed_offset(f"{topic}-{group_index}", topic, 0)


def run_trimmer(context: Context, _: int, session: Session, generator: random.Random) -> None:
    topic = context.topics[1]
    while not context.stop_load.wait(0.7):
        partition = generator.choice(PARTITIONS)
        end_offset = session.query_offset("end_offset", topic, partition, 1)
        if end_offset is None:
            continue
        offset = max(0, end_offset - generator.randint(0, 1500))
        fields = {"log": topic, "partition": partition, "offset": offset}
        session.recorder.write_event("trim_request", **fields)
        try:
            # A new client for each request, because kafka-python's admin client does not retry.
            with kafka.KafkaAdminClient(**session.python_config, request_timeout_ms=4000) as admin:
                admin.delete_records({kafka.TopicPartition(topic, partition): offset})
            session.recorder.write_event("trim", **fields)
        except CLIENT_ERRORS as error:
            session.recorder.write_error("trim", error)


def run_forker(context: Context, _: int, session: Session, generator: random.Random) -> None:
    worker = ForkWorker(session, generator, context.topics)
    context.stop_load.wait(2)
    while not context.stop_load.is_set():
        worker.run_step()
    for item in worker.live_logs:
        scan_whole_log(session, item.log)
        session.fetch_committed_offset(worker.prefix, item.log, 0)


def run_member(
    context: Context, library: str, protocol: str, session: Session, generator: random.Random
) -> None:
    """Consumes in a group, and rejoins from time to time."""

    def is_done(deadline: float) -> bool:
        return time.monotonic() > deadline or context.stop_groups.is_set()

    while not context.stop_groups.is_set():
        deadline = time.monotonic() + generator.uniform(15, 40)
        member = Member(session, library, protocol, context.topics[0])
        member.consume_records(generator, partial(is_done, deadline))


def wait_for_group(session: Session, topic: str, protocol: str) -> None:
    """Waits until the group's members have had time to receive every record of `topic`."""
    end_offsets = {p: get_offset(session, "end_offset", topic, p) for p in PARTITIONS}
    directory = Path(session.recorder.file.name).parent
    markers = [f'[{offset - 1},"{topic}|{p}|' for p, offset in end_offsets.items() if offset]
    deadline = time.monotonic() + GROUP_DRAIN_TIMEOUT_S
    while markers and time.monotonic() < deadline:
        time.sleep(1)
        for path in directory.glob(f"{protocol}-member-*.jsonl"):
            text = path.read_text()
            markers = [marker for marker in markers if marker not in text]


def start_load(
    processes: ProcessGroup,
    context: Context,
    growing: GrowingTopic,
    admin: Target,
    service: Target,
    agent: Target,
) -> None:
    replay_service = service.select_replay_nodes()
    for name, target, worker, count in [
        ("producer", service, run_producer, PRODUCER_COUNT),
        ("prober", service, run_prober, 3),
        ("replay-prober", replay_service, run_prober, 2 if admin.replay_bootstrap_servers else 0),
        ("committer", service, run_committer, 1),
        ("trimmer", service, run_trimmer, 1),
        # Only an administrator can give a fork the name of a deleted topic.
        ("forker", admin.select_replay_nodes(), run_forker, 1),
        ("agent-forker", agent, run_forker, 3),
    ]:
        for index in range(count):
            processes.start_worker(f"{name}-{index}", target, partial(worker, context, index))
    for index in range(SHORT_LIVED_PRODUCER_COUNT):
        target = service if index else replay_service
        processes.start_worker(f"short-lived-producer-{index}", target, growing.run_producers)
    for index in range(EXPIRING_PRODUCER_COUNT):
        target = service if index else replay_service
        processes.start_worker(f"expiring-producer-{index}", target, growing.run_expiring_producers)
    processes.start_worker("growth", service, growing.run_growth)


def start_members(processes: ProcessGroup, context: Context, service: Target) -> None:
    """The classic group has members of both libraries. Members use nodes of both roles."""
    for protocol, index in itertools.product(PROTOCOLS, range(MEMBER_COUNT)):
        library = LIBRARIES[index % 2 if protocol == "classic" else 0]
        worker = partial(run_member, context, library, protocol)
        target = service.select_replay_nodes() if index else service
        processes.start_worker(f"{protocol}-member-{index}", target, worker)


@contextlib.contextmanager
def run_workload(
    target: Target, directory: Path, seed: int, stop_load: ProcessEvent, records_per_second: int
) -> Iterator[None]:
    """Runs the clients until `stop_load` is set. The end of the block reads every live log."""
    prefix = f"i{uuid.uuid4().hex[:4]}"
    service = agent = target
    if target.token:
        grants = dict.fromkeys(["read", "write", "manage"], f"{prefix}*")
        service = target.create_initial_user(f"{prefix}-service", "service", group="*", **grants)
        agent = target.create_initial_user(f"{prefix}-agent", "agent", read=f"{prefix}*")
    topics, growing = [prefix, f"{prefix}t", f"{prefix}r"], GrowingTopic(f"{prefix}g", stop_load)
    session = Session(target, "main", Recorder(directory, "main"))
    for topic in [*topics, growing.name]:
        configs = {"retention.ms": str(RETENTION_MS if topic == topics[2] else -1)}
        count = INITIAL_PARTITION_COUNT if topic == growing.name else PARTITION_COUNT
        if not create_log(session, topic, None, configs, count):
            raise RuntimeError(f"the cluster refused to create the topic {topic}")
    context = Context(records_per_second, topics, stop_load, stop_groups=SPAWNER.Event())
    with (
        contextlib.closing(ProcessGroup(directory, seed)) as load,
        contextlib.closing(ProcessGroup(directory, seed)) as members,
    ):
        start_load(load, context, growing, target, service, agent)
        start_members(members, context, service)
        yield
        load.join_workers()
        for topic in topics:
            scan_whole_log(session, topic)
        scan_whole_log(session, growing.name, growing.partition_count.value)
        for protocol in PROTOCOLS:
            wait_for_group(session, topics[0], protocol)
        context.stop_groups.set()
        members.join_workers()
        session.recorder.write_event("complete")
