"""The lineage checker accepts a small correct history, and reports each mutation of it."""

from collections.abc import Callable
from typing import Any

import pytest

from independent.history import Event
from independent.lineage_checker import check_lineage_history

# The fork appends X and Y between the topic's A and B, and then promotes them. A and Y share a key.
A, B = "topic|0|http|0|0", "topic|0|http|3|0"
X, Y = "fork|0|http|1|0", "fork|0|http|2|0"
NamedEvents = dict[str, Event]


def build_scan(log: str, record_ids: list[str]) -> Event:
    records = list(enumerate(record_ids))
    return {"kind": "scan", "log": log, "records": records, "end_offset": len(records)}


def build_report(*ranges: tuple[int, int]) -> dict[str, Any]:
    items = [{"start_offset": start, "end_offset": end} for start, end in ranges]
    return {"status": "promoted", "partitions": [{"partition": 0, "promoted_ranges": items}]}


def build_history() -> NamedEvents:
    def build_creation(log: str, parent: str | None, mode: str | None) -> Event:
        return {"kind": "create", "log": log, "parent": parent, "configs": {"fork.mode": mode}}

    def build_append(record_id: str, offset: int, key: str | None) -> NamedEvents:
        return {
            f"send {record_id}": {"kind": "send", "id": record_id, "key": key},
            record_id: {"kind": "acknowledgement", "id": record_id, "offset": offset},
        }

    promotion = {"kind": "promotion", "log": "fork", "check": "keys"}
    events = {
        "create topic": build_creation("topic", None, None),
        "create fork": build_creation("fork", "topic", "continuous"),
        **build_append(A, 0, "a"),
        "create severed": build_creation("severed", "topic", "severed"),
        **build_append(X, 1, None),
        **build_append(Y, 2, "a"),
        **build_append(B, 1, "b"),
        "conditional": {"kind": "conditional", "ids": [B], "offset": 1, "status": 200},
        "repetition": {"kind": "repetition", "offsets": [1, 1]},
        "fork end": {"kind": "end_offset", "log": "fork", "offset": 4},
        "topic end": {"kind": "end_offset", "log": "topic", "offset": 2},
        "page": {"kind": "page", "log": "fork", "records": [(2, Y), (3, B)], "offset": 4},
        "search": {"kind": "search", "log": "fork", "key": "a", "records": [(0, A), (2, Y)]},
        "refusal": {"kind": "error", "is_refused": True, "error": "the pin budget is exhausted"},
        "promotion": {**promotion, "report": build_report((2, 4))},
        "dry run": {**promotion, "report": build_report((2, 4))},
        "severed dry run": {**promotion, "log": "severed", "report": build_report()},
        "topic": build_scan("topic", [A, B, X, Y]),
        "fork": build_scan("fork", [A, X, Y, B]),
        "severed": build_scan("severed", [A]),
        "complete": {"kind": "complete"},
    }
    for time, event in enumerate(events.values()):
        event.update(partition=0, start=time - 0.5, end=time)
    return events


def replace_scan(log: str, record_ids: list[str]) -> Callable[[NamedEvents], None]:
    return lambda events: events[log].update(build_scan(log, record_ids))


MUTATIONS: dict[str, Callable[[NamedEvents], None]] = {
    "exactly_once": replace_scan("topic", [A, B, X, Y, X, Y]),
    "integrity": replace_scan("severed", [A, "severed|0|http|9|0"]),
    "no_loss": replace_scan("fork", [A, X, B]),
    "acknowledged_offset": lambda events: events[X].update(offset=None),
    "continuous_order": replace_scan("fork", [A, X, Y]),
    "fork_point": replace_scan("severed", []),
    "real_time_order": replace_scan("fork", [X, A, Y, B]),
    "no_stale_end": lambda events: events["fork end"].update(offset=3),
    "promotion_order": replace_scan("topic", [A, B, Y, X]),
    "promotion_report": lambda events: events["promotion"].update(report=build_report()),
    "promotion_atomicity": lambda events: events["topic end"].update(offset=3),
    "promotion_conflict": lambda events: events[f"send {B}"].update(key="a"),
    "idempotency_key": lambda events: events["repetition"].update(offsets=[1, 2]),
    "expected_offset": lambda events: events["conditional"].update(status=409),
    "dense_offsets": lambda events: events["page"].update(records=[(1, X), (3, B)]),
    "search": lambda events: events["search"].update(records=[(0, A)]),
    "valid_creation": lambda events: events["refusal"].update(error="INVALID_CONFIG"),
    "http_status": lambda events: events["repetition"].update(kind="wrong_status"),
    "minority_refuses": lambda events: events["repetition"].update(kind="no_quorum", start=0),
    "progress": lambda events: events["complete"].update(kind="failure", message="timeout"),
}


def test_correct_history_has_no_violation() -> None:
    assert check_lineage_history(list(build_history().values())) == {}


@pytest.mark.parametrize("promise", MUTATIONS)
def test_mutation_is_reported(promise: str) -> None:
    events = build_history()
    MUTATIONS[promise](events)
    assert promise in check_lineage_history(list(events.values()))


@pytest.mark.parametrize(
    ("stopped_log", "fault_event_name", "record_ids", "is_valid"),
    [
        ("fork", Y, [A, X, Y], True),
        ("severed", Y, [A, X, Y], False),
        ("fork", "conditional", [A, X, Y], False),
        ("fork", "create topic", [A, X, Y], False),
        ("fork", "create fork", [X, Y, B], False),
    ],
)
def test_stop_needs_a_report_and_a_full_disk(
    stopped_log: str, fault_event_name: str, record_ids: list[str], is_valid: bool
) -> None:
    events = build_history()
    replace_scan("fork", record_ids)(events)
    events["fault"] = {**events[fault_event_name], "kind": "full_disk"}
    events["stop"] = {"kind": "stop", "log": stopped_log, "topic": "topic"}
    assert ("continuous_order" not in check_lineage_history(list(events.values()))) == is_valid
