"""Compares what one producer told its application with what its topic or fork stores."""

import bisect
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

RECOVERY_TIMEOUT_S = 10.0


class Send(NamedTuple):
    time: float
    partition: int
    value: str


class Acknowledgement(NamedTuple):
    time: float
    key: str
    partition: int
    # Negative if the client reported success without an offset.
    offset: int


class FatalError(NamedTuple):
    time: float
    message: str


class FaultEnd(NamedTuple):
    time: float
    name: str


class StoredRecord(NamedTuple):
    partition: int
    offset: int
    key: str
    value: str
    producer_id: int
    epoch: int
    sequence: int


@dataclass
class History:
    partition_count: int
    # The client chooses the partitions. Each `Send` then has partition 0, of a count of 1.
    is_unkeyed: bool = False
    # By key.
    sends: dict[str, Send] = field(default_factory=dict)
    # The error message, by key.
    failures: dict[str, str] = field(default_factory=dict)
    acknowledgements: list[Acknowledgement] = field(default_factory=list)
    fatal_errors: list[FatalError] = field(default_factory=list)


def find_unrecovered_partitions(
    history: History, start_time: float, timeout_s: float
) -> dict[int, float]:
    """Returns the deadline of the next delivery for each partition that has not recovered.

    A partition recovers by delivering a record that was sent after `start_time`. Until then, each
    delivery of its backlog restarts `timeout_s`.
    """
    deadlines = dict.fromkeys(range(history.partition_count), start_time + timeout_s)
    start_index = bisect.bisect_left(history.acknowledgements, (start_time,))
    for time, key, *_ in history.acknowledgements[start_index:]:
        partition = history.sends[key].partition
        if partition in deadlines and time <= deadlines[partition]:
            deadlines[partition] = time + timeout_s
            if history.sends[key].time >= start_time:
                del deadlines[partition]
    return deadlines


def find_reordered_records(history: History, records: list[StoredRecord]) -> list[str]:
    """A record that has failed need only precede the later ones of its producer ID and epoch."""
    send_indexes = {key: index for index, key in enumerate(history.sends)}
    acknowledged_keys = {acknowledgement.key for acknowledgement in history.acknowledgements}
    latest_records: dict[tuple[int, ...], StoredRecord] = {}
    descriptions = []
    for record in sorted(record for record in records if record.key in send_indexes):
        scopes = [(record.partition, record.producer_id, record.epoch)]
        for scope in scopes + [(record.partition,)] * (record.key in acknowledged_keys):
            latest = latest_records.setdefault(scope, record)
            if send_indexes[record.key] < send_indexes[latest.key]:
                descriptions.append(f"{record} follows {latest}")
                break
            latest_records[scope] = record
    return descriptions


def find_anomalies(
    history: History, stored_records: Iterable[StoredRecord], fault_ends: Iterable[FaultEnd]
) -> dict[str, list[str]]:
    """Returns a description of each anomaly, by kind. README.md defines the kinds."""
    anomalies = defaultdict(list)
    copies_by_key = defaultdict(list)
    for record in stored_records:
        copies_by_key[record.key].append(record)
        send = history.sends.get(record.key)
        partition = 0 if history.is_unkeyed else record.partition
        if not send or (send.partition, send.value) != (partition, record.value):
            anomalies["unsent"].append(f"{record}")

    for copies in copies_by_key.values():
        if len(copies) > 1:
            sequences = {
                (c.partition, c.producer_id, c.epoch, c.sequence)
                for c in copies
                if c.producer_id >= 0
            }
            kind = "resequenced" if len(sequences) == len(copies) else "duplicated"
            anomalies[kind].append(f"{copies}")

    first_copies = [min(copies) for copies in copies_by_key.values()]
    if descriptions := find_reordered_records(history, first_copies):
        anomalies["reordered"] = descriptions

    for acknowledgement in history.acknowledgements:
        _, key, partition, offset = acknowledgement
        positions = [(copy.partition, copy.offset) for copy in copies_by_key[key]]
        if not positions:
            anomalies["missing"].append(f"{acknowledgement}")
        elif offset >= 0 and (partition, offset) not in positions:
            anomalies["wrong_offset"].append(f"{acknowledgement} is stored at {positions}")

    for end_time, name in fault_ends:
        deadlines = find_unrecovered_partitions(history, end_time, RECOVERY_TIMEOUT_S)
        partitions = [
            partition
            for partition, deadline in deadlines.items()
            if not any(end_time <= error.time <= deadline for error in history.fatal_errors)
        ]
        if partitions:
            anomalies["stalled"].append(f"partitions {partitions} after {name} at {end_time:.3f}")
    return dict(anomalies)
