"""Checks of what the members of each consumer group own and receive."""

import math
from collections import defaultdict
from collections.abc import Iterator

from independent.groups import PROTOCOLS
from independent.history import Event, Violations, describe_event
from independent.model import Model, build_timelines, get_key


def list_group_events(model: Model, group: str, *kinds: str) -> list[Event]:
    events = [event for kind in kinds for event in model.events[kind] if event["group"] == group]
    return sorted(events, key=lambda event: event["end"])


def check_group_delivery(model: Model) -> Violations:
    if not model.events["complete"]:
        return
    topic = model.events["create"][0]["log"]
    for group in PROTOCOLS:
        delivered = defaultdict(set)
        for event in list_group_events(model, group, "delivery"):
            delivered[get_key(event)].update(offset for offset, _ in event["records"])
        for key in [key for key in model.contents if key[0] == topic]:
            if missing := model.contents[key].keys() - delivered[key]:
                detail = f"{len(missing)} offsets from {min(missing)} are missing"
                yield "group_delivery", f"group {group}, {key}: {detail}"


def list_ownerships(model: Model, group: str) -> Iterator[tuple[Event, float]]:
    """Returns each assignment and its end. A member that lost its session learns of that late."""
    assignments: defaultdict[str, dict[int, Event]] = defaultdict(dict)
    for event in list_group_events(model, group, "ownership", "leave"):
        owned = assignments[event["process"]]
        if event["kind"] == "leave":
            yield from ((owned.pop(partition), event["end"]) for partition in list(owned))
        elif event["change"] == "assign":
            owned[event["partition"]] = event
        elif (assignment := owned.pop(event["partition"], None)) and event["change"] == "revoke":
            yield assignment, event["end"]
    yield from ((event, math.inf) for owned in assignments.values() for event in owned.values())


def check_ownership(model: Model) -> Violations:
    for group in PROTOCOLS:
        release_times: defaultdict[int, float] = defaultdict(float)
        for event, end in sorted(list_ownerships(model, group), key=lambda item: item[0]["end"]):
            if event["end"] < (release_time := release_times[event["partition"]]):
                yield "single_owner", f"owned until {release_time}: {describe_event(event)}"
            release_times[event["partition"]] = max(release_time, end)
    # A classic member gives up its session by itself if it has no coordinator for 6 s.
    for event in list_group_events(model, "consumer", "ownership"):
        if event["change"] == "lost":
            yield "no_fencing", describe_event(event)


def check_resumption(model: Model) -> Violations:
    for group in PROTOCOLS:
        commits = list_group_events(model, group, "member_commit")
        timelines = build_timelines((get_key(e), e["end"], e["offset"]) for e in commits)
        minimum_offsets = {}
        for event in list_group_events(model, group, "ownership", "delivery"):
            key = event["process"], event["partition"]
            if event.get("change") == "assign":
                minimum_offsets[key] = timelines[get_key(event)].get_maximum_before(event["end"])
            elif "records" in event and event["records"][0][0] < minimum_offsets.get(key, 0):
                detail = f"offset {event['records'][0][0]} is below {minimum_offsets[key]}"
                yield "group_resumption", f"{detail}: {describe_event(event)}"
