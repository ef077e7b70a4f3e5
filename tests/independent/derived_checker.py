"""Checks the history of `derived_workload.py`. README.md lists the promises."""

import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import cache
from typing import Any, NamedTuple

from independent.derived_readers import Row, compute_amount, convert_record
from independent.derived_workload import MIN_COMPACTION_LAG_MS
from independent.derived_writers import SERVICES
from independent.history import Event, Violations, collect_violations

# A branch point's time is taken while it is recorded, which a fault can delay.
BRANCH_POINT_DURATION_S = 15
# Append times are those of the cluster's clock.
CLOCK_ERROR_S = 1
# The controller learns within this time that a disk has space again.
STOP_DELAY_S = 5
FIELD_INDEXES = {"key": 1, "headers": 2, "value": 3, "timestamp_ms": 4}


class Written(NamedTuple):
    row: Row
    write: Event


def describe_read(event: Event, log: dict[str, Any] | None = None) -> str:
    omitted = ("rows", "logs", "edits", "records", "expected", "steps")
    return str({key: value for key, value in (event | (log or {})).items() if key not in omitted})


def describe_difference(actual: list[Row], expected: list[Row]) -> str:
    missing, surplus = (
        [r for r in a if r not in b] for a, b in [(expected, actual), (actual, expected)]
    )
    return f"{len(missing)} missing: {missing[:2]}; {len(surplus)} surplus: {surplus[:2]}"


def apply_edits(rows: list[Row], edits: list[dict[str, Any]]) -> list[Row]:
    """`edits` are those of one partition."""
    # By (parent's offset, whether it is no insertion, index of the edit).
    entries: dict[tuple[int, bool, int], Row] = {(row[0], True, 0): row for row in rows}
    for index, edit in enumerate(edits):
        position = (edit["offset"], True, 0)
        if edit["operation"] == "omit":
            entries.pop(position, None)
            continue
        defaults = {"offset": 0, "key": None, "value": None, "headers": [], "timestamp_ms": 0}
        row = convert_record(defaults | edit["record"])
        if edit["operation"] == "insert":
            entries[edit["offset"], False, index] = row
        else:
            given = {FIELD_INDEXES[name] for name in edit["record"]}
            original = entries.get(position, row)
            entries[position] = [row[i] if i in given else original[i] for i in range(len(row))]
    result, shift = [], 0
    for (offset, is_inherited, _), row in sorted(entries.items()):
        result.append([offset + shift, *row[1:]])
        shift += not is_inherited
    return result


def select_edits(edits: list[dict[str, Any]], partition: int) -> list[dict[str, Any]]:
    return [edit for edit in edits if edit["partition"] == partition]


class Model:
    def __init__(self, events: list[Event]) -> None:
        self.events = defaultdict(list)
        self.disk_faults = [event for event in events if event["kind"] == "full_disk"]
        # The model of a sequence has no stopped forks, so it holds until the disk becomes full.
        stop_times = {
            event["sequence_start"]: faults[0]["start"]
            for event in events
            if event["kind"] == "stop"
            and (faults := self.list_disk_faults(event["sequence_start"], event["end"]))
        }
        for event in events:
            stop_time = stop_times.get(event.get("sequence_start"))
            if stop_time is None or event["end"] < stop_time:
                self.events[event["kind"]].append(event)
        # By ID, the rows of each read of a severed fork.
        self.reads = {e["id"]: e["logs"][0]["rows"] for e in self.events["view"] if "id" in e}
        self.reads |= {event["id"]: event["rows"] for event in self.events["copy"]}
        logs = [log for event in self.events["view"] for log in event["logs"]]
        read_offsets = {
            row[2]: row[0]
            for log in logs
            if not log["edits"] and log["topic"] not in SERVICES
            for rows in log["rows"]
            for row in rows
        }
        # By topic and partition, the records that may be committed, in the order of their offsets.
        self.logs: dict[tuple[str, int], list[Written]] = defaultdict(list)
        self.key_records: dict[tuple[str, int], dict[str, list[Written]]] = defaultdict(dict)
        self.records: dict[tuple[str, int], dict[int, Written]] = defaultdict(dict)
        for write in self.events["write"]:
            is_read = any(row[2] in read_offsets for _, _, row in write["records"])
            write["is_committed"] = write["outcome"] == "committed" or is_read
            for topic, partition, row in write["records"] if write["outcome"] != "aborted" else []:
                offset = read_offsets.get(row[2]) if row[0] is None else row[0]
                if offset is not None:
                    self.logs[topic, partition].append(Written([offset, *row[1:]], write))
        for key, records in self.logs.items():
            records.sort(key=get_offset)
            self.records[key] = {record.row[0]: record for record in records}
            for record in records:
                self.key_records[key].setdefault(record.row[1], []).append(record)

    def list_disk_faults(self, start: float, end: float) -> list[Event]:
        """Those that can have stopped a continuous fork, or refused a new fork, in that time."""
        return [e for e in self.disk_faults if e["start"] < end and start < e["end"] + STOP_DELAY_S]

    def find_record(self, topic: str, partition: int, offset: int) -> Written | None:
        return self.records[topic, partition].get(offset)

    @cache  # noqa: B019
    def list_inputs(self, partition: int) -> tuple[list[int], list[str]]:
        """Returns the offsets and the IDs of the committed records of `plain`."""
        rows = [r.row for r in self.logs["plain", partition] if r.write["is_committed"]]
        return [row[0] for row in rows], [row[2] for row in rows]

    def list_unedited_records(self, log: dict[str, Any], partition: int) -> list[Written]:
        """A fork also accepts an edit of a record whose transaction its fork point cuts."""
        edits = select_edits(log["edits"], partition)
        offsets = {row[0] for row in self.undo_edits(log, partition)}
        offsets -= {edit["offset"] for edit in edits if edit["operation"] != "insert"}
        records = self.records[log["topic"], partition]
        return [records[offset] for offset in offsets if offset in records]

    @cache  # noqa: B019
    def find_stable_time(self, time_s: float) -> float:
        """What was written before the result is below the last stable offsets at `time_s`."""
        writes = (w for w in self.events["write"] if w["is_transactional"] and w["end"] > time_s)
        return min([time_s, *(write["start"] for write in writes)])

    def undo_edits(self, log: dict[str, Any], partition: int) -> list[Row]:
        """Returns the parent's rows from which the edits must have produced those of `log`."""
        if not (edits := select_edits(log["edits"], partition)):
            return list(log["rows"][partition])
        insertions = sorted(edit["offset"] for edit in edits if edit["operation"] == "insert")
        inserted_offsets = [offset + index for index, offset in enumerate(insertions)]
        rows = {}
        for offset, *fields in log["rows"][partition]:
            if offset not in inserted_offsets:
                offset -= bisect_left(inserted_offsets, offset)
                rows[offset] = [offset, *fields]
        for edit in edits:
            record = self.find_record(log["topic"], partition, edit["offset"])
            if record and edit["operation"] != "insert":
                rows[edit["offset"]] = record.row
        return sorted(rows.values())


def get_offset(record: Written) -> int:
    return int(record.row[0])


def select_range(records: list[Written], start: int, end: float) -> list[Written]:
    return records[
        bisect_left(records, start, key=get_offset) : bisect_left(records, end, key=get_offset)
    ]


def build_requirement(
    model: Model,
    view: Event,
    log: dict[str, Any],
    seen: list[Written],
    included_ids: set[int],
    end: int,
) -> Callable[[Written], bool]:
    """Returns whether a partition that ends at `end` must have a record, apart from compaction."""
    point, is_linked = view["point"], log["topic"] == "remote"
    is_stopped = log.get("is_follower_stopped") or log.get("is_stopped")
    start = 0 if log.get("is_follower_stopped") else view["start"]
    if is_stopped and model.list_disk_faults(start, view["end"]):
        # A stop acts as a fork point.
        point, is_linked = "offsets", False
    if point == "final":
        return lambda record: bool(record.write["is_committed"])
    if point == "live" and log.get("interface") == "sql" and not is_linked:
        # The query of each partition sees what a fork at its end would.
        point, included_ids = "end", {id(record.write) for record in seen}
    if is_linked or point in ("link", "live"):
        due_time = 0 if is_linked or point == "link" else model.find_stable_time(view["start"])
        return lambda r: r.write["is_committed"] and (r.row[0] < end or r.write["end"] < due_time)
    due_time = view["start"] - (BRANCH_POINT_DURATION_S if point == "past" else 0)
    if point in ("offsets", "timestamp"):
        # A transaction that ended before a record was sent has its marker below that record.
        due_time = max((record.write["start"] for record in seen), default=0)
        included_ids = {id(record.write) for record in seen}
    return lambda record: (
        record.write["is_committed"]
        and (
            record.write["end"] < due_time
            or (
                id(record.write) in included_ids
                if record.write["is_transactional"]
                else record.row[0] < end
            )
        )
    )


def check_compacted_rows(
    model: Model,
    view: Event,
    topic: str,
    partition: int,
    rows: list[Row],
    is_required: Callable[[Written], bool],
) -> Violations:
    last_offsets, offsets = {row[1]: row[0] for row in rows}, {row[0] for row in rows}
    read_time = view.get("created", view["end"])
    for key, records in model.key_records[topic, partition].items():
        records = records[: bisect_left(records, read_time + 10, key=lambda r: r.write["start"])]
        latest = next(filter(is_required, reversed(records)), None)
        if not latest or last_offsets.get(key, -1) >= latest.row[0]:
            continue
        # A reader of the live topic can also miss a tombstone after the value that it has read.
        may_miss_tombstone = key not in last_offsets or "created" not in view
        tombstones = [r for r in select_range(records, latest.row[0], float("inf")) if not r.row[3]]
        if not (topic == "purged" and may_miss_tombstone and tombstones):
            yield "latest_record", f"{latest.row} is missing"
    if topic == "purged":
        recent_time = read_time - MIN_COMPACTION_LAG_MS / 1000 + CLOCK_ERROR_S
        for record in select_range(
            model.logs[topic, partition], max(offsets, default=0) - 2000, float("inf")
        ):
            if (
                record.write["start"] > recent_time
                and is_required(record)
                and record.row[0] not in offsets
            ):
                yield "compaction_lag", f"{record.row} is missing"


def check_partition(
    model: Model, view: Event, log: dict[str, Any], partition: int, included_ids: set[int]
) -> Violations:
    topic, rows = log["topic"], model.undo_edits(log, partition)
    edits, actual = select_edits(log["edits"], partition), log["rows"][partition]
    if (expected := apply_edits(rows, edits)) != actual:
        yield (
            "edits" if edits else "order",
            f"{describe_difference(actual, expected)} after {edits}",
        )
    for row in rows:
        record = model.find_record(topic, partition, row[0])
        if not record or record.row != row:
            yield (
                "committed_records",
                f"{row} is no committed record; expected {record and record.row}",
            )
        elif record.write["commit_start"] > view.get("created", view["end"]):
            yield "committed_records", f"{row} was committed later"
    end = rows[-1][0] + 1 if rows else 0
    if log.get("ends"):
        end = log["ends"][partition] - sum(edit["operation"] == "insert" for edit in edits)
    seen = model.list_unedited_records(log, partition)
    is_required = build_requirement(model, view, log, seen, included_ids, end)
    if log["is_compacted"]:
        yield from check_compacted_rows(model, view, topic, partition, rows, is_required)
        return
    offsets, last_offset = (
        {row[0] for row in rows},
        float("inf") if view["point"] == "final" else end + 1000,
    )
    for record in select_range(model.logs[topic, partition], log["starts"][partition], last_offset):
        if record.row[0] not in offsets and is_required(record):
            yield "no_loss", f"{record.row} is missing"
            return


def check_output(model: Model, view: Event, log: dict[str, Any], partition: int) -> Violations:
    """An output has each input below its group's offset, and with transactions no other."""
    offset = view["offsets"][log["topic"]][partition]
    input_offsets, input_ids = model.list_inputs(partition)
    output_ids = [row[2] for row in log["rows"][partition]]
    consumed_count = bisect_left(input_offsets, offset)
    if not output_ids and log["starts"][partition]:
        return
    count = input_ids.index(output_ids[-1]) + 1 if output_ids and output_ids[-1] in input_ids else 0
    is_exact = SERVICES[log["topic"]] and view["point"] != "link"
    first_index = count - len(output_ids) if log["starts"][partition] else 0
    if count < consumed_count or (is_exact and count > consumed_count):
        yield (
            "branch_point",
            f"the output has {count} inputs, and the offset {offset} follows {consumed_count}",
        )
    elif output_ids != input_ids[first_index:count]:
        yield "service_output", "the output is no part of the input"


def check_views(model: Model) -> Violations:
    for view in model.events["view"]:
        partitions = [(log, index) for log in view["logs"] for index in range(len(log["rows"]))]
        included_ids = {
            id(r.write) for item in partitions for r in model.list_unedited_records(*item)
        }
        for log, index in partitions:
            if log["topic"] in SERVICES:
                violations = check_output(model, view, log, index)
            else:
                violations = check_partition(model, view, log, index, included_ids)
            for promise, message in violations:
                yield promise, f"partition {index}: {message} in {describe_read(view, log)}"


def check_copies(model: Model) -> Violations:
    for event in model.events["copy"]:
        for partition, rows in enumerate(model.reads[event["basis"]]):
            expected = apply_edits(rows, select_edits(event["edits"], partition))
            if expected != event["rows"][partition]:
                difference = describe_difference(event["rows"][partition], expected)
                promise = "edits" if event["edits"] else "fork_never_changes"
                yield promise, f"partition {partition}: {difference} in {describe_read(event)}"


def count_differences(fork_rows: list[Row], parent_rows: list[Row]) -> list[int]:
    """Returns the numbers of equal, changed, added and removed records."""
    fork, parent = (Counter(tuple(row[1:4]) for row in rows) for rows in (fork_rows, parent_rows))
    added, removed = (
        Counter(row[0] for row in rest.elements()) for rest in (fork - parent, parent - fork)
    )
    return [
        item.total() for item in (fork & parent, added & removed, added - removed, removed - added)
    ]


def check_queries(model: Model) -> Violations:
    for event in model.events["diff"]:
        sides = (
            zip(model.reads[event[i]], event["first_offsets"], strict=True)
            for i in ("basis", "parent")
        )
        fork, parent = (
            [row for rows, first in side for row in rows if row[0] >= first] for side in sides
        )
        if event["counts"] != (counts := count_differences(fork, parent)):
            yield "content_diff", f"expected {counts} in {event}"
    for event in model.events["search"]:
        rows = model.reads[event["basis"]][event["partition"]]
        if event["matches"] != (expected := [row for row in rows if row[1] == event["key"]]):
            yield "search", f"{describe_difference(event['matches'], expected)} in {event}"
    for event in model.events["aggregate"]:
        groups: dict[str, list[Any]] = {}
        for offset, key, _, value_id, timestamp_ms in model.reads[event["basis"]][
            event["partition"]
        ]:
            if timestamp_ms >= event["timestamp_ms"]:
                _, count, _, total = groups.get(key, [key, 0, 0, 0])
                groups[key] = [
                    key,
                    count + 1,
                    offset,
                    total + (compute_amount(value_id) if value_id else 0),
                ]
        if event["groups"] != (expected := sorted(groups.values())):
            yield "query", f"{describe_difference(event['groups'], expected)} in {event['name']}"
    for event in model.events["lookup"]:
        # The result can also be the offset of an aborted record, or lie below the read rows.
        rows = [
            r for r in model.reads[event["basis"]][event["partition"]] if r[0] <= event["offset"]
        ]
        is_late = any(row[4] >= event["timestamp_ms"] and row[0] < event["offset"] for row in rows)
        is_early = rows and rows[-1][0] == event["offset"] and rows[-1][4] < event["timestamp_ms"]
        if event["offset"] < 0 or is_late or is_early:
            yield "lookup_by_time", str(event)


def check_model_reads(model: Model) -> Violations:
    for event in model.events["promotion"]:
        if event["check"] == "keys" and event["conflicts"] and event["status"] == 200:
            yield "promotion_conflict", str(event)
        if event["status"] != 200 and (event["check"], event["status"]) != ("keys", 409):
            yield "progress", str(event)
    for event in model.events["key_check"]:
        if not set(event["required_keys"]) <= set(event["keys"]) <= set(event["allowed_keys"]):
            yield "promotion_conflict", str(event)
    for event in model.events["model_read"]:
        [rows], expected = event["rows"], event["expected"]
        if event["is_compacted"]:
            latest_rows = {row[1]: row for row in expected}
            expected = [row for row in expected if row in rows or row is latest_rows[row[1]]]
        if (rows, event["offsets"]) != (expected, event["expected_offsets"]):
            yield (
                "sequential_model",
                f"{describe_difference(rows, expected)} in {describe_read(event)}",
            )


def check_retries(model: Model) -> Violations:
    for event in model.events["first_attempt"] + model.events["retry"]:
        if event["error_code"] or event["expected"] not in (None, event["offset"]):
            yield "no_duplicate", str(event)


def has_recorded_offset(model: Model, group: str, point_time: float) -> bool:
    """Whether a branch has shown an offset of `group` in a branch point before `point_time`.

    An acknowledged commit would not prove that, since faults can delay the next point.
    """
    return any(
        view["point"] == "past"
        and view["start"] < point_time - CLOCK_ERROR_S
        and any(view.get("offsets", {}).get(group, ()))
        for view in model.events["view"]
    )


def is_refusal_justified(model: Model, event: Event) -> bool:
    """Whether the request and the faults meet the condition that the message names."""
    body, message = event["body"], event["message"]
    if "pin budget" in message:
        return bool(model.list_disk_faults(event["start"], event["end"]))
    if "the end of a linked topic" in message:
        has_point = any(key in body for key in ("mode", "offsets", "timestamp"))
        return body.get("parent") == "remote" and not has_point
    if "no branch point" in message:
        return "topics" in body and "timestamp" in body
    if "an open transaction hides" in message:
        writes = (write for write in model.events["write"] if write["is_transactional"])
        is_open = any(w["start"] < event["end"] and event["start"] < w["end"] for w in writes)
        return bool(body.get("edits")) and is_open
    if match := re.search(r"no group that matches (\S+)", message):
        is_past_rerun = bool(body.get("rerun_topics")) and "point_time" in event
        return is_past_rerun and not has_recorded_offset(model, match[1], event["point_time"])
    if "after the edited offset" in message:
        return bool(body.get("edits") and body.get("copy_groups"))
    # Only a request that names an earlier position can lie below the horizon.
    has_position = any(body.get(key) for key in ("offsets", "timestamp", "edits", "copy_groups"))
    return "compact" in message and event["is_compacted"] and has_position


def check_progress(model: Model) -> Violations:
    for event in model.events["failure"]:
        yield "progress", str(event)
    final_offsets = [
        event["offsets"] for event in model.events["view"] if event["point"] == "final"
    ]
    if len(final_offsets) != 2:
        yield "progress", "the history lacks a final view"
    elif final_offsets[0] != final_offsets[1]:
        yield "cutover", f"the clusters have the group offsets {final_offsets}"
    for event in model.events["refusal"]:
        if not is_refusal_justified(model, event):
            yield "valid_creation", str(event)


def check_derived_history(events: list[Event]) -> dict[str, list[str]]:
    return collect_violations(
        [
            check_progress,
            check_views,
            check_copies,
            check_queries,
            check_model_reads,
            check_retries,
        ],
        Model(events),
    )


def count_derived_operations(events: list[Event]) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for event in events:
        kind, detail = event["kind"], event.get("point") or event.get("outcome") or ""
        if event.get("is_transactional"):
            kind = "transaction"
        counts[f"{kind} {detail}".strip()] += 1
        counts["acknowledged records"] += sum(r[2][0] is not None for r in event.get("records", []))
        for log in event.get("logs", [event]):
            counts["read records"] += sum(map(len, log.get("rows", [])))
            counts["edits and fork appends"] += len(log.get("edits", []))
    return dict(sorted(counts.items()))
