"""Splits shards one after another, beside keyed appends, and beside forks of open transactions.

The cluster starts with one shard. Each split moves all partitions of the newest shard but its
lowest. The topics are wide, so that a request's lookups of shards can overlap a change of the map.
"""

import contextlib
import itertools
import random
import time
import uuid
import zlib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path
from typing import Any

from confluent_kafka import KafkaException

from independent.clients import Session
from independent.derived_forks import drop_log
from independent.derived_readers import list_end_offsets, request_body
from independent.derived_writers import CALL_TIMEOUT_S, open_producer
from independent.processes import SPAWNER, ProcessGroup
from independent.target import Target, get_records_path, retry_query
from support.raw import LATEST_TIMESTAMP, Connection

SETTINGS = ["initial_shard_count=1", "memory_limit_mb=1024"]
KEYED_PARTITION_COUNT, FORKED_PARTITION_COUNT = 3000, 20_000
# No split moves the first, and each one moves the second.
TRANSACTION_PARTITIONS = [0, FORKED_PARTITION_COUNT - 1]
# Each one lengthens the lookup of a partition's shard.
IDLE_SPLIT_COUNT = 40
APPENDS_PER_SPLIT = 12
LAST_STEP_TIMEOUT_S = 3
FORKER_COUNT = 4
FORKS_PER_TRANSACTION = 20


def build_wide_request() -> dict[str, Any]:
    """It has one record for each partition."""
    keys: dict[int, str] = {}
    numbers = map(str, itertools.count())
    while len(keys) < KEYED_PARTITION_COUNT:
        key = next(numbers)
        keys[zlib.crc32(key.encode()) % KEYED_PARTITION_COUNT] = key
    return {"records": [{"key": key} for key in keys.values()]}


def start_split(session: Session) -> None:
    """Waits for the previous one first."""

    def list_settled_shards() -> list[object] | None:
        status = request_body(session, "/v1/cluster")
        return None if status["moves"] else list(status["shards"])

    shard_count = len(retry_query(list_settled_shards))
    session.recorder.write_event("shards", count=shard_count)
    arguments = str(shard_count - 1), f"--first-partition={shard_count}"
    if (result := session.target.attempt_command("cluster", "split-shard", *arguments)).returncode:
        session.recorder.write_error("split", result.stderr)


def wait_for_last_step(connections: list[Connection]) -> None:
    """From that step on, no node serves a moving partition. A poll can miss a short one."""
    deadline, query = time.monotonic() + LAST_STEP_TIMEOUT_S, ("keyed", LATEST_TIMESTAMP)
    while time.monotonic() < deadline and not all(
        item.list_offset(*query, KEYED_PARTITION_COUNT - 1).error_code for item in connections
    ):
        pass


def append_during_splits(stop: ProcessEvent, session: Session, _: random.Random) -> None:
    body = build_wide_request()

    def append_records(idempotency_key: str) -> None:
        request_body(session, "/v1/topics/keyed/records", body, idempotency_key)
        session.recorder.write_event("wide_append")

    for _index in range(IDLE_SPLIT_COUNT):
        start_split(session)
    connections = [Connection(address) for address in session.target.bootstrap_servers.split(",")]
    with ThreadPoolExecutor(APPENDS_PER_SPLIT) as executor:
        while not stop.is_set():
            start_split(session)
            wait_for_last_step(connections)
            list(executor.map(append_records, [uuid.uuid4().hex for _ in range(APPENDS_PER_SPLIT)]))


def fork_transactions(stop: ProcessEvent, session: Session, _: random.Random) -> None:
    """Each transaction commits after its forks' creation, and before they are read."""
    producer = open_producer(session, session.recorder.process)
    body = {"parent": "forked", "partitions": ",".join(map(str, TRANSACTION_PARTITIONS))}
    while not stop.is_set():
        value = uuid.uuid4().hex
        names = [f"fork-{value}-{index}" for index in range(FORKS_PER_TRANSACTION)]
        pages = (f"{get_records_path('forked', i)}?offset=-1" for i in TRANSACTION_PARTITIONS)
        starts = [request_body(session, page)["next_offset"] for page in pages]
        try:
            producer.begin_transaction()
            for partition in TRANSACTION_PARTITIONS:
                producer.produce("forked", value, partition=partition)
            producer.flush(CALL_TIMEOUT_S)
            for name in names:
                request_body(session, "/v1/forks", body | {"name": name}, name)
            producer.commit_transaction(CALL_TIMEOUT_S)
        except KafkaException as error:
            session.recorder.write_error("transaction", error)
            producer = open_producer(session, session.recorder.process)
            continue
        for name in names:
            values = [
                record["value"]
                for partition, start in zip(TRANSACTION_PARTITIONS, starts, strict=True)
                for record in request_body(
                    session, f"{get_records_path(name, partition)}?offset={start}"
                )["records"]
            ]
            session.recorder.write_event("fork_read", name=name, open_value=value, values=values)
            drop_log(session, f"/v1/forks/{name}")


def record_end_offsets(session: Session, _: random.Random) -> None:
    counts = Counter(list_end_offsets(session, "keyed"))
    session.recorder.write_event("end_offsets", partition_counts=list(counts.items()))


@contextlib.contextmanager
def run_split_workload(target: Target, directory: Path, seed: int) -> Iterator[None]:
    """Runs all clients during the `with` block, which must leave the cluster healthy."""
    configs = ["--config=partitioner=crc32", "--config=retention.ms=1000"]
    target.run_command(
        "topic", "create", "keyed", f"--partitions={KEYED_PARTITION_COUNT}", *configs
    )
    target.run_command("topic", "create", "forked", f"--partitions={FORKED_PARTITION_COUNT}")
    stop = SPAWNER.Event()
    workers = [append_during_splits] + [fork_transactions] * FORKER_COUNT
    with contextlib.closing(ProcessGroup(directory, seed)) as group:
        for index, worker in enumerate(workers):
            group.start_worker(f"{worker.__name__}-{index}", target, partial(worker, stop))
        yield
        stop.set()
        group.join_workers()
        group.start_worker("final", target, record_end_offsets)
        group.join_workers()
