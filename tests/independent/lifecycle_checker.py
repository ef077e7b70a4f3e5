"""Replays the history of `lifecycle_workload` on a sequential model."""

import math
import re
from collections import Counter, defaultdict
from typing import Any

from independent.history import Event, Violations, collect_violations, describe_event

REFUSAL_STATUSES = (401, 403, 404)


def check_access(events: list[Event]) -> Violations:
    """A change of a permission holds on every node once it has reported success."""
    permissions: dict[tuple[str, str, str], bool] = {}
    for event in events:
        if event["kind"] not in ("permission", "access"):
            continue
        key = event["credential"], event["action"], event["log"]
        if event["kind"] == "permission":
            permissions[key] = event["is_allowed"]
            continue
        is_served = event["status"] not in REFUSAL_STATUSES
        if event["status"] not in (200, *REFUSAL_STATUSES):
            yield "http_status", describe_event(event)
        elif is_served and not permissions.get(key):
            promise = "revocation" if key in permissions else "no_access_without_grant"
            yield promise, describe_event(event)
        elif not is_served and permissions.get(key):
            yield "access_with_grant", describe_event(event)


def check_existence(events: list[Event]) -> Violations:
    """Each command names a user, topic or fork whose creation was acknowledged."""
    for event in events:
        if event.get("operation") == "command" and re.search("no (user|topic)", event["error"]):
            yield "existence", describe_event(event)


def replay_contents(events: list[Event], stop_times: dict[str, float]) -> Violations:
    """The model copies a parent's values, and ignores retention and drops.

    No fork receives the appends to a topic from its entry in `stop_times`.
    """
    contents: dict[str, list[str]] = {}
    followers = defaultdict(list)

    def append_value(log: str, value: str) -> None:
        contents[log].append(value)
        for follower in followers[log]:
            append_value(follower, value)

    for event in events:
        if event["kind"] == "create":
            contents[event["log"]] = list(contents.get(event["parent"], []))
            if event.get("mode") == "continuous":
                followers[event["parent"]].append(event["log"])
        elif event["kind"] == "append":
            if event["offset"] != (expected_offset := len(contents[event["log"]])):
                yield "acknowledged_offset", f"expected {expected_offset}: {describe_event(event)}"
            if event["end"] >= stop_times.get(event["log"], math.inf):
                followers[event["log"]].clear()
            append_value(event["log"], event["value"])
        elif event["kind"] == "content" and event["values"] != contents[event["log"]]:
            yield "exact_content", f"expected {contents[event['log']]}: {describe_event(event)}"


def find_stop_time(events: list[Event], topic: str) -> float:
    """Returns the append that explains the most answers, of those after a disk became full."""
    times = [event["end"] for event in events if event.get("log") == topic]
    faults = [e for e in events if e["kind"] == "full_disk" and times[0] < e["end"]]
    candidates = [time for time in times if any(fault["start"] < time for fault in faults)]
    return min(
        [math.inf, *candidates], key=lambda time: len(list(replay_contents(events, {topic: time})))
    )


def check_contents(events: list[Event]) -> Violations:
    topics = {event["topic"] for event in events if event["kind"] == "stop"}
    return replay_contents(events, {topic: find_stop_time(events, topic) for topic in topics})


def check_keyed_appends(events: list[Event]) -> Violations:
    replies: defaultdict[str, dict[str, Any]] = defaultdict(dict)
    for event in events:
        if event["kind"] == "keyed_append":
            expected = replies[event["log"]].setdefault(event["key"], event["reply"])
            if event["reply"] != expected:
                yield "idempotency_key", f"expected {expected}: {describe_event(event)}"
        elif event["kind"] == "record_count" and event["count"] != len(replies[event["log"]]):
            yield "record_count", f"expected {len(replies[event['log']])}: {describe_event(event)}"


def check_group_namespaces(events: list[Event]) -> Violations:
    offsets: defaultdict[tuple[str, str], int] = defaultdict(lambda: -1)
    for event in events:
        key = event.get("namespace", ""), event.get("group", "")
        if event["kind"] == "copy_group":
            offsets[key] = offsets[event["source"], event["group"]]
        elif event["kind"] == "commit":
            offsets[key] = event["offset"]
        elif event["kind"] == "committed_offset" and event["offset"] != offsets[key]:
            yield "group_namespace", f"expected {offsets[key]}: {describe_event(event)}"


def check_leases(events: list[Event]) -> Violations:
    use_times = {}
    for event in events:
        if event["kind"] == "create":
            use_times[event["log"]] = event.get("start")
        elif event["kind"] == "lease_use" and event["status"] == 200:
            use_times[event["log"]] = event["start"]
            if event["is_final"]:
                yield "lease_expiry", describe_event(event)
        elif event["kind"] == "lease_use":
            use_time = use_times[event["log"]]
            if event["end"] < use_time + event["lease_s"]:
                yield "lease", f"last used at {use_time}: {describe_event(event)}"


def check_audit_log(events: list[Event]) -> Violations:
    for entries in [event["entries"] for event in events if event["kind"] == "audit"]:
        sequences = [entry["sequence"] for entry in entries]
        if sequences != list(range(1, len(entries) + 1)):
            yield "audit_sequence", f"{len(entries)} events have the sequences {sequences[:9]}..."
        counts = Counter((entry["action"], entry["resource"]) for entry in entries)
        for event in events:
            if event["kind"] == "change" and counts[event["action"], event["resource"]] != 1:
                count = counts[event["action"], event["resource"]]
                yield "audit_log", f"is logged {count} times: {describe_event(event)}"


def check_completion(events: list[Event]) -> Violations:
    for event in events:
        if event["kind"] == "failure":
            yield "progress", event["message"]
    expected_kinds = {"access", "content", "committed_offset", "lease_use", "audit", "complete"}
    if missing_kinds := expected_kinds - {event["kind"] for event in events}:
        yield "progress", f"the history has no event of the kinds {sorted(missing_kinds)}"


CHECKS = [
    check_access,
    check_existence,
    check_contents,
    check_keyed_appends,
    check_group_namespaces,
    check_leases,
    check_audit_log,
    check_completion,
]


def check_lifecycle_history(events: list[Event]) -> dict[str, list[str]]:
    return collect_violations(CHECKS, events)


def count_lifecycle_operations(events: list[Event]) -> dict[str, Any]:
    return {
        "events": Counter(event["kind"] for event in events),
        "changes": Counter(event["action"] for event in events if event["kind"] == "change"),
        "accesses": Counter(event["status"] for event in events if event["kind"] == "access"),
    }
