"""Each check of the derived workload's checker reports a mutation of a valid history."""

import copy
from collections.abc import Callable

import pytest

from independent.derived_checker import check_derived_history
from independent.derived_readers import Row, build_value, compute_amount
from independent.derived_sequences import Entry, Log
from independent.history import Event

History = dict[str, Event]
OLD, NEW, ABORTED = ([index, "key", name, name, index] for index, name in enumerate("abc"))
INSERTED = {"key": "other", "value": build_value("d"), "timestamp_ms": 9}
EDITS = [
    {"partition": 0, "offset": 0, "operation": "insert", "record": INSERTED},
    {"partition": 0, "offset": 0, "operation": "omit"},
    {"partition": 0, "offset": 1, "operation": "replace", "record": {"timestamp_ms": 5}},
]
EDITED_ROWS = [[0, "other", None, "d", 9], [2, "key", "b", "b", 5]]


def build_log(topic: str, rows: list[Row]) -> Event:
    log: Event = {"topic": topic, "rows": [rows], "starts": [0], "edits": []}
    return log | {"is_compacted": topic in ("state", "purged")}


def build_history() -> History:
    write = {"kind": "write", "is_transactional": True, "start": 1, "commit_start": 1, "end": 2}
    records = [[topic, 0, row] for topic in ("plain", "state", "purged") for row in (OLD, NEW)]
    view: Event = {"kind": "view", "point": "end", "start": 3, "created": 4, "end": 5}
    final = {"kind": "view", "point": "final", "start": 8, "end": 9, "offsets": {"group": [2]}}
    outputs = [build_log(group, [OLD, NEW]) for group in ("exactly-once", "at-least-once")]
    query = {"basis": "fork", "partition": 0, "name": "fork", "timestamp_ms": 1}
    history: History = {
        "commit": write | {"outcome": "committed", "records": records},
        "abort": write | {"outcome": "aborted", "records": [["plain", 0, ABORTED]]},
        "fork": view | {"id": "fork", "logs": [build_log("plain", [OLD, NEW])]},
        "edited": view | {"logs": [build_log("plain", EDITED_ROWS) | {"edits": EDITS}]},
        "state": view | {"logs": [build_log("state", [NEW])]},
        "purged": view | {"logs": [build_log("purged", [OLD, NEW])]},
        "branch": view | {"logs": outputs, "offsets": {"exactly-once": [2], "at-least-once": [1]}},
        "reread": {"kind": "copy", "id": "1", "basis": "fork", "edits": [], "rows": [[OLD, NEW]]},
        "child": {"kind": "copy", "id": "2", "basis": "1", "edits": EDITS, "rows": [EDITED_ROWS]},
        "diff": {"kind": "diff", "basis": "2", "parent": "1", "first_offsets": [0]},
        "search": query | {"kind": "search", "key": "key", "matches": [OLD, NEW]},
        "query": query | {"kind": "aggregate", "groups": [["key", 1, 1, compute_amount("b")]]},
        "lookup": query | {"kind": "lookup", "offset": 1},
        "model": {"kind": "model_read", "rows": [[NEW]], "expected": [OLD, NEW]},
        "promotion": {"kind": "promotion", "check": "keys", "conflicts": ["a"], "status": 409},
        "keys": {"kind": "key_check", "keys": ["a"], "required_keys": ["a"], "allowed_keys": ["a"]},
        "retry": {"kind": "retry", "expected": 4, "offset": 4, "error_code": 0},
        "refusal": {"kind": "refusal", "message": "the parent is compacted"},
        "final": final | {"logs": [build_log("plain", [OLD, NEW])]},
        "copies": final | {"logs": [build_log("state", [NEW])]},
    }
    history["refusal"] |= {"body": {"edits": 1}, "is_compacted": True, "start": 0, "end": 1}
    history["diff"]["counts"] = [1, 0, 1, 1]
    history["model"] |= {"is_compacted": True, "offsets": [0, 2], "expected_offsets": [0, 2]}
    return {name: copy.deepcopy(event) for name, event in history.items()}


def get_rows(event: Event) -> list[Row]:
    rows: list[Row] = event["logs"][0]["rows"][0]
    return rows


MUTATIONS: list[tuple[str, Callable[[History], object]]] = [
    ("branch_point", lambda h: h["branch"]["offsets"].update({"exactly-once": [1]})),
    ("branch_point", lambda h: h["branch"]["logs"][1].update(rows=[[]])),
    ("committed_records", lambda h: get_rows(h["final"]).append(ABORTED)),
    ("committed_records", lambda h: h["state"].update(created=0)),
    ("compaction_lag", lambda h: get_rows(h["purged"]).pop(0)),
    ("content_diff", lambda h: h["diff"].update(counts=[1, 1, 0, 0])),
    ("cutover", lambda h: h["copies"].update(offsets={"group": [1]})),
    ("edits", lambda h: get_rows(h["edited"]).insert(1, [1, *OLD[1:]])),
    ("edits", lambda h: h["child"]["rows"][0].pop(0)),
    ("fork_never_changes", lambda h: h["reread"]["rows"][0].pop(0)),
    ("latest_record", lambda h: h["state"]["logs"][0].update(rows=[[OLD]])),
    ("latest_record", lambda h: get_rows(h["copies"]).clear()),
    ("lookup_by_time", lambda h: h["lookup"].update(offset=0)),
    ("lookup_by_time", lambda h: h["lookup"].update(offset=2)),
    ("no_duplicate", lambda h: h["retry"].update(offset=6)),
    ("no_loss", lambda h: get_rows(h["final"]).pop()),
    ("no_loss", lambda h: get_rows(h["fork"]).clear()),
    ("order", lambda h: get_rows(h["final"]).reverse()),
    ("progress", lambda h: h.pop("final")),
    ("promotion_conflict", lambda h: h["promotion"].update(status=200)),
    ("promotion_conflict", lambda h: h["keys"].update(keys=[])),
    ("promotion_conflict", lambda h: h["keys"].update(keys=["a", "b"])),
    ("query", lambda h: h["query"].update(groups=[])),
    ("search", lambda h: h["search"]["matches"].pop()),
    ("sequential_model", lambda h: h["model"].update(is_compacted=False)),
    ("sequential_model", lambda h: h["model"].update(rows=[[OLD]])),
    ("sequential_model", lambda h: h["model"].update(offsets=[0, 3])),
    ("service_output", lambda h: get_rows(h["branch"]).pop(0)),
    ("valid_creation", lambda h: h["refusal"].update(message="no such record")),
    ("valid_creation", lambda h: h["refusal"].update(message="the memory is exhausted")),
    ("valid_creation", lambda h: h["refusal"].update(message="the pin budget is exhausted")),
    ("valid_creation", lambda h: h["refusal"].update(is_compacted=False)),
    ("valid_creation", lambda h: h["refusal"].update(message="the end of a linked topic")),
    ("valid_creation", lambda h: h["refusal"].update(message="an open transaction hides it")),
    ("valid_creation", lambda h: h["refusal"].update(body={"edits": 0})),
]


def test_valid_history_passes() -> None:
    assert not check_derived_history(list(build_history().values()))


@pytest.mark.parametrize(("promise", "mutate"), MUTATIONS)
def test_mutation_is_reported(promise: str, mutate: Callable[[History], object]) -> None:
    mutate(history := build_history())
    assert promise in check_derived_history(list(history.values()))


@pytest.mark.parametrize(("point_time", "is_justified"), [(2, True), (10, False)])
def test_rerun_lacks_a_group_only_before_a_point_has_it(
    point_time: int, is_justified: bool
) -> None:
    history = build_history()
    history["branch"]["point"] = "past"
    history["refusal"] |= {
        "message": "no group that matches exactly-once had an offset",
        "body": {"rerun_topics": ["plain"]},
        "point_time": point_time,
    }
    assert ("valid_creation" not in check_derived_history(list(history.values()))) == is_justified


def test_conflict_is_optional_once_the_own_promotion_has_overwritten_it() -> None:
    unseen, promoted, pending, later = (
        Entry({"key": "key", "headers": [{"value": record_id}]})
        for record_id in ("unseen", "promoted", "pending", "later")
    )
    topic = Log("topic", [unseen])
    fork = Log("fork", parent=topic)
    fork.append_entries([promoted, pending])
    assert fork.list_retained_conflicts() == ["unseen"]
    topic.append_entries([promoted], fork)
    assert (fork.list_conflicts(), fork.list_retained_conflicts()) == (["unseen"], [])
    topic.append_entries([later])
    assert fork.list_retained_conflicts() == ["later"]
