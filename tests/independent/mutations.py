"""Changes to a correct history, each of which the checker must report under its promise."""

from collections.abc import Callable

from independent.checker import check_history
from independent.history import CORRUPT_PREFIX, Event

Mutation = Callable[[list[Event]], None]


def copy_last_event(events: list[Event], kind: str, predicate: Callable[[Event], object]) -> Event:
    """Replaces the last matching event with a copy, which the caller can change."""
    index = max(i for i, e in enumerate(events) if e["kind"] == kind and predicate(e))
    events[index] = dict(events[index])
    return events[index]


def copy_records(events: list[Event], *, is_fork: bool) -> list[tuple[int, str]]:
    scan = copy_last_event(
        events, "scan", lambda e: len(e["records"]) > 2 and ("#" in e["log"]) == is_fork
    )
    records: list[tuple[int, str]] = list(scan["records"])
    scan["records"] = records
    return records


def get_first_topic(events: list[Event]) -> str:
    return str(next(event["log"] for event in events if event["kind"] == "create"))


def duplicate_record(events: list[Event]) -> None:
    records = copy_records(events, is_fork=False)
    records.append((records[-1][0] + 1, records[-1][1]))


def corrupt_record(events: list[Event]) -> None:
    records = copy_records(events, is_fork=True)
    records[0] = (records[0][0], CORRUPT_PREFIX + records[0][1])


def omit_record(events: list[Event]) -> None:
    del copy_records(events, is_fork=True)[1]


def leak_fork_record(events: list[Event]) -> None:
    records = copy_records(events, is_fork=False)
    records[0] = (records[0][0], copy_last_event(events, "send", lambda e: "#" in e["id"])["id"])


def add_acknowledgement(events: list[Event], offset: int | None, send_time: float) -> None:
    record_id = f"{get_first_topic(events)}|0|mutation|0|0"
    events.append({"kind": "send", "id": record_id, "end": send_time})
    events.append({"kind": "acknowledgement", "id": record_id, "offset": offset, "end": 1e12})


def decrease_end_offset(events: list[Event]) -> None:
    copy_last_event(events, "end_offset", lambda e: e["offset"])["offset"] -= 1


def decrease_fork_point(events: list[Event]) -> None:
    event = copy_last_event(events, "fork_range", lambda e: any(e["points"]))
    event["points"] = [max(point - 1, 0) for point in event["points"]]
    event["described"] = ",".join(f"{p}:{point}" for p, point in enumerate(event["points"]))


def trim_fork_prefix(events: list[Event]) -> None:
    copy_last_event(events, "start_offset", lambda e: "#" in e["log"])["offset"] += 1


def revert_trim(events: list[Event]) -> None:
    copy_last_event(events, "start_offset", lambda e: e["offset"])["offset"] = 0


def lose_commit(events: list[Event]) -> None:
    copy_last_event(events, "committed_offset", lambda e: e["offset"] >= 0)["offset"] = -1


def skip_deliveries(events: list[Event]) -> None:
    events[:] = [e for e in events if e["kind"] != "delivery" or e["partition"] != 0]


def add_second_owner(events: list[Event]) -> None:
    event = copy_last_event(events, "ownership", lambda e: e["change"] == "assign")
    events.append({**event, "process": "mutation"})


def fence_member(events: list[Event]) -> None:
    copy_last_event(events, "ownership", lambda e: e["group"] == "consumer")["change"] = "lost"


def ignore_commit(events: list[Event]) -> None:
    copy_last_event(events, "member_commit", bool).update(offset=10**9, end=0)


def lose_partition(events: list[Event]) -> None:
    copy_last_event(events, "partition_count", bool)["count"] -= 1


def add_send_error(events: list[Event], error: str) -> None:
    events.append({"kind": "error", "operation": "send", "error": error})


def answer_after_drop(events: list[Event]) -> None:
    log = copy_last_event(events, "end_offset", lambda e: "#" in e["log"])["log"]
    events.append({"kind": "drop", "log": log, "is_final": True, "end": 0})


MUTATIONS: dict[str, Mutation] = {
    "no_duplicate": duplicate_record,
    "integrity": corrupt_record,
    "dense_offsets": omit_record,
    "fork_isolation": leak_fork_record,
    "no_loss": lambda events: add_acknowledgement(events, 10**9, 0),
    "total_order": lambda events: add_acknowledgement(events, 0, 0),
    "acknowledged_offset": lambda events: add_acknowledgement(events, None, 0),
    "no_stale_end": decrease_end_offset,
    "fork_point": decrease_fork_point,
    "stays_readable": trim_fork_prefix,
    "start_offset": revert_trim,
    "committed_offset": lose_commit,
    "group_delivery": skip_deliveries,
    "single_owner": add_second_owner,
    "no_fencing": fence_member,
    "group_resumption": ignore_commit,
    "partition_count": lose_partition,
    "access_with_grant": lambda events: add_send_error(events, "TOPIC_AUTHORIZATION_FAILED"),
    "no_fatal_error": lambda events: add_send_error(events, "KafkaError{code=_FATAL}"),
    "drop": answer_after_drop,
    "minority_refuses": lambda events: events.append({"kind": "no_quorum", "start": 0, "end": 1e9}),
}


def check_mutations(events: list[Event]) -> dict[str, bool]:
    """Returns for each promise whether its mutation adds a violation of that promise."""
    baseline = check_history(events)
    results = {}
    for promise, mutate_history in MUTATIONS.items():
        mutated = list(events)
        mutate_history(mutated)
        violation_count = len(check_history(mutated).get(promise, []))
        results[promise] = violation_count > len(baseline.get(promise, []))
    return results
