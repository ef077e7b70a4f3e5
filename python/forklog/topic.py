"""The operations that topics and forks share."""

import contextlib
import uuid
from collections.abc import Generator, Iterable, Iterator, Mapping
from concurrent.futures import Future
from typing import Any

from forklog._append_queue import AppendQueue
from forklog._failures import HandleFailures
from forklog._flushing_blocks import is_flush_guaranteed
from forklog._http import HttpApi, RepeatedParameter, build_path
from forklog._replay import renew_during_iteration, replay_ranges
from forklog._resource import Resource
from forklog._settings import Settings
from forklog._values import (
    Headers,
    Partitions,
    Time,
    decode_record,
    encode_bytes,
    encode_new_record,
    encode_partitions,
    encode_time,
    list_headers,
)
from forklog.errors import ForklogError, InvalidArgumentError
from forklog.models import AppendReceipt, Partitioner, Record


def _encode_headers(headers: Headers) -> list[tuple[str, bytes | None]]:
    """confluent-kafka cuts a `str` at its first U+0000, and takes no other type as a name."""
    encoded = []
    for name, value in list_headers(headers):
        if "\0" in name:
            raise InvalidArgumentError(f"the header name {name!r} contains U+0000")
        encoded.append((name, None if value is None else encode_bytes(value)))
    return encoded


def _has_header(record: Record, name: str, value: bytes | str | None) -> bool:
    if value is None:
        return any(header_name == name for header_name, _ in record.headers)
    return (name, encode_bytes(value)) in record.headers


class Topic(Resource):
    """A topic or fork. Every read first waits for the client's appends to it, and includes them.

    Leaving a `with` block waits for the appends too.
    """

    def __init__(
        self, settings: Settings, api: HttpApi, name: str, fork_id: int | None = None
    ) -> None:
        self.name = name
        # With an ID, the handle never reaches a newer log of its name.
        self._id = fork_id
        self._settings = settings
        self._api = api
        self._queue = AppendQueue(settings, api, name, fork_id)
        self._failures = HandleFailures(self._queue.key, self._queue.binding)

    def get_offsets(self) -> dict[int, range]:
        """Returns the readable offsets of each partition."""
        return self._describe_log()[1]

    def replay_records(
        self,
        *,
        partitions: Iterable[int] | None = None,
        offsets: Mapping[int, int] | None = None,
        follow: bool = False,
    ) -> Generator[Record, None, None]:
        """Yields the records that exist at the call, in offset order within each partition.

        It ends with an error if compaction has replaced such records by later ones.

        Args:
            partitions: The default is all.
            offsets: Where partitions start. The others start at their first record.
            follow: Also yields later records, and never ends. Without `partitions`, it includes
                the partitions that are added meanwhile.
        """
        description, ranges = self._describe_log()
        topic_id = description.get("topic_id")
        selected = list(ranges if partitions is None else partitions)
        for index in [*selected, *(offsets or {})]:
            if index not in ranges:
                raise InvalidArgumentError(f"{self.name} has no partition {index!r}")
        for index, offset in (offsets or {}).items():
            start, end = ranges[index].start, ranges[index].stop
            lowest_offset = 0 if start == description.get("first_offset") else start
            if not lowest_offset <= offset <= end:
                raise InvalidArgumentError(
                    f"offset {offset} is outside partition {index} of {self.name}, "
                    f"which starts at {start} and ends at {end}"
                )
            ranges[index] = range(max(offset, start), end)
        ranges = {index: ranges[index] for index in selected}

        def read_page(index: int, **query: Any) -> Any:
            return self._read_page(topic_id, index, **query)

        def check_existence() -> None:
            # Unlike a description, an empty read needs only one partition's leader.
            read_page(selected[0], end_offset=0)

        def read_record(index: int, offset: int) -> Record:
            return decode_record(
                read_page(index, offset=offset, end_offset=offset + 1)["records"][0]
            )

        follows_new_partitions = follow and partitions is None
        records = replay_ranges(
            self._settings,
            self.name,
            ranges,
            follow,
            follows_new_partitions,
            check_existence,
            read_record,
        )
        if not follow and not description["is_fork"]:
            records = self._check_compaction_after(records, topic_id, ranges)
        return renew_during_iteration(records, lambda index: read_page(index, end_offset=0))

    def _check_compaction_after(
        self, records: Generator[Record, None, None], topic_id: int | None, ranges: dict[int, range]
    ) -> Generator[Record, None, None]:
        """A pass beyond the end of a range can have removed a key's only record in that range."""
        yield from records
        path = build_path("topics", self.name)
        for entry in self._api.send_request("GET", path, expected_id=topic_id)["partitions"]:
            offsets = ranges.get(entry["partition"])
            if offsets and entry.get("compaction_horizon", 0) > offsets.stop:
                raise ForklogError(
                    f"partition {entry['partition']} of {self.name} was compacted beyond the end "
                    f"offset {offsets.stop} during the replay, so it could lack keys; "
                    "repeat it, or replay a fork"
                )

    def search_records(
        self,
        *,
        key: bytes | str | None = None,
        headers: Headers = (),
        since: Time | None = None,
        until: Time | None = None,
        partitions: Partitions | None = None,
        partitioner: Partitioner | None = None,
    ) -> Iterator[Record]:
        """Yields the records that meet every condition. The nodes evaluate them.

        Args:
            headers: Each name must be present, with the value unless that is `None`.
            since: The lowest timestamp.
            until: Timestamps must be below it.
            partitioner: The producers' partitioner, to search only the partition of `key`.
        """
        self._flush_before_read()
        conditions = list_headers(headers)
        # A filter's name ends at its first "=", so the nodes cannot evaluate these.
        local_conditions = [(name, value) for name, value in conditions if "=" in name]
        header_filters = [
            name.encode() + (b"" if value is None else b"=" + encode_bytes(value))
            for name, value in conditions
            if "=" not in name
        ]
        items = self._api.list_items(
            build_path("topics", self.name, "/search"),
            "records",
            expected_id=self._id,
            key=key,
            header=RepeatedParameter(header_filters) or None,
            since=encode_time(since),
            until=encode_time(until),
            partitions=encode_partitions(partitions),
            partitioner=partitioner,
        )
        records = (
            record
            for record in map(decode_record, items)
            if all(_has_header(record, name, value) for name, value in local_conditions)
        )

        def renew_lease(index: int) -> None:
            # The request for the next page reports any error that affects the search.
            with contextlib.suppress(ForklogError):
                self._read_page(self._id, index, end_offset=0)

        return renew_during_iteration(records, renew_lease)

    def append_record(
        self,
        value: bytes | str | None,
        *,
        key: bytes | str | None = None,
        headers: Headers = (),
        partition: int | None = None,
        partitioner: Partitioner | None = None,
        timestamp_ms: int | None = None,
    ) -> Future[AppendReceipt]:
        """Queues a record. It is saved once its future has a result, or `flush` has returned.

        In a daemonic process, outside a `with` block of this handle or its client, it waits for
        the record, and raises its `DeliveryError`.

        Args:
            partition: The default is the one that the partitioner selects for `key`.
            partitioner: The default is the log's config `partitioner`.
            timestamp_ms: Positive. The default is now.
        """
        # librdkafka would replace 0 with the present.
        if timestamp_ms is not None and timestamp_ms <= 0:
            raise InvalidArgumentError(f"timestamp_ms must be positive, but is {timestamp_ms}")
        queue = self._queue = self._queue.select_queue()
        future = queue.append_record(
            self._failures,
            value,
            partitioner,
            key=key,
            headers=_encode_headers(headers) if headers else None,
            partition=-1 if partition is None else partition,
            timestamp=timestamp_ms or 0,
        )
        if not is_flush_guaranteed(self, self._api.owner or self._api):
            queue.wait_for_record(future)
        return future

    def append_records(
        self,
        records: Iterable[Mapping[str, Any]],
        *,
        partitioner: Partitioner | None = None,
        idempotency_key: str | None = None,
    ) -> None:
        """Appends each record to the partition of its key, and returns once all are saved.

        Args:
            records: Each has a `key`, and can have a `value`, `headers` and a `timestamp_ms`.
            idempotency_key: Another call with it and the same records appends none twice, also
                from another process. The default is unique.
        """
        self.flush()
        body = {"records": list(map(encode_new_record, records)), "partitioner": partitioner}
        key = uuid.uuid4().hex if idempotency_key is None else idempotency_key
        path = build_path("topics", self.name, "/records")
        self._api.send_request("POST", path, body, expected_id=self._id, idempotency_key=key)

    def flush(self) -> None:
        """Waits until every record that the client's handles have queued for this log is
        acknowledged, or raises `DeliveryError`. After that, every flush of this handle does."""
        self._queue.flush_log()
        self._failures.raise_failures(includes_other_handles=True)

    def _flush_before_read(self) -> None:
        """Leaves the failures of other handles to a later `flush`."""
        self._queue.flush_log()
        self._failures.raise_failures(includes_other_handles=False)

    def _read_page(self, topic_id: int | None, index: int, **query: Any) -> Any:
        path = build_path("topics", self.name, f"/partitions/{index}/records")
        return self._api.send_request("GET", path, topic_id=topic_id, **query)

    def _describe_log(self) -> tuple[dict[str, Any], dict[int, range]]:
        """Returns the description and the readable offsets."""
        self._flush_before_read()
        description = self._api.send_request(
            "GET", build_path("topics", self.name), expected_id=self._id
        )
        entries = description["partitions"]
        ranges = {e["partition"]: range(e["start_offset"], e["end_offset"]) for e in entries}
        return description, ranges

    def _discard_records(self) -> None:
        """Call it before a drop. The records count as failed until `_stop_appender`."""
        self._queue.discard_records(includes_unbound=False)

    def _stop_appender(self, *, includes_unbound: bool = False) -> None:
        """Call it once the log is gone."""
        self._queue.discard_records(includes_unbound=includes_unbound)
        self._failures.forget_dropped_log(includes_unbound=includes_unbound)

    def _get_name_for(self, settings: Settings) -> str:
        """Returns the name that denotes this log for the credential of `settings`."""
        own_branch_name, branch_name = self._settings.branch_name, settings.branch_name
        if branch_name is not None and branch_name != own_branch_name:
            raise InvalidArgumentError(f"{self!r} is not in the branch {branch_name}")
        return self.name if branch_name == own_branch_name else f"{own_branch_name}:{self.name}"

    def _exit_block(self, has_failed: bool) -> None:
        if has_failed:
            self._queue.flush_log()
            self._failures.defer_failures()
        else:
            self.flush()
