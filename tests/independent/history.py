"""The recorded history: one JSON Lines file for each process, on one monotonic clock.

A log ID names one incarnation of a topic or fork: `NAME` or `NAME#COUNTER`. A record ID is
`LOG ID|PARTITION|PRODUCER|SEQUENCE|TIMESTAMP`, and determines the record's whole value.
"""

import copy
import hashlib
import json
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]
# (promise, message)
Violations = Iterator[tuple[str, str]]
CORRUPT_PREFIX = "corrupt:"


class RecordId(NamedTuple):
    log: str
    partition: int
    producer: str
    sequence: int
    timestamp_ms: int

    def encode(self) -> str:
        return "|".join(map(str, self))


def parse_record_id(text: str) -> RecordId:
    log, partition, producer, sequence, timestamp_ms = text.split("|")
    return RecordId(log, int(partition), producer, int(sequence), int(timestamp_ms))


def get_topic_name(log: str) -> str:
    return log.partition("#")[0]


def build_value(record_id: str) -> bytes:
    digest = hashlib.shake_128(record_id.encode())
    return f"{record_id} {digest.hexdigest(16 + 2 * digest.digest(1)[0])}".encode()


def identify_record(value: bytes | None, timestamp_ms: int) -> str:
    """Returns the record ID, with `CORRUPT_PREFIX` if the value or timestamp was changed."""
    record_id = (value or b"").partition(b" ")[0].decode(errors="replace")
    is_intact = value == build_value(record_id) and record_id.endswith(f"|{timestamp_ms}")
    return record_id if is_intact else CORRUPT_PREFIX + record_id


class Recorder:
    def __init__(self, directory: Path, process: str) -> None:
        self.process = process
        self.file = (directory / f"{process}.jsonl").open("a", buffering=1)
        self.lock = threading.Lock()
        self.fields = {"process": process}

    def add_fields(self, **fields: Any) -> "Recorder":
        """Returns a recorder for the same file that adds `fields` to each event."""
        recorder = copy.copy(self)
        recorder.fields = self.fields | fields
        return recorder

    def write_event(self, kind: str, **fields: Any) -> None:
        """`end` is the time of this call. An operation also passes its `start`."""
        event = {"kind": kind, **self.fields, "end": time.monotonic(), **fields}
        with self.lock:
            self.file.write(json.dumps(event, separators=(",", ":")) + "\n")

    def write_error(self, operation: str, error: object, **fields: Any) -> None:
        self.write_event("error", operation=operation, error=str(error)[:300], **fields)


def load_history(directory: Path) -> list[Event]:
    events: list[Event] = []
    for path in sorted(directory.glob("*.jsonl")):
        with path.open() as file:
            # A killed process can leave an incomplete last line.
            events.extend(json.loads(line) for line in file if line.endswith("\n"))
    return sorted(events, key=lambda event: event["end"])


def describe_event(event: Event) -> str:
    return str({key: value for key, value in event.items() if key != "records"})


def collect_violations(checks: list[Callable[..., Violations]], model: Any) -> dict[str, list[str]]:
    """Returns the messages of `checks` by promise."""
    violations = defaultdict(list)
    for check in checks:
        for promise, message in check(model):
            violations[promise].append(message)
    return dict(violations)
