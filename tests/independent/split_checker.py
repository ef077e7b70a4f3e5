"""Checks the history of `split_workload.py`. README.md lists the promises."""

from collections import Counter

from independent.history import Event, Violations, collect_violations


def count_split_operations(events: list[Event]) -> dict[str, int]:
    shard_counts = [event["count"] for event in events if event["kind"] == "shards"]
    return Counter(event["kind"] for event in events) | Counter(splits=len(set(shard_counts)) - 1)


def check_events(events: list[Event]) -> Violations:
    counts = count_split_operations(events)
    for name in ("splits", "wide_append", "fork_read", "end_offsets"):
        if not counts[name]:
            yield "progress", f"the history has no {name}"
    for event in events:
        if event["kind"] == "failure":
            yield "progress", str(event)
        elif event["kind"] == "fork_read" and event["open_value"] in event["values"]:
            yield "no_open_read", str(event)
        elif event["kind"] == "end_offsets":
            for end_offset, partition_count in event["partition_counts"]:
                if end_offset != counts["wide_append"]:
                    message = f"{partition_count} partitions end at {end_offset}"
                    yield "exactly_once", f"{message} after {counts['wide_append']} appends"


def check_split_history(events: list[Event]) -> dict[str, list[str]]:
    return collect_violations([check_events], events)
