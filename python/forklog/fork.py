"""A fork: a private, writable continuation of a topic or of another fork."""

import contextlib
import time
import uuid
from collections.abc import Mapping
from typing import Any

from forklog._http import MAX_ANALYSIS_TIME_S, HttpApi, build_path
from forklog._settings import Settings
from forklog._values import (
    Duration,
    decode_model,
    encode_duration_ms,
)
from forklog.errors import ForklogError, NotFoundError, PermissionDeniedError, PromotionError
from forklog.models import ConflictCheck, ContentDiff, ForkDiff, ForkSummary, PromotionReport
from forklog.topic import Topic

_MAX_NAME_PREFIX_LENGTH = 200
_DIFF_PAGE_PARTITION_COUNT = 10_000
_PROMOTION_RETRY_DELAY_S = 0.2


def _rename_offset_counts(item: dict[str, Any]) -> None:
    """Release 0.4 names a diff's fields `*offset_count` as `*record_count`."""
    for name in [name for name in item if name.endswith("record_count")]:
        item.setdefault(name.replace("record_count", "offset_count"), item[name])


def generate_name(prefix: str) -> str:
    return f"{prefix[:_MAX_NAME_PREFIX_LENGTH]}-{uuid.uuid4().hex[:16]}"


class Fork(Topic):
    """Leaving a `with` block drops the fork. Otherwise it exists until `drop` or its lease ends."""

    def __init__(
        self, settings: Settings, api: HttpApi, name: str, fork_id: int | None = None
    ) -> None:
        super().__init__(settings, api, name, fork_id)
        self._reviewed_id: int | None = None

    def get_summary(self) -> ForkSummary:
        return decode_model(ForkSummary, self._send_request("GET"))

    def get_diff(self, *, record_limit: int = 10) -> ForkDiff:
        """Compares the fork with its parent, with up to `record_limit` records of each side of
        each partition."""
        self._flush_before_read()
        partitions, next_partition = [], 0
        while next_partition is not None:
            page = self._send_request(
                "GET",
                "/diff",
                first_partition=next_partition,
                partition_limit=_DIFF_PAGE_PARTITION_COUNT,
                record_limit=record_limit,
            )
            partitions += page["partitions"]
            next_partition = page["next_partition"]
        sides = [partition[side] for partition in partitions for side in ("fork", "parent")]
        for item in filter(None, [page, *sides]):
            _rename_offset_counts(item)
        return decode_model(ForkDiff, {**page, "partitions": partitions})

    def get_content_diff(self, *, record_limit: int = 20) -> ContentDiff:
        """Counts the records whose keys, values or headers differ from the parent's, and lists up
        to `record_limit` differences."""
        self._flush_before_read()
        query: dict[str, Any] = {"compare": "content", "record_limit": record_limit}
        result = self._send_request("GET", "/diff", work_time_s=MAX_ANALYSIS_TIME_S, **query)
        return decode_model(ContentDiff, result)

    def promote_records(
        self,
        *,
        check: ConflictCheck = "keys",
        dry_run: bool = False,
        skip_conflicts: bool = False,
        expected_record_count: int | None = None,
    ) -> PromotionReport:
        """Appends the fork's own records to its parent. A repeated call appends none twice.

        Args:
            check: What the parent must not have received: a key that the fork wrote, any record,
                or no check.
            dry_run: Only returns the report, also if the promotion would be refused.
            skip_conflicts: Leaves out the records of each key in conflict, and reports the keys.
            expected_record_count: Refuses unless the fork has exactly this many own offsets.

        Raises:
            PromotionError: There is a conflict, a limit is exceeded, or the timeout passed. The
                status of its report says whether records entered the parent.
        """
        self.flush()
        body: dict[str, Any] = {
            "check": check,
            "dry_run": dry_run,
            "skip_conflicts": skip_conflicts or None,
            "expected_record_count": expected_record_count,
        }
        deadline = time.monotonic() + self._settings.timeout_s
        if expected_record_count is None:
            # The promotion gets such a refusal too, and only its own stops earlier attempts.
            with contextlib.suppress(NotFoundError, PermissionDeniedError):
                if (limits := self._send_request("GET").get("record_limits")) is not None:
                    body["record_limits"] = limits
        while True:
            expected_id = None if dry_run else self._reviewed_id
            result = self._send_request("POST", "/promote", body, expected_id=expected_id)
            if dry_run:
                self._reviewed_id = result.get("fork_id")
            report = decode_model(PromotionReport, result)
            if report.status == "incomplete" and time.monotonic() < deadline:
                time.sleep(_PROMOTION_RETRY_DELAY_S)
            elif report.status == "incomplete" or (report.status != "promoted" and not dry_run):
                raise PromotionError(report)
            else:
                return report

    def renew_lease(self, lease: Duration | None = None) -> ForkSummary:
        """Restarts the lease, as every read and append does. `lease` also changes its length."""
        body = {"lease_ms": encode_duration_ms(lease)}
        result = self._send_request("POST", "/renew", body)
        return decode_model(ForkSummary, result)

    def drop(self, *, recursive: bool = False) -> None:
        """Drops the fork if it still exists. Its children stay whole.

        With `recursive`, all descendants are dropped with it, atomically. A missing fork then
        raises `NotFoundError`, since its descendants can remain.
        """
        # Without an ID, the name can be a topic's, whose records must survive the refusal.
        if self._id is not None:
            self._discard_records()
        try:
            if recursive:
                with self._queue.discard_descendant_records():
                    self._send_request("DELETE", recursive="true")
            else:
                self._send_request("DELETE")
        except NotFoundError:
            self._stop_appender()
            if recursive:
                raise
        else:
            # Only now is it known that handles without an ID denoted this fork, not a newer one.
            self._stop_appender(includes_unbound=True)

    def _send_request(
        self,
        method: str,
        suffix: str = "",
        body: Mapping[str, Any] | None = None,
        *,
        expected_id: int | None = None,
        **query: Any,
    ) -> Any:
        path = build_path("forks", self.name, suffix)
        return self._api.send_request(
            method, path, body, expected_id=self._id or expected_id, **query
        )

    def _exit_block(self, has_failed: bool) -> None:
        if has_failed:
            try:
                self.drop()
            except ForklogError:
                super()._exit_block(has_failed)
            return
        try:
            # Nothing will read these records, but their failure would otherwise go unnoticed.
            self.flush()
        finally:
            self.drop()
