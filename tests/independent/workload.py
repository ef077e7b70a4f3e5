"""The client processes. They need only `bootstrap_servers`, and must share one machine's clock."""

import contextlib
import faulthandler
import itertools
import logging
import multiprocessing
import random
import time
import traceback
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path

import kafka
from confluent_kafka import KafkaError

from independent.clients import CLIENT_ERRORS, CODECS, LIBRARIES, Producer, Session
from independent.forks import (
    PARTITIONS,
    ForkWorker,
    create_log,
    get_offset,
    get_timestamp_ms,
    scan_whole_log,
)
from independent.history import Recorder, identify_record

RETENTION_MS = 15_000
PRODUCER_COUNT = 4
SHUTDOWN_TIMEOUT_S = 180
GROUP_DRAIN_TIMEOUT_S = 60


@dataclass
class Context:
    bootstrap_servers: str
    directory: Path
    seed: int
    records_per_second: int
    # Without retention; trimmed by DeleteRecords; trimmed by `retention.ms`.
    topics: list[str]
    stop_load: ProcessEvent
    stop_groups: ProcessEvent


Worker = Callable[[Context, Session, random.Random, int], None]


def run_producer(context: Context, session: Session, generator: random.Random, index: int) -> None:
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


def run_prober(context: Context, session: Session, generator: random.Random, index: int) -> None:
    """Sends the requests whose answers a deposed leader would get wrong."""
    while not context.stop_load.wait(0.01):
        topic, partition = generator.choice(context.topics), generator.choice(PARTITIONS)
        offset = session.query_offset("end_offset", topic, partition, 0.5)
        session.query_offset("start_offset", topic, partition, 0.5)
        session.fetch_committed_offset(f"{context.topics[0]}-{partition}", context.topics[0], 0)
        if index == 0 and offset is not None:
            session.scan_partition(LIBRARIES[0], topic, partition, offset, limit=1000)


def run_committer(context: Context, session: Session, generator: random.Random, _: int) -> None:
    topic = context.topics[0]
    for offset in itertools.count():
        if context.stop_load.wait(0.02):
            break
        session.commit_offset(f"{topic}-{generator.choice(PARTITIONS)}", topic, 0, offset)
    for group_index in PARTITIONS:
        session.fetch_committed_offset(f"{topic}-{group_index}", topic, 0)


def run_trimmer(context: Context, session: Session, generator: random.Random, _: int) -> None:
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


def run_forker(context: Context, session: Session, generator: random.Random, _: int) -> None:
    worker = ForkWorker(session, generator, context.topics)
    context.stop_load.wait(2)
    while not context.stop_load.is_set():
        worker.run_step()
    for item in worker.live_logs:
        scan_whole_log(session, item.log)
        session.fetch_committed_offset(worker.prefix, item.log, 0)


def run_member(context: Context, session: Session, generator: random.Random, index: int) -> None:
    """Consumes in a group with members of both libraries, and rejoins from time to time."""
    topic = context.topics[0]
    is_python = LIBRARIES[index % 2] == "kafka-python"
    open_consumer = session.open_python_consumer if is_python else session.open_confluent_consumer
    while not context.stop_groups.is_set():
        deadline = time.monotonic() + generator.uniform(15, 40)
        try:
            with contextlib.closing(open_consumer(topic, "earliest")) as consumer:
                consumer.subscribe([topic])
                while time.monotonic() < deadline and not context.stop_groups.is_set():
                    records = defaultdict(list)
                    if is_python:
                        for item in itertools.chain(*consumer.poll(100, max_records=2000).values()):
                            record_id = identify_record(item.value, item.timestamp)
                            records[item.partition].append((item.offset, record_id))
                    else:
                        for item in consumer.consume(2000, 0.1):
                            if not item.error():
                                record_id = identify_record(item.value(), item.timestamp()[1])
                                records[item.partition()].append((item.offset(), record_id))
                            elif item.error().code() != KafkaError._PARTITION_EOF:
                                session.recorder.write_error("group", item.error())
                    for partition, items in records.items():
                        session.recorder.write_event(
                            "delivery", log=topic, partition=partition, records=items
                        )
                    if records and generator.random() < 0.2:
                        consumer.commit(**({} if is_python else {"asynchronous": False}))
        except CLIENT_ERRORS as error:
            session.recorder.write_error("group", repr(error))


def run_worker(worker: Worker, context: Context, name: str, index: int) -> None:
    logging.disable(logging.CRITICAL)
    faulthandler.enable()
    recorder = Recorder(context.directory, name)
    is_agent = worker is run_forker and index > 0
    session = Session(context.bootstrap_servers, f"agent-{name}" if is_agent else name, recorder)
    try:
        worker(context, session, random.Random(f"{context.seed}-{name}"), index)
    except Exception:
        recorder.write_event("failure", message=traceback.format_exc()[-1500:])


WORKER_COUNTS: dict[Worker, int] = {
    run_producer: PRODUCER_COUNT,
    run_prober: 3,
    run_committer: 1,
    run_trimmer: 1,
    run_forker: 4,
    run_member: 3,
}


def wait_for_group(session: Session, topic: str) -> None:
    """Waits until the group's members have had time to receive every record of `topic`."""
    end_offsets = {p: get_offset(session, "end_offset", topic, p) for p in PARTITIONS}
    directory = Path(session.recorder.file.name).parent
    markers = [f'[{offset - 1},"{topic}|{p}|' for p, offset in end_offsets.items() if offset]
    deadline = time.monotonic() + GROUP_DRAIN_TIMEOUT_S
    while markers and time.monotonic() < deadline:
        time.sleep(1)
        for path in directory.glob("member-*.jsonl"):
            text = path.read_text()
            markers = [marker for marker in markers if marker not in text]


@contextlib.contextmanager
def run_workload(
    bootstrap_servers: str, directory: Path, seed: int, records_per_second: int
) -> Iterator[None]:
    """Runs the clients during the `with` block, then reads every live log to its end."""
    spawner = multiprocessing.get_context("spawn")
    prefix = f"i{uuid.uuid4().hex[:4]}"
    topics = [prefix, f"{prefix}t", f"{prefix}r"]
    session = Session(bootstrap_servers, "main", Recorder(directory, "main"))
    for topic, retention_ms in zip(topics, [-1, -1, RETENTION_MS], strict=True):
        if not create_log(session, topic, None, {"retention.ms": str(retention_ms)}):
            raise RuntimeError(f"the cluster refused to create the topic {topic}")
    context = Context(
        bootstrap_servers,
        directory,
        seed,
        records_per_second,
        topics,
        stop_load=spawner.Event(),
        stop_groups=spawner.Event(),
    )
    processes = []
    for worker, count in WORKER_COUNTS.items():
        for index in range(count):
            name = f"{worker.__name__.removeprefix('run_')}-{index}"
            arguments = (worker, context, name, index)
            processes.append(spawner.Process(target=run_worker, args=arguments, name=name))
            processes[-1].start()

    def join_processes(is_member: bool) -> None:
        deadline = time.monotonic() + SHUTDOWN_TIMEOUT_S
        for process in processes:
            if process.name.startswith("member") == is_member:
                process.join(max(0, deadline - time.monotonic()))
                if process.exitcode != 0:
                    message = f"{process.name} has the exit code {process.exitcode}"
                    session.recorder.write_event("failure", message=message, process=process.name)

    try:
        yield
        context.stop_load.set()
        join_processes(is_member=False)
        for topic in topics:
            scan_whole_log(session, topic)
        wait_for_group(session, topics[0])
        context.stop_groups.set()
        join_processes(is_member=True)
        session.recorder.write_event("complete")
    finally:
        for process in processes:
            process.kill()
