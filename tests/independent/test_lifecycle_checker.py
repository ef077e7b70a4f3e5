"""The lifecycle checker accepts a small correct history, and reports each mutation of it."""

from typing import Any

import pytest

from independent.history import Event
from independent.lifecycle_checker import check_lifecycle_history

AUDIT_ENTRY = {"sequence": 1, "action": "fork.create", "resource": "fork"}


def build_history() -> dict[str, Event]:
    permission = {"kind": "permission", "credential": "user", "action": "read", "log": "topic"}
    access = {**permission, "kind": "access", "address": "first", "is_final": False}
    offset = {"kind": "committed_offset", "group": "group", "namespace": "production"}
    lease_use = {"kind": "lease_use", "log": "fork", "lease_s": 1, "is_final": False}
    events: dict[str, Event] = {
        "topic": {"kind": "create", "log": "topic", "parent": None},
        "fork": {"kind": "create", "log": "fork", "parent": "topic", "mode": "continuous"},
        "change": {"kind": "change", "action": "fork.create", "resource": "fork"},
        "topic append": {"kind": "append", "log": "topic", "value": "a", "offset": 0},
        "fork append": {"kind": "append", "log": "fork", "value": "b", "offset": 1},
        "content": {"kind": "content", "log": "fork", "values": ["a", "b"]},
        "keyed append": {"kind": "keyed_append", "log": "other", "key": "k", "reply": [0, 0]},
        "keyed retry": {"kind": "keyed_append", "log": "other", "key": "k", "reply": [0, 0]},
        "count": {"kind": "record_count", "log": "other", "count": 1},
        "command": {"kind": "error", "operation": "command", "error": "the node did not answer"},
        "before grant": {**access, "status": 403},
        "grant": {**permission, "is_allowed": True},
        "first read": {**access, "status": 200},
        "second read": {**access, "status": 200},
        "revocation": {**permission, "is_allowed": False},
        "first refusal": {**access, "status": 403},
        "second refusal": {**access, "status": 403},
        "other node": {**access, "address": "second", "status": 403},
        "commit": {**offset, "kind": "commit", "offset": 2},
        "copy": {**offset, "kind": "copy_group", "namespace": "branch", "source": "production"},
        "branch offset": {**offset, "namespace": "branch", "offset": 2},
        "agent offset": {**offset, "namespace": "agent", "offset": -1},
        "use": {**lease_use, "status": 200},
        "expired": {**lease_use, "status": 404, "is_final": True},
        "audit": {"kind": "audit", "entries": [AUDIT_ENTRY]},
        "complete": {"kind": "complete"},
    }
    for time, event in enumerate(events.values()):
        event.update(start=time - 0.5, end=time)
    return events


def test_correct_history_has_no_violation() -> None:
    assert check_lifecycle_history(list(build_history().values())) == {}


@pytest.mark.parametrize(
    ("promise", "event_name", "fields"),
    [
        ("no_access_without_grant", "before grant", {"status": 200}),
        ("access_with_grant", "second read", {"status": 401}),
        ("revocation", "second refusal", {"status": 200}),
        ("revocation", "other node", {"status": 200}),
        ("http_status", "first read", {"status": 500}),
        ("acknowledged_offset", "fork append", {"offset": 0}),
        ("idempotency_key", "keyed retry", {"reply": [1, 0]}),
        ("record_count", "count", {"count": 2}),
        ("existence", "command", {"error": "no user has that name"}),
        ("exact_content", "content", {"values": ["b"]}),
        ("group_namespace", "branch offset", {"offset": -1}),
        ("group_namespace", "agent offset", {"offset": 2}),
        ("lease", "expired", {"lease_s": 2}),
        ("lease_expiry", "expired", {"status": 200}),
        ("audit_sequence", "audit", {"entries": [{**AUDIT_ENTRY, "sequence": 2}]}),
        ("audit_log", "audit", {"entries": []}),
        ("audit_log", "audit", {"entries": [AUDIT_ENTRY, {**AUDIT_ENTRY, "sequence": 2}]}),
        ("progress", "complete", {"kind": "failure", "message": "timeout"}),
    ],
)
def test_mutation_is_reported(promise: str, event_name: str, fields: dict[str, Any]) -> None:
    events = build_history()
    events[event_name].update(fields)
    assert list(check_lifecycle_history(list(events.values()))) == [promise]


@pytest.mark.parametrize(
    ("is_reported", "fault_time", "is_valid"),
    [(True, 2, True), (False, 2, False), (True, 3.5, False), (True, -5, False)],
)
def test_stop_needs_a_report_and_a_full_disk(
    is_reported: bool, fault_time: float, is_valid: bool
) -> None:
    events = build_history()
    events["fork append"]["offset"], events["content"]["values"] = 0, ["b"]
    events["fault"] = {"kind": "full_disk", "start": fault_time, "end": fault_time + 1}
    if is_reported:
        events["stop"] = {"kind": "stop", "log": "fork", "topic": "topic"}
    assert (check_lifecycle_history(list(events.values())) == {}) == is_valid
