"""Creates forks and branches with edits, and reads, queries, searches and compares them.

A `view` event has the rows of one or more logs, by the topic whose records they show. A `copy`
event has those of a log that must equal an earlier read after `edits`.
"""

import contextlib
import random
import time
import uuid
from dataclasses import dataclass, replace
from multiprocessing.synchronize import Event as ProcessEvent
from typing import Any

from confluent_kafka import KafkaException, TopicPartition

from independent.clients import Session
from independent.derived_readers import (
    PARTITION_COUNT,
    READERS,
    Rows,
    build_condition,
    build_value,
    convert_record,
    list_end_offsets,
    read_rows,
    request_body,
    run_query,
)
from independent.derived_writers import SERVICES, fetch_offsets
from independent.target import get_records_path
from independent.transaction_clients import open_consumer

COMPACTED_TOPICS = ("state", "purged")
# By name: the topic whose records the log shows. `follower` is a continuous fork.
ROOTS = {name: name for name in ("plain", "remote", *COMPACTED_TOPICS)} | {"follower": "state"}
WINDOW_SIZE = 100
KEPT_FORK_COUNT = 6


@dataclass(frozen=True)
class Snapshot:
    """A severed fork, and what the event `read_id` has read from `starts`."""

    name: str
    read_id: str
    starts: list[int]
    rows: Rows
    is_compacted: bool


def select_starts(session: Session, name: str, topic: str) -> list[int]:
    if topic in COMPACTED_TOPICS:
        return [0] * PARTITION_COUNT
    pages = (f"{get_records_path(name, i)}?limit=1&offset=-1" for i in range(PARTITION_COUNT))
    return [max(request_body(session, page)["end_offset"] - WINDOW_SIZE, 0) for page in pages]


def is_stopped(session: Session, fork: str) -> bool:
    return bool(request_body(session, f"/v1/forks/{fork}").get("is_stopped"))


def read_log(
    session: Session, name: str, topic: str, interface: str, starts: list[int] | None = None
) -> dict[str, Any]:
    """`topic` is a key of `ROOTS`, or a service's output."""
    starts = starts or select_starts(session, name, topic)
    log = {"name": name, "topic": ROOTS.get(topic, topic), "starts": starts, "edits": []}
    log |= {"is_compacted": topic in COMPACTED_TOPICS}
    log["interface"], log["rows"] = read_rows(session, interface, name, starts)
    return log | {"is_follower_stopped": topic == "follower" and is_stopped(session, "follower")}


def choose_interface(generator: random.Random) -> str:
    return generator.choice(list(READERS))


def build_record(generator: random.Random, key_count: int = 5) -> dict[str, Any]:
    record_id = f"edit.{uuid.uuid4().hex[:8]}"
    record = {"key": f"key-{generator.randrange(key_count)}", "value": build_value(record_id)}
    headers = [{"key": "id", "value": record_id}]
    return record | {"headers": headers, "timestamp_ms": time.time_ns() // 10**6}


def generate_edits(generator: random.Random, rows: Rows) -> list[dict[str, Any]]:
    """Each edit is at one of the last 10 records of its partition."""
    positions = [(index, row[0]) for index, items in enumerate(rows) for row in items[-10:]]
    edits = []
    for partition, offset in generator.sample(positions, min(len(positions), 8)):
        edit = {"partition": partition, "offset": offset}
        for _ in range(generator.choice([0, 0, 1, 2])):
            edits.append(edit | {"operation": "insert", "record": build_record(generator)})
        fields = generator.sample(list(build_record(generator).items()), generator.randint(1, 4))
        changes = [{"operation": "omit"}, {"operation": "replace", "record": dict(fields)}]
        edits += [edit | change for change in generator.sample(changes, generator.randint(0, 1))]
    return edits


def create_log(session: Session, path: str, body: dict[str, Any], is_compacted: bool) -> Any:
    """Returns None after a refusal. `is_compacted` says whether a parent can be."""
    request_id, start = uuid.uuid4().hex, time.monotonic()
    status, reply = session.retry_request(
        lambda: session.target.send_request(path, body, request_id)
    )
    if status in (200, 201):
        return reply
    body = body | {"edits": len(body.get("edits", []))}
    fields = {"body": body, "start": start, "is_compacted": is_compacted}
    if "timestamp" in body:
        fields["point_time"] = body["timestamp"] / 1000 - time.time() + time.monotonic()
    session.recorder.write_event("refusal", message=reply["error"]["message"], **fields)
    return None


def drop_log(session: Session, path: str) -> None:
    session.retry_request(lambda: session.target.send_request(path, method="DELETE"))


class ForkReader:
    def __init__(self, session: Session, generator: random.Random) -> None:
        self.session, self.recorder, self.generator = session, session.recorder, generator

    def fork_topic(self, parent: str) -> Snapshot | None:
        """Reads `parent` and a new fork of it. Returns that fork if it is severed."""
        session, generator, start = self.session, self.generator, time.monotonic()
        log = read_log(session, parent, parent, choose_interface(generator))
        self.recorder.write_event("view", point="live", start=start, logs=[log])
        point = generator.choice(["end", "end", "live", "offsets", "timestamp"])
        rows = log["rows"]
        if not all(rows):
            return None
        name = f"fork-{uuid.uuid4().hex[:8]}"
        body: dict[str, Any] = {"name": name, "parent": parent}
        if point == "live":
            body["mode"] = "continuous"
        elif point == "offsets":
            rows = [
                items[: generator.randint(max(len(items) - 20, 1), len(items))] for items in rows
            ]
            body["offsets"] = {index: items[-1][0] + 1 for index, items in enumerate(rows)}
        elif point == "timestamp":
            body["timestamp"] = max(row[4] for items in rows for row in items) + 1
        # SQL reads beyond an open transaction, at which a continuous fork's other readers stop.
        can_read_edits = (point, log["interface"]) != ("live", "sql")
        edits = generate_edits(generator, rows) if generator.random() < 0.5 * can_read_edits else []
        start = time.monotonic()
        if not create_log(session, "/v1/forks", body | {"edits": edits}, log["is_compacted"]):
            return None
        fields = {"point": point, "start": start, "id": name}
        if point != "live":
            fields["created"] = time.monotonic()
        time.sleep(generator.choice([0, 0, 0, 1]))
        log = read_log(session, name, parent, choose_interface(generator), log["starts"])
        log |= {
            "edits": edits,
            "ends": None if point == "live" else list_end_offsets(session, name),
        }
        log["is_stopped"] = point == "live" and is_stopped(session, name)
        self.recorder.write_event("view", logs=[log], **fields)
        if point == "live":
            drop_log(session, f"/v1/forks/{name}")
            return None
        return Snapshot(name, name, log["starts"], log["rows"], log["is_compacted"])

    def read_copy(self, basis: Snapshot, name: str, edits: list[dict[str, Any]]) -> Snapshot:
        interface, read_id = choose_interface(self.generator), uuid.uuid4().hex[:12]
        interface, rows = read_rows(self.session, interface, name, basis.starts)
        fields = {"id": read_id, "name": name, "interface": interface, "rows": rows}
        self.recorder.write_event("copy", basis=basis.read_id, edits=edits, **fields)
        return replace(basis, name=name, read_id=read_id, rows=rows)

    def append_records(self, name: str) -> list[dict[str, Any]]:
        """Returns the equivalent insertions."""
        partition = self.generator.randrange(PARTITION_COUNT)
        body = {"records": [build_record(self.generator) for _ in range(3)]}
        reply = request_body(
            self.session, get_records_path(name, partition), body, uuid.uuid4().hex
        )
        edit = {"partition": partition, "offset": reply["base_offset"], "operation": "insert"}
        return [edit | {"record": record} for record in body["records"]]

    def fork_again(self, parent: Snapshot) -> Snapshot:
        """Replaces `parent` with an edited child, after both have received appends."""
        session, name = self.session, f"child-{uuid.uuid4().hex[:8]}"
        first_offsets = list_end_offsets(session, parent.name)
        edits = generate_edits(self.generator, parent.rows)
        mode = self.generator.choice(["severed", "continuous"])
        body = {"name": name, "parent": parent.name, "edits": edits, "mode": mode}
        if not create_log(session, "/v1/forks", body, parent.is_compacted):
            return parent
        child = self.read_copy(parent, name, edits)
        parent_appends = self.append_records(parent.name)
        parent = self.read_copy(parent, parent.name, parent_appends)
        if mode == "continuous":
            partition = parent_appends[0]["partition"]
            count = sum((e["partition"], e["operation"]) == (partition, "insert") for e in edits)
            inherited = [edit | {"offset": edit["offset"] + count} for edit in parent_appends]
            child = self.read_copy(child, name, inherited)
        child = self.read_copy(child, name, self.append_records(name))
        for edit in edits:
            first_offsets[edit["partition"]] = min(first_offsets[edit["partition"]], edit["offset"])
        reply = request_body(session, f"/v1/forks/{name}/diff?compare=content")
        counts = [reply[f"{i}_record_count"] for i in ("equal", "changed", "added", "removed")]
        fields = {"basis": child.read_id, "parent": parent.read_id, "first_offsets": first_offsets}
        self.recorder.write_event("diff", counts=counts, **fields)
        drop_log(session, f"/v1/forks/{parent.name}")
        return child

    def query_fork(self, fork: Snapshot) -> None:
        session, partition = self.session, self.generator.randrange(PARTITION_COUNT)
        if not (rows := fork.rows[partition]):
            return
        recorder = self.recorder.add_fields(basis=fork.read_id, partition=partition, name=fork.name)
        _, key, _, _, timestamp_ms = self.generator.choice(rows)
        condition = build_condition(partition, fork.starts[partition])
        columns = """key, count(*), max("offset"), total(value ->> 'amount')"""
        sql = f"""SELECT {columns} FROM "{fork.name}" WHERE {condition}"""
        groups = run_query(session, f"{sql} AND timestamp >= {timestamp_ms} GROUP BY key")
        recorder.write_event("aggregate", timestamp_ms=timestamp_ms, groups=sorted(groups))
        offset, matches = fork.starts[partition], []
        while True:
            path = f"{get_records_path(fork.name, partition)}?offset={offset}&key={key}&limit=7"
            page = request_body(session, path)
            matches += map(convert_record, page["records"])
            if (offset := page["next_offset"]) >= page["end_offset"]:
                break
        recorder.write_event("search", key=key, matches=matches)
        with (
            contextlib.closing(open_consumer(session.confluent_config, "reader")) as consumer,
            contextlib.suppress(KafkaException),
        ):
            [item] = consumer.offsets_for_times(
                [TopicPartition(fork.name, partition, timestamp_ms)], 4
            )
            # After some errors, librdkafka returns the timestamp itself.
            if not item.error and item.offset != timestamp_ms:
                recorder.write_event("lookup", timestamp_ms=timestamp_ms, offset=item.offset)


def create_forks(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    reader = ForkReader(session, generator)
    forks: list[Snapshot] = []
    while not stop.wait(generator.uniform(0, 0.3)):
        if fork := reader.fork_topic(generator.choice([*ROOTS, *COMPACTED_TOPICS])):
            forks.append(fork)
        if not forks:
            continue
        fork = forks.pop(generator.randrange(len(forks)))
        fork = reader.read_copy(fork, fork.name, [])
        if generator.random() < 0.5:
            fork = reader.fork_again(fork)
        reader.query_fork(fork)
        if len(forks) < KEPT_FORK_COUNT:
            forks.append(fork)
        else:
            drop_log(session, f"/v1/forks/{fork.name}")


def build_branch_config(session: Session, reply: dict[str, Any]) -> dict[str, Any]:
    credential = {k: v for k, v in reply["kafka_config"].items() if k.startswith(("sasl", "sec"))}
    return session.confluent_config | credential


def create_branches(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    while not stop.wait(generator.uniform(0, 0.5)):
        name, point = f"branch-{uuid.uuid4().hex[:8]}", generator.choice(["end", "past", "rerun"])
        topics = ["plain", *SERVICES, *generator.sample(COMPACTED_TOPICS, generator.randint(0, 1))]
        body: dict[str, Any] = {"name": name, "topics": topics, "copy_groups": list(SERVICES)}
        if point != "end":
            body["timestamp"] = int((time.time() - generator.choice([0, 2, 10, 60])) * 1000)
        starts, edits = None, []
        if point == "rerun":
            log = read_log(session, "plain", "plain", "http")
            starts, edits = log["starts"], generate_edits(generator, log["rows"])
            body |= {"rerun_topics": ["plain"], "edits": [e | {"topic": "plain"} for e in edits]}
        start = time.monotonic()
        body["password"] = uuid.uuid4().hex
        is_compacted = any(topic in COMPACTED_TOPICS for topic in topics)
        if not (reply := create_log(session, "/v1/branches", body, is_compacted)):
            continue
        fields = {"point": "end", "start": start, "created": time.monotonic()}
        if point != "end":
            point_time = reply["point_time_ms"] / 1000 - time.time() + time.monotonic()
            fields |= {"point": "past", "start": point_time}
        config = build_branch_config(session, reply)
        offsets = {group: fetch_offsets(config, group) for group in SERVICES}
        logs = []
        for topic in topics:
            fork, interface = f"{name}:{topic}", generator.choice(["http", "sql"])
            log = read_log(session, fork, topic, interface, starts if topic == "plain" else None)
            logs.append(log | {"ends": list_end_offsets(session, fork)})
        if point == "rerun":
            input_fields = fields | {"point": "end", "start": start}
            session.recorder.write_event(
                "view", logs=[logs.pop(0) | {"edits": edits}], **input_fields
            )
        session.recorder.write_event("view", logs=logs, offsets=offsets, **fields)
        drop_log(session, f"/v1/branches/{name}")
