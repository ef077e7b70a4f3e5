"""Checks a history against each promise. README.md lists the promises by these names."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from independent.group_checker import check_group_delivery, check_ownership, check_resumption
from independent.history import (
    CORRUPT_PREFIX,
    Event,
    Violations,
    collect_violations,
    describe_event,
    parse_record_id,
)
from independent.model import Model, Timeline, get_key

RETENTION_DELAY_S = 15


def check_records(model: Model) -> Violations:
    """Fills `model.contents`, which later checks use."""
    observations = [(e, [(e["offset"], e["id"])]) for e in model.acknowledgements]
    observations += [(event, event["records"]) for event in model.reads]
    offsets: dict[str, int] = {}
    for event, records in observations:
        log, partition = get_key(event)
        for offset, record_id in records:
            if offset is None or offset < 0:
                yield "acknowledged_offset", describe_event(event)
                continue
            owner = model.find_owner(log, partition, offset)
            contents = model.contents[owner, partition]
            if contents.get(offset) == record_id:
                continue
            if record_id.startswith(CORRUPT_PREFIX) or record_id not in model.send_times:
                promise, detail = "integrity", "was never sent"
            elif not record_id.startswith(f"{owner}|{partition}|"):
                promise, detail = "fork_isolation", f"does not belong to {owner}"
            elif offsets.setdefault(record_id, offset) != offset:
                promise, detail = "no_duplicate", f"is also at offset {offsets[record_id]}"
            elif contents.setdefault(offset, record_id) != record_id:
                promise, detail = "total_order", f"conflicts with {contents[offset]}"
            else:
                continue
            yield promise, f"{record_id} at offset {offset} {detail}: {describe_event(event)}"


def check_append_order(model: Model) -> Violations:
    for key, contents in model.contents.items():
        sequences: dict[str, int] = {}
        for offset, record_id in sorted(contents.items()):
            known_end = model.known_ends[key].get_maximum_before(model.send_times[record_id])
            if offset < known_end:
                yield "real_time_order", f"{record_id} is at {offset}, sent after end {known_end}"
            record = parse_record_id(record_id)
            if record.sequence < sequences.get(record.producer, 0):
                yield "producer_order", f"{record_id} is at {offset}, after a later record"
            sequences[record.producer] = record.sequence


def check_reads(model: Model) -> Violations:
    for event in model.events["scan"]:
        offsets = [offset for offset, _ in event["records"]]
        next_offset = event["offset"] + len(offsets)
        has_gap = offsets != list(range(event["offset"], next_offset))
        if has_gap or next_offset < (event["end_offset"] or 0):
            yield "dense_offsets", describe_event(event)
        key = get_key(event)
        if offsets and offsets[0] < model.known_starts[key].get_maximum_before(event["start"]):
            yield "start_offset", f"read a deleted record: {describe_event(event)}"
        if event["is_out_of_range"] and not model.may_be_deleted(*key, next_offset, event["end"]):
            yield "stays_readable", f"offset {next_offset} is out of range: {describe_event(event)}"
    answers = [(e, e["end_offset"]) for e in model.events["scan"] if e["end_offset"] is not None]
    for event, end_offset in answers + [(e, e["offset"]) for e in model.events["end_offset"]]:
        known_end = model.known_ends[get_key(event)].get_maximum_before(event["start"])
        if end_offset < known_end:
            yield "no_stale_end", f"expected at least {known_end}: {describe_event(event)}"


def check_start_offsets(model: Model) -> Violations:
    for event in model.events["start_offset"]:
        key, offset = get_key(event), event["offset"]
        if offset < model.known_starts[key].get_maximum_before(event["start"]):
            yield "start_offset", f"the start offset decreased: {describe_event(event)}"
        if offset > 0 and not model.may_be_deleted(*key, offset - 1, event["end"]):
            yield "stays_readable", f"the start offset is too high: {describe_event(event)}"
    # Retention may wait during a fault, so only the last answer for each partition is checked.
    for key, event in {get_key(e): e for e in model.events["start_offset"]}.items():
        cutoff = event["start"] - model.get_retention_s(key[0]) - RETENTION_DELAY_S
        if event["offset"] < model.known_ends[key].get_maximum_before(cutoff):
            yield "retention", f"expired records remain: {describe_event(event)}"


def parse_offsets(text: str) -> dict[int, int]:
    return {int(p): int(o) for p, o in (item.split(":") for item in text.split(",") if item)}


def check_fork_points(model: Model) -> Violations:
    for event in model.events["fork_range"]:
        creation = model.logs[event["log"]].creation
        inherited = creation["configs"].get("fork.partitions")
        described = parse_offsets(event["described"])
        for partition, point in enumerate(event["points"]):
            if described.get(partition, 0) != point:
                yield "fork_point", f"DescribeConfigs differs: {describe_event(event)}"
            if inherited is None or str(partition) in inherited.split(","):
                problems = list_fork_range_problems(model, event, partition)
            else:
                problems = iter(["it is not inherited"] if point else [])
            for problem in problems:
                yield "fork_point", f"partition {partition}: {problem}: {creation} {event}"


def list_fork_range_problems(model: Model, event: Event, partition: int) -> Iterator[str]:
    creation = model.logs[event["log"]].creation
    parent, configs = creation["parent"], creation["configs"]
    point, start = event["points"][partition], event["starts"][partition]
    if start > 0 and not model.may_be_deleted(parent, partition, start - 1, creation["end"]):
        yield f"the parent still had offset {start - 1}"
    if start < model.known_starts[parent, partition].get_maximum_before(creation["start"]):
        yield f"the parent had deleted offset {start}"
    last_record = model.get_record(parent, partition, point - 1)
    if model.send_times.get(last_record, -math.inf) > creation["end"]:
        yield f"{last_record} was sent after the creation"
    requested = parse_offsets(configs.get("fork.offsets", ""))
    if partition in requested:
        if requested[partition] != point:
            yield f"expected the fork point {requested[partition]}"
        return
    known_end = model.known_ends[parent, partition].get_maximum_before(creation["start"])
    if "fork.timestamp" not in configs:
        if point < known_end:
            yield f"expected a fork point of at least {known_end}"
        return
    for offset in range(start, min(point + 1, max(point, known_end))):
        if record_id := model.get_record(parent, partition, offset):
            is_late = parse_record_id(record_id).timestamp_ms >= int(configs["fork.timestamp"])
            if is_late != (offset == point):
                yield f"{record_id} at offset {offset} contradicts fork.timestamp"
                return


def check_existence(model: Model) -> Violations:
    for event in model.events["error"]:
        if event["operation"] == "create" and "ALREADY_EXISTS" in event["error"]:
            yield "drop", f"an unused name exists: {describe_event(event)}"
        # librdkafka answers ListOffsets for an unknown name from its cache, so that is left out.
        is_answer = event["operation"] in ("metadata", "describe", "create")
        if is_answer and "UNKNOWN_TOPIC_OR_PART" in event["error"]:
            log = model.logs[event.get("parent") or event["log"]]
            if log.creation["end"] < event["start"] and event["end"] < log.drop_request_time:
                yield "stays_readable", f"a live log is unknown: {describe_event(event)}"
    drop_times = {e["log"]: e["end"] for e in model.events["drop"] if e["is_final"]}
    for event in model.events["end_offset"]:
        if event["start"] > drop_times.get(event["log"], math.inf):
            yield "drop", f"a dropped log answers: {describe_event(event)}"


def check_recreations(model: Model) -> Violations:
    """Release 0.3 retires no name."""
    upgrade_time = max((event["end"] for event in model.events["upgrade"]), default=-math.inf)
    for event in model.events["recreation"]:
        if event["end"] < upgrade_time:
            continue
        if event["is_fork"]:
            yield "unique_offsets", f"a fork took a used name: {describe_event(event)}"
        for partition, start in enumerate(event["starts"]):
            end = model.known_ends[event["log"], partition].get_maximum_before(event["end"])
            if start < end:
                yield "unique_offsets", f"expected at least {end}: {describe_event(event)}"


def check_committed_offsets(model: Model) -> Violations:
    """Each register has one writer, whose offsets increase."""
    registers = defaultdict(list)
    for event in model.events["commit"]:
        registers[event["group"], event["log"], event["partition"]].append(event)
    commits = {(key, e["offset"]): e for key, events in registers.items() for e in events}
    timelines = {
        key: Timeline((e["end"], e["offset"]) for e in events if e["is_acknowledged"])
        for key, events in registers.items()
    }
    for event in model.events["committed_offset"]:
        key = (event["group"], *get_key(event))
        minimum = timelines.get(key, Timeline()).get_maximum_before(event["start"], -1)
        commit = commits.get((key, event["offset"]))
        if event["offset"] != -1 and (commit is None or commit["start"] > event["end"]):
            yield "committed_offset", f"was not committed: {describe_event(event)}"
        # A commit without an acknowledgement can take effect after a later one.
        elif event["offset"] < minimum and (commit is None or commit["is_acknowledged"]):
            yield "committed_offset", f"expected at least {minimum}: {describe_event(event)}"


def check_quorum(model: Model) -> Violations:
    operations = [(model.send_times[e["id"]], e) for e in model.acknowledgements]
    operations += [(e["start"], e) for e in model.events["create"]]
    operations += [(e["start"], e) for e in model.events["commit"] if e["is_acknowledged"]]
    for fault in model.events["no_quorum"]:
        for start, event in operations:
            if fault["start"] < start and event["end"] < fault["end"]:
                yield "minority_refuses", describe_event(event)


def check_completion(model: Model) -> Violations:
    for event in model.events["failure"]:
        yield "progress", f"{event['process']}: {event['message']}"
    if not model.events["complete"] or not model.acknowledgements:
        yield "progress", "the workload did not finish, or no append was acknowledged"
        return
    final_ends = {get_key(e): e["end_offset"] for e in model.events["scan"] if e["end_offset"]}
    failed_processes = {event["process"] for event in model.events["failure"]}
    for key, timeline in model.known_ends.items():
        if model.logs[key[0]].creation.get("process") in failed_processes:
            continue
        # The scan before a drop can fail during a fault; the last scan of a live log cannot.
        expected_end = timeline.get_maximum_before(math.inf)
        is_live = model.logs[key[0]].drop_request_time == math.inf
        if is_live and final_ends.get(key, 0) < expected_end:
            yield "no_loss", f"{key} ends at {final_ends.get(key)}; expected {expected_end}"


def check_partition_counts(model: Model) -> Violations:
    """A fork has the count that its topic had at its creation. No change is concurrent."""
    counts = Timeline((event["end"], event["count"]) for event in model.events["add_partition"])
    for event in model.events["partition_count"]:
        creation = model.logs[event["log"]].creation
        time = (creation if creation["parent"] else event)["start"]
        if event["count"] != (expected := counts.get_maximum_before(time, event["count"])):
            yield "partition_count", f"expected {expected}: {describe_event(event)}"


def check_errors(model: Model) -> Violations:
    """Every client has a valid credential and the grants for its requests."""
    for event in model.events["error"]:
        if re.search("authentication|authorization", event["error"], re.IGNORECASE):
            yield "access_with_grant", describe_event(event)
        if event["operation"] in ("send", "poll") and "FATAL" in event["error"]:
            yield "no_fatal_error", describe_event(event)


CHECKS = [
    check_records,
    check_append_order,
    check_reads,
    check_start_offsets,
    check_fork_points,
    check_existence,
    check_recreations,
    check_committed_offsets,
    check_quorum,
    check_completion,
    check_partition_counts,
    check_errors,
    check_group_delivery,
    check_ownership,
    check_resumption,
]


def check_history(events: list[Event]) -> dict[str, list[str]]:
    """Returns the violations by promise."""
    return collect_violations(CHECKS, Model(events))


def count_operations(events: list[Event]) -> dict[str, Any]:
    forks = [event for event in events if event["kind"] == "create" and event["parent"]]
    names = Counter(event["log"].partition("#")[0] for event in events if event["kind"] == "create")
    return {
        "events": Counter(event["kind"] for event in events),
        "records_read": sum(len(event.get("records", ())) for event in events),
        "forks": Counter(
            min(event["configs"].keys() - {"fork.parent"} or {"end"}) for event in forks
        ),
        "forks_of_private_logs": sum("#" in event["parent"] for event in forks),
        "producers": len({e["id"].split("|")[2] for e in events if e["kind"] == "send"}),
        "name_reuses": names.total() - len(names),
        "faults": Counter(event["name"] for event in events if event["kind"] == "fault"),
        "errors": Counter(event["operation"] for event in events if event["kind"] == "error"),
    }
