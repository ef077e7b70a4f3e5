"""Applies random operations to a tree of logs with one partition, one at a time, and to a model.

A `model_read` event has what a log shows, and what the model expects.
"""

import contextlib
import random
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from multiprocessing.synchronize import Event as ProcessEvent
from typing import Any

from confluent_kafka import KafkaException, Producer, TopicPartition

from independent.clients import Session
from independent.derived_forks import (
    build_record,
    choose_interface,
    create_log,
    drop_log,
    is_stopped,
)
from independent.derived_readers import Row, convert_record, read_rows, request_body
from independent.derived_writers import CALL_TIMEOUT_S, open_producer
from independent.target import get_records_path, retry_query

OPERATION_COUNT = 80
# This seals a chunk if `segment_size_kb` is 64.
PADDING_BYTES = 70_000
# Replaced chunks are deleted within this time, and retention runs after that.
COLLECTION_TIME_S = 8
COMPACTION_CONFIGS = [
    "cleanup.policy=compact,delete",
    "min.compaction.lag.ms=0",
    "max.compaction.lag.ms=1000",
]


@dataclass(eq=False)
class Transaction:
    producer: Producer
    log: "Log"
    outcome: str = "open"


@dataclass(frozen=True)
class Entry:
    """One offset."""

    record: dict[str, Any] | None = None
    transaction: Transaction | None = None
    is_marker: bool = False

    def get_id(self) -> str:
        return self.record["headers"][0]["value"] if self.record else ""

    def get_key(self) -> str:
        return self.record["key"] if self.record else ""

    def has_outcome(self, outcome: str) -> bool:
        return (self.transaction.outcome if self.transaction else "committed") == outcome


@dataclass(eq=False)
class Log:
    name: str
    entries: list[Entry] = field(default_factory=list)
    start_offset: int = 0
    parent: "Log | None" = None
    is_edited: bool = False
    continuous_forks: list["Log"] = field(default_factory=list)
    unpromoted_entries: list[Entry] = field(default_factory=list)
    own_ids: set[str] = field(default_factory=set)

    def append_entries(self, entries: list[Entry], promoted_fork: "Log | None" = None) -> None:
        self.unpromoted_entries += entries
        self.own_ids.update(entry.get_id() for entry in entries)
        self.receive_entries(entries, promoted_fork)

    def receive_entries(self, entries: list[Entry], promoted_fork: "Log | None" = None) -> None:
        self.entries += entries
        for fork in self.continuous_forks:
            if fork is not promoted_fork:
                fork.receive_entries(entries)

    def find_stable_offset(self) -> int:
        offsets = (index for index, entry in enumerate(self.entries) if entry.has_outcome("open"))
        return max(next(offsets, len(self.entries)), self.start_offset)

    def list_rows(self, skips_open_transactions: bool = False) -> list[Row]:
        end_offset = None if skips_open_transactions else self.find_stable_offset()
        entries = list(enumerate(self.entries))[self.start_offset : end_offset]
        return [
            convert_record(entry.record | {"offset": offset})
            for offset, entry in entries
            if entry.record and entry.has_outcome("committed")
        ]

    def find_past_stable_offset(self, end_offset: int) -> int:
        """Where readers stopped when the log ended at `end_offset`."""
        entries = list(enumerate(self.entries))[self.start_offset : end_offset]
        ended = {None, *(entry.transaction for _, entry in entries if entry.is_marker)}
        return next((index for index, e in entries if e.transaction not in ended), end_offset)

    def list_conflicts(self) -> list[str]:
        """The IDs of the parent's records that the check `keys` must find."""
        assert self.parent
        indexes = {entry.get_id(): index for index, entry in enumerate(self.entries)}
        written = (e for e in self.unpromoted_entries if e.record and e.has_outcome("committed"))
        seen_ends = {
            e.get_key(): self.find_past_stable_offset(indexes[e.get_id()]) for e in written
        }
        return [
            entry.get_id()
            for entry in self.parent.entries[self.start_offset :]
            if entry.get_key() in seen_ends
            and entry.get_id() not in self.own_ids
            and not entry.has_outcome("aborted")
            and indexes.get(entry.get_id(), len(self.entries)) >= seen_ends[entry.get_key()]
        ]

    def list_retained_conflicts(self) -> list[str]:
        """Those of `list_conflicts` that no later committed record lets a pass remove."""
        assert self.parent
        retained_ids: dict[str, set[str]] = {}
        for entry in self.parent.entries:
            if entry.has_outcome("committed"):
                retained_ids.pop(entry.get_key(), None)
            retained_ids.setdefault(entry.get_key(), set()).add(entry.get_id())
        all_ids = set[str]().union(*retained_ids.values())
        return [record_id for record_id in self.list_conflicts() if record_id in all_ids]

    def cut_entries(self, end_offset: int) -> list[Entry]:
        entries = self.entries[:end_offset]
        ended = {None, *(entry.transaction for entry in entries if entry.is_marker)}
        return [entry if entry.transaction in ended else Entry() for entry in entries]


class Sequence:
    compaction_probability = 0.4

    def __init__(
        self, session: Session, generator: random.Random, producers: list[Producer]
    ) -> None:
        self.session, self.generator, self.producers = session, generator, producers
        self.is_compacted = generator.random() < self.compaction_probability
        self.logs = [Log(f"tree-{uuid.uuid4().hex[:8]}")]
        self.transactions: list[Transaction] = []
        self.steps: list[str] = []
        configs = ["fork.promote.enable=true", *COMPACTION_CONFIGS * self.is_compacted]
        arguments = ["topic", "create", self.logs[0].name, "--partitions=1", "--if-not-exists"]
        session.target.run_command(*arguments, *(f"--config={item}" for item in configs))

    def build_records(self) -> list[dict[str, Any]]:
        return [build_record(self.generator, 15) for _ in range(self.generator.randint(1, 3))]

    def append_records(self, log: Log) -> object:
        body = {"records": self.build_records()}
        if self.generator.random() < 0.2:
            body["records"][0]["headers"].append({"key": "padding", "value": "x" * PADDING_BYTES})
        request_body(self.session, get_records_path(log.name), body, uuid.uuid4().hex)
        log.append_entries([Entry(record) for record in body["records"]])
        return len(log.entries)

    def write_transaction(self, log: Log) -> object:
        index = self.generator.randrange(len(self.producers))
        producer = self.producers[index]
        transaction = next((t for t in self.transactions if t.producer is producer), None)
        if not transaction:
            producer.list_topics(log.name, CALL_TIMEOUT_S)
            producer.begin_transaction()
            self.transactions.append(transaction := Transaction(producer, log))
        if transaction.log not in self.logs:
            return None
        errors, records = [], self.build_records()
        for record in records:
            options = {"headers": {"id": record["headers"][0]["value"]}, "partition": 0}
            options |= {
                "timestamp": record["timestamp_ms"],
                "on_delivery": lambda e, _: errors.append(e),
            }
            producer.produce(transaction.log.name, record["value"], record["key"], **options)
        if producer.flush(CALL_TIMEOUT_S) or any(errors):
            raise KafkaException(errors)
        transaction.log.append_entries([Entry(record, transaction) for record in records])
        return index, transaction.log.name, len(transaction.log.entries)

    def end_transaction(self, _: Log) -> object:
        if not self.transactions:
            return None
        transaction = self.transactions.pop(self.generator.randrange(len(self.transactions)))
        producer, is_committed = transaction.producer, self.generator.random() < 0.6
        (producer.commit_transaction if is_committed else producer.abort_transaction)(
            CALL_TIMEOUT_S
        )
        transaction.outcome = "committed" if is_committed else "aborted"
        transaction.log.append_entries([Entry(None, transaction, is_marker=True)])
        return self.producers.index(producer), transaction.outcome

    def edit_entries(self, fork: Log) -> list[dict[str, Any]]:
        """Replaces only records that both `fork` and its parent show."""
        assert fork.parent
        shown = {row[0] for row in fork.list_rows()} & {row[0] for row in fork.parent.list_rows()}
        candidates = range(max(fork.start_offset, len(fork.entries) - 8), len(fork.entries) + 1)
        offsets = self.generator.sample(candidates, min(len(candidates), 3))
        edits = []
        for offset in sorted(offsets, reverse=True):
            operations = [
                "insert",
                *["omit"] * (offset < candidates[-1]),
                *["replace"] * (offset in shown),
            ]
            operation, record = self.generator.choice(operations), build_record(self.generator)
            edits.append(
                {"partition": 0, "offset": offset, "operation": operation, "record": record}
            )
            if operation == "omit":
                fork.entries[offset] = replace(fork.entries[offset], record=None)
                del edits[-1]["record"]
            else:
                fork.entries[offset : offset + (operation == "replace")] = [Entry(record)]
        return edits

    def create_fork(self, parent: Log) -> object:
        generator, end_offset = self.generator, len(parent.entries)
        body: dict[str, Any] = {"name": f"tree-{uuid.uuid4().hex[:8]}", "parent": parent.name}
        body["mode"] = generator.choice(["severed", "continuous"])
        if body["mode"] == "severed" and generator.random() < 0.5:
            end_offset = generator.randint(max(parent.start_offset, end_offset - 10), end_offset)
            body["offsets"] = {0: end_offset}
        entries = parent.cut_entries(end_offset) if body["mode"] == "severed" else parent.entries[:]
        fork = Log(body["name"], entries, parent.start_offset, parent, generator.random() < 0.4)
        edits = self.edit_entries(fork) if fork.is_edited else []
        options = {"edits": edits, "configs": {"fork.promote.enable": "true"}}
        if not create_log(self.session, "/v1/forks", body | options, self.is_compacted):
            return None
        self.logs.append(fork)
        parent.continuous_forks += [fork] * (body["mode"] == "continuous")
        return body, [(edit["operation"], edit["offset"]) for edit in edits]

    def promote_fork(self, fork: Log) -> object:
        is_stable = not any(entry.has_outcome("open") for entry in fork.entries)
        if fork.parent not in self.logs or fork.is_edited or not is_stable:
            return None
        assert fork.parent
        body, path = (
            {"check": self.generator.choice(["none", "keys"])},
            f"/v1/forks/{fork.name}/promote",
        )
        status, reply = self.session.retry_request(
            lambda: self.session.target.send_request(path, body)
        )
        fields = {"name": fork.name, "status": status, "reply": str(reply)[:600], **body}
        # A pass can remove a conflicting record once the fork's own has overwritten it.
        is_compacted = self.is_compacted and not fork.parent.parent
        conflicts = fork.list_retained_conflicts() if is_compacted else fork.list_conflicts()
        self.session.recorder.write_event("promotion", conflicts=conflicts, **fields)
        if status != 200:
            return None
        entries, fork.unpromoted_entries = fork.unpromoted_entries, []
        promoted = [Entry(e.record if e.has_outcome("committed") else None) for e in entries]
        fork.parent.append_entries(promoted, fork)
        return len(promoted)

    def delete_records(self, log: Log) -> object:
        if log.parent:
            return None
        log.start_offset = self.generator.randint(log.start_offset, len(log.entries))
        position = TopicPartition(log.name, 0, log.start_offset)

        def attempt_deletion() -> bool | None:
            with contextlib.suppress(KafkaException):
                self.session.admin.list_topics(log.name, 4)
                [future] = self.session.admin.delete_records([position], request_timeout=4).values()
                return bool(future.result())
            return None

        retry_query(attempt_deletion)
        return log.start_offset

    def remove_log(self, log: Log) -> None:
        if log.parent:
            if is_stopped(self.session, log.name):
                self.session.recorder.write_event("stop", name=log.name)
            drop_log(self.session, f"/v1/forks/{log.name}")
        else:
            self.session.target.run_command("topic", "drop", log.name, done_error="does not exist")
        self.logs.remove(log)

    def drop_ancestor(self, log: Log) -> object:
        if any(other.parent is log for other in self.logs):
            self.remove_log(log)
            return True
        return None

    def wait_for_pass(self, _: Log) -> object:
        time.sleep(1.5 * self.is_compacted)
        return self.is_compacted or None

    def change_policy(self, log: Log) -> object:
        if log.parent or not self.is_compacted:
            return None
        policy = self.generator.choice(["compact,delete", "compact,delete", "delete"])
        self.session.target.run_command(
            "topic", "alter", log.name, f"--config=cleanup.policy={policy}"
        )
        return policy

    def compare_log(self, log: Log) -> None:
        interface = choose_interface(self.generator)
        interface, [rows] = read_rows(self.session, interface, log.name, [log.start_offset])
        [item] = request_body(self.session, f"/v1/topics/{log.name}")["partitions"]
        fields = {"name": log.name, "interface": interface, "is_compacted": self.is_compacted}
        fields |= {"offsets": [item["start_offset"], item["end_offset"]], "steps": self.steps}
        fields |= {"expected_offsets": [log.start_offset, len(log.entries)]}
        self.session.recorder.write_event(
            "model_read", rows=[rows], expected=log.list_rows(interface == "sql"), **fields
        )
        self.steps = []

    def build_weights(self) -> dict[Callable[[Log], object], float]:
        weights = {self.append_records: 4, self.write_transaction: 6, self.end_transaction: 3}
        weights |= {self.create_fork: 3, self.promote_fork: 2, self.delete_records: 1}
        weights[self.change_policy] = 0.5
        return weights | {self.drop_ancestor: 1, self.wait_for_pass: 1, self.compare_log: 4}

    def run_operations(self, stop: ProcessEvent) -> None:
        weights = self.build_weights()
        for operation in self.generator.choices(
            list(weights), list(weights.values()), k=OPERATION_COUNT
        ):
            if stop.is_set():
                break
            log = self.generator.choice([self.logs[0], *self.logs[-3:], *self.logs])
            if (result := operation(log)) is not None:
                self.steps.append(f"{operation.__name__} {log.name}: {result}")
        while self.transactions:
            self.steps.append(f"end_transaction: {self.end_transaction(self.logs[0])}")
        stop.wait(COLLECTION_TIME_S * self.is_compacted)
        for log in self.logs:
            self.compare_log(log)


def run_sequences(
    sequence_type: type[Sequence], stop: ProcessEvent, session: Session, generator: random.Random
) -> None:
    """A transaction's error ends its sequence, since the model does not know the outcome."""
    while not stop.is_set():
        producers = [open_producer(session, f"{session.recorder.process}-{i}") for i in range(2)]
        session.recorder = session.recorder.add_fields(sequence_start=time.monotonic())
        sequence = sequence_type(session, generator, producers)
        try:
            sequence.run_operations(stop)
        except KafkaException as error:
            session.recorder.write_error("sequence", error)
        for log in sequence.logs[:]:
            sequence.remove_log(log)
