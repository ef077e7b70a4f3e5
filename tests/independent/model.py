"""What a history says about each log, in the form that the checks need."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from independent.history import Event, parse_record_id

# (log ID, partition)
PartitionKey = tuple[str, int]


class Timeline:
    """The maximum of the values that were observed before a given time."""

    def __init__(self, observations: Iterable[tuple[float, int]] = ()) -> None:
        ordered = sorted(observations)
        self.times = [time for time, _ in ordered]
        self.maxima = list(itertools.accumulate((value for _, value in ordered), max))

    def get_maximum_before(self, time: float, default: int = 0) -> int:
        index = bisect.bisect_left(self.times, time)
        return self.maxima[index - 1] if index else default


def build_timelines(
    observations: Iterable[tuple[PartitionKey, float, int]],
) -> defaultdict[PartitionKey, Timeline]:
    groups = defaultdict(list)
    for key, time, value in observations:
        groups[key].append((time, value))
    return defaultdict(Timeline, {key: Timeline(items) for key, items in groups.items()})


def get_key(event: Event) -> PartitionKey:
    return event["log"], event["partition"]


@dataclass
class Log:
    creation: Event
    # The fork point and start offset of each partition. Empty for a topic.
    points: list[int] = field(default_factory=list)
    starts: list[int] = field(default_factory=list)
    drop_request_time: float = math.inf


class Model:
    def __init__(self, events: list[Event]) -> None:
        self.events: defaultdict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.logs = {event["log"]: Log(event) for event in self.events["create"]}
        for event in self.events["fork_range"]:
            log = self.logs[event["log"]]
            log.points, log.starts = event["points"], event["starts"]
        for event in self.events["drop_request"]:
            self.logs[event["log"]].drop_request_time = event["end"]
        self.send_times = {event["id"]: event["end"] for event in self.events["send"]}
        self.acknowledgements = [
            {**event, **parse_record_id(event["id"])._asdict()}
            for event in self.events["acknowledgement"]
        ]
        self.reads = self.events["scan"] + self.events["delivery"]
        # Record IDs by offset, under the log that owns the offset.
        self.contents: defaultdict[PartitionKey, dict[int, str]] = defaultdict(dict)
        self.known_ends = build_timelines(self.list_end_observations())
        self.known_starts = build_timelines(
            (get_key(e), e["end"], e["offset"])
            for e in self.events["trim"] + self.events["start_offset"]
        )
        self.requested_starts = build_timelines(
            (get_key(e), e["end"], e["offset"]) for e in self.events["trim_request"]
        )

    def list_end_observations(self) -> Iterable[tuple[PartitionKey, float, int]]:
        for event in self.acknowledgements:
            yield get_key(event), event["end"], (event["offset"] or 0) + 1
        for event in self.reads:
            if event["records"]:
                yield get_key(event), event["end"], event["records"][-1][0] + 1
        for event in self.events["end_offset"]:
            yield get_key(event), event["end"], event["offset"]

    def find_owner(self, log: str, partition: int, offset: int) -> str:
        """Returns the log whose own append must be at `offset` of `log`."""
        while (points := self.logs[log].points) and offset < points[partition]:
            log = self.logs[log].creation["parent"]
        return log

    def get_record(self, log: str, partition: int, offset: int) -> str | None:
        return self.contents[self.find_owner(log, partition, offset), partition].get(offset)

    def get_retention_s(self, log: str) -> float:
        retention_ms = int(self.logs[log].creation["configs"].get("retention.ms", -1))
        return math.inf if retention_ms < 0 else retention_ms / 1000

    def may_be_deleted(self, log: str, partition: int, offset: int, time: float) -> bool:
        """Returns whether `offset` is allowed to be below the start offset of `log` at `time`."""
        if starts := self.logs[log].starts:
            return offset < starts[partition]
        if offset < self.requested_starts[log, partition].get_maximum_before(time):
            return True
        send_time = self.send_times.get(self.get_record(log, partition, offset), -math.inf)
        return send_time + self.get_retention_s(log) < time
