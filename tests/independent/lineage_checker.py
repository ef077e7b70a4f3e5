"""Checks the history of `lineage_workload` against each log's final content."""

import itertools
import math
from collections import Counter, defaultdict
from functools import cache
from typing import Any

from independent.history import (
    Event,
    Violations,
    collect_violations,
    describe_event,
    parse_record_id,
)
from independent.model import PartitionKey, Timeline, get_key


def get_ranges(promotion: Event, partition: int) -> list[range]:
    """Returns the parent's offsets that the report gives for the fork's records."""
    return [
        range(item["start_offset"], item["end_offset"])
        for entry in promotion["report"]["partitions"]
        if entry["partition"] == partition
        for item in entry["promoted_ranges"]
    ]


class LineageModel:
    def __init__(self, events: list[Event]) -> None:
        self.events: defaultdict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.creations = {event["log"]: event for event in self.events["create"]}
        self.sends = {event["id"]: event for event in self.events["send"]}
        self.promotions: defaultdict[str, list[Event]] = defaultdict(list)
        for event in self.events["promotion"]:
            self.promotions[event["log"]].append(event)
        self.contents: dict[PartitionKey, list[str]] = {
            get_key(event): [record_id for _, record_id in event["records"]]
            for event in self.events["scan"]
            if event["end_offset"] is not None
        }
        self.end_offsets = self.events["page"] + self.events["end_offset"]
        self.list_ancestors = cache(self.compute_ancestors)
        # When an acknowledgement or a promotion's report first said that a log has a record.
        self.confirmation_times: dict[tuple[str, str], float] = {}
        for event in self.events["acknowledgement"]:
            key = parse_record_id(event["id"]).log, event["id"]
            self.confirmation_times.setdefault(key, event["end"])
        for log, parent, partition in self.list_fork_partitions():
            for event in self.promotions[log]:
                for offsets in get_ranges(event, partition):
                    for record_id in self.contents[parent, partition][offsets.start : offsets.stop]:
                        self.confirmation_times.setdefault((parent, record_id), event["end"])

    def compute_ancestors(self, log: str) -> list[str]:
        """Returns `log` and its ancestors."""
        parent = self.creations[log]["parent"] if log in self.creations else None
        return [log, *self.list_ancestors(parent)] if parent else [log]

    def list_fork_partitions(self) -> list[tuple[str, str, int]]:
        """Returns (fork, parent, partition)."""
        parents = {log: event["parent"] for log, event in self.creations.items()}
        return [(log, parents[log], index) for log, index in self.contents if parents[log]]

    def is_own(self, log: str, record_id: str) -> bool:
        """Returns whether the record was appended to `log` or to one of its descendants."""
        return log in self.list_ancestors(record_id.partition("|")[0])

    def list_own_records(self, owner: str, key: PartitionKey) -> list[str]:
        return [record_id for record_id in self.contents[key] if self.is_own(owner, record_id)]

    def get_confirmation_time(self, log: str, record_id: str) -> float:
        """Returns the time for the log through which the record entered `log`."""
        owner = next((a for a in self.list_ancestors(log) if self.is_own(a, record_id)), log)
        return self.confirmation_times.get((owner, record_id), math.inf)


def check_contents(model: LineageModel) -> Violations:
    for (log, partition), contents in model.contents.items():
        topic = model.list_ancestors(log)[-1]
        for record_id, count in Counter(contents).items():
            if count > 1:
                yield "exactly_once", f"{log} has {record_id} {count} times"
            is_known = record_id in model.sends and model.is_own(topic, record_id)
            if not is_known or parse_record_id(record_id).partition != partition:
                yield "integrity", f"{record_id} was not sent to partition {partition} of {log}"
    observations = [(get_key(e), e["records"], e) for e in model.events["page"]]
    for event in model.events["acknowledgement"]:
        record = parse_record_id(event["id"])
        observations.append(
            ((record.log, record.partition), [(event["offset"], event["id"])], event)
        )
    for key, records, event in observations:
        if any(second[0] != first[0] + 1 for first, second in itertools.pairwise(records)):
            yield "dense_offsets", describe_event(event)
        for offset, record_id in records:
            if offset is None or offset < 0:
                yield "acknowledged_offset", describe_event(event)
            elif (actual := model.contents[key][offset : offset + 1]) != [record_id]:
                yield "no_loss", f"{key} has {actual} at {offset}: {describe_event(event)}"


def is_valid_stop(model: LineageModel, log: str, inherited: list[str], expected: list[str]) -> bool:
    """A topic's stopped fork lacks only a suffix that was not confirmed before a disk was full."""
    creation, count = model.creations[log], len(inherited)
    parent = creation["parent"]
    is_reported = any((e["log"], e["topic"]) == (log, parent) for e in model.events["stop"])
    if not is_reported or inherited != expected[:count]:
        return False
    stop_time = min(model.get_confirmation_time(parent, item) for item in expected[count:])
    faults = model.events["full_disk"]
    return any(creation["start"] < fault["end"] and fault["start"] < stop_time for fault in faults)


def check_inheritance(model: LineageModel) -> Violations:
    for log, parent, partition in model.list_fork_partitions():
        contents, creation = model.contents[log, partition], model.creations[log]
        inherited = [item for item in contents if not model.is_own(log, item)]
        expected = [
            item for item in model.contents[parent, partition] if not model.is_own(log, item)
        ]
        if creation["configs"]["fork.mode"] == "continuous":
            if inherited != expected and not is_valid_stop(model, log, inherited, expected):
                yield "continuous_order", f"partition {partition} of {log} differs from {parent}"
            continue
        count = len(inherited)
        is_prefix = inherited == expected[:count] == contents[:count]
        is_early = any(
            model.get_confirmation_time(parent, item) < creation["start"]
            for item in expected[count:]
        )
        is_late = any(
            model.sends[i]["end"] > creation["end"] for i in inherited if i in model.sends
        )
        if not is_prefix or is_early or is_late:
            yield "fork_point", f"partition {partition} of {log} inherits {count} records"


def check_search(model: LineageModel, event: Event, known_end: int) -> Violations:
    """The result is a prefix of the final matches, and has all of those below `known_end`."""
    matches = [
        (offset, record_id)
        for offset, record_id in enumerate(model.contents[get_key(event)])
        if model.sends.get(record_id, {}).get("key") == event["key"]
    ]
    records = [tuple(record) for record in event["records"]]
    count = max(len(records), sum(offset < known_end for offset, _ in matches))
    if records != matches[:count]:
        yield "search", f"expected {matches[:count]}, got {records}: {describe_event(event)}"


def check_real_time(model: LineageModel) -> Violations:
    timelines = {}
    for key, contents in model.contents.items():
        timelines[key] = Timeline(
            (model.get_confirmation_time(key[0], record_id), offset + 1)
            for offset, record_id in enumerate(contents)
        )
        for offset, record_id in enumerate(contents):
            send_time = model.sends.get(record_id, {"end": -math.inf})["end"]
            if offset < (known_end := timelines[key].get_maximum_before(send_time)):
                yield "real_time_order", f"{key} has {record_id} at {offset}, below {known_end}"
    for event in model.end_offsets:
        known_end = timelines[get_key(event)].get_maximum_before(event["start"])
        if event["offset"] < known_end:
            yield "no_stale_end", f"expected at least {known_end}: {describe_event(event)}"
        if event["offset"] > len(model.contents[get_key(event)]):
            yield "no_loss", f"the final end is lower: {describe_event(event)}"
    for event in model.events["search"]:
        known_end = timelines[get_key(event)].get_maximum_before(event["start"])
        yield from check_search(model, event, known_end)
    for fault in model.events["no_quorum"]:
        for event in model.events["acknowledgement"]:
            if fault["start"] < model.sends[event["id"]]["end"] and event["end"] < fault["end"]:
                yield "minority_refuses", describe_event(event)


def check_promotions(model: LineageModel) -> Violations:
    for log, parent, partition in model.list_fork_partitions():
        own = model.list_own_records(log, (log, partition))
        promoted = model.list_own_records(log, (parent, partition))
        if promoted != own[: len(promoted)]:
            yield "promotion_order", f"partition {partition} of {parent} has no prefix of {log}"
        final_ranges = get_ranges(model.promotions[log][-1], partition)
        contents = model.contents[parent, partition]
        if [item for r in final_ranges for item in contents[r.start : r.stop]] != promoted:
            yield "promotion_report", f"{final_ranges} are not partition {partition} of {log}"
        timeline = Timeline(
            (model.get_confirmation_time(log, item), count) for count, item in enumerate(own, 1)
        )
        for event in model.promotions[log]:
            ranges = get_ranges(event, partition)
            is_promoted = event["report"]["status"] == "promoted"
            minimum = timeline.get_maximum_before(event["start"]) if is_promoted else 0
            if ranges != final_ranges[: len(ranges)] or sum(map(len, ranges)) < minimum:
                yield "promotion_report", f"partition {partition}: {describe_event(event)}"
        interior_offsets = {offset for offsets in final_ranges for offset in offsets[1:]}
        for event in model.end_offsets:
            if get_key(event) == (parent, partition) and event["offset"] in interior_offsets:
                yield "promotion_atomicity", f"a part of {log} is visible: {describe_event(event)}"


def check_conflicts(model: LineageModel) -> Violations:
    keys = {record_id: event["key"] for record_id, event in model.sends.items() if event.get("key")}
    for log, parent, partition in model.list_fork_partitions():
        if model.promotions[log][-1]["check"] != "keys":
            continue
        contents = model.contents[parent, partition]
        fork_offsets = {item: offset for offset, item in enumerate(model.contents[log, partition])}
        for offsets in get_ranges(model.promotions[log][-1], partition):
            promoted = contents[offsets.start : offsets.stop]
            last_offsets = {keys[i]: fork_offsets.get(i, -1) for i in promoted if i in keys}
            for item in contents[: offsets.start]:
                if keys.get(item) not in last_offsets or model.is_own(log, item):
                    continue
                if fork_offsets.get(item, math.inf) > last_offsets[keys[item]]:
                    yield "promotion_conflict", f"{log} entered {parent} at {offsets} after {item}"


def check_http_appends(model: LineageModel) -> Violations:
    for event in model.events["wrong_status"]:
        yield "http_status", describe_event(event)
    for event in model.events["repetition"]:
        if len(set(event["offsets"])) > 1:
            yield "idempotency_key", describe_event(event)
    for event in model.events["conditional"]:
        record, record_ids, offset = parse_record_id(event["ids"][0]), event["ids"], event["offset"]
        contents = model.contents[record.log, record.partition]
        is_at_offset = contents[offset : offset + len(record_ids)] == record_ids
        if not set(record_ids).isdisjoint(contents) and (
            not is_at_offset or event["status"] == 409
        ):
            yield "expected_offset", describe_event(event)


def check_refusals(model: LineageModel) -> Violations:
    for event in model.events["error"]:
        if event.get("is_refused") and "pin budget" not in event["error"]:
            yield "valid_creation", describe_event(event)


CHECKS = [
    check_contents,
    check_inheritance,
    check_real_time,
    check_promotions,
    check_conflicts,
    check_http_appends,
    check_refusals,
]


def check_lineage_history(events: list[Event]) -> dict[str, list[str]]:
    """Returns the violations by promise. `events` includes `no_quorum` and `full_disk` events."""
    kinds = {event["kind"] for event in events}
    if "failure" in kinds or not kinds >= {"complete", "acknowledgement"}:
        messages = [event["message"] for event in events if event["kind"] == "failure"]
        return {"progress": messages or ["the workload did not finish, or appended nothing"]}
    return collect_violations(CHECKS, LineageModel(events))


def count_lineage_operations(events: list[Event]) -> dict[str, Any]:
    promotions = [event for event in events if event["kind"] == "promotion"]
    reports = [event["report"] for event in promotions if event["is_final"]]
    return {
        "events": Counter(event["kind"] for event in events),
        "promotions": Counter(event["report"]["status"] for event in promotions),
        "promoted_records": sum(report["promoted_record_count"] for report in reports),
        "conditionals": Counter(str(e["status"]) for e in events if e["kind"] == "conditional"),
        "errors": Counter(event["operation"] for event in events if event["kind"] == "error"),
    }
