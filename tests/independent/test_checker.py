"""The checker accepts a small correct history, and reports each mutation of it."""

from typing import Any

import pytest

from independent.checker import check_history
from independent.groups import PROTOCOLS
from independent.history import Event
from independent.mutations import MUTATIONS, check_mutations


def build_history() -> list[Event]:
    events: list[Event] = []

    def add_event(kind: str, **fields: Any) -> None:
        time = len(events) + 1
        events.append({"kind": kind, "partition": 0, "start": time - 0.5, "end": time, **fields})

    def append_records(log: str, offsets: range) -> list[tuple[int, str]]:
        records = [(offset, f"{log}|0|producer|{offset}|0") for offset in offsets]
        for offset, record_id in records:
            add_event("send", id=record_id)
            add_event("acknowledgement", id=record_id, offset=offset)
        return records

    def add_scan(log: str, records: list[tuple[int, str]]) -> None:
        fields = {"offset": 0, "end_offset": len(records), "is_out_of_range": False}
        add_event("scan", log=log, records=records, **fields)

    add_event("create", log="topic", parent=None, configs={})
    records = append_records("topic", range(4))
    add_event("create", log="fork#0", parent="topic", configs={})
    add_event("fork_range", log="fork#0", points=[4], starts=[0], described="0:4")
    fork_records = records + append_records("fork#0", range(4, 6))
    records += append_records("topic", range(4, 7))
    add_scan("topic", records)
    for group in PROTOCOLS:
        member = {"log": "topic", "group": group, "process": group}
        add_event("ownership", change="assign", **member)
        add_event("delivery", records=records, **member)
        add_event("member_commit", offset=len(records), **member)
        add_event("leave", **member)
    add_event("add_partition", log="topic", count=2)
    add_event("partition_count", log="topic", count=2)
    add_event("trim_request", log="topic", offset=5)
    add_event("trim", log="topic", offset=5)
    add_event("start_offset", log="topic", offset=5)
    add_event("start_offset", log="fork#0", offset=0)
    add_event("end_offset", log="fork#0", offset=6)
    add_scan("fork#0", fork_records)
    add_event("commit", group="group", log="topic", offset=3, is_acknowledged=True)
    add_event("committed_offset", group="group", log="topic", offset=3)
    add_event("complete")
    return events


def test_correct_history_has_no_violation() -> None:
    assert check_history(build_history()) == {}


def test_every_mutation_is_reported() -> None:
    assert check_mutations(build_history()) == dict.fromkeys(MUTATIONS, True)


@pytest.mark.parametrize(
    ("is_fork", "start", "expected"),
    [(False, 7, []), (False, 6, ["unique_offsets"]), (True, 7, ["unique_offsets"])],
)
def test_recreation_must_be_a_topic_that_continues_its_offsets(
    is_fork: bool, start: int, expected: list[str]
) -> None:
    event = {"kind": "recreation", "log": "topic", "end": 99, "is_fork": is_fork, "starts": [start]}
    assert list(check_history([*build_history(), event])) == expected
