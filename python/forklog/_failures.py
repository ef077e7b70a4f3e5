"""Tells each thread that shares a handle about the records that were not acknowledged."""

import threading
from collections.abc import Iterable
from dataclasses import dataclass

from forklog.errors import DeliveryError, ForklogError

# The number of failed records, and the first one's error.
FailureReport = tuple[int, ForklogError | None]


@dataclass(eq=False)
class ThreadFailures:
    """The failed records of one thread that it has not been told about."""

    # The thread need not be told about other threads' failures up to this sequence number.
    cursor: int
    record_count: int = 0
    last_sequence: int = 0
    first_error: ForklogError | None = None


class FailureTracker:
    """A failure is always raised in the thread that queued the record. Until then, it is also
    raised once in each other thread that flushes, since that may be flushing for the first.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._local = threading.local()
        self._pending: dict[ThreadFailures, None] = {}
        self._sequence = 0
        self._raised_sequence = 0
        self.get_thread_failures()

    def get_thread_failures(self) -> ThreadFailures:
        """A thread that is new to the handle is not told what another has already been told."""
        failures: ThreadFailures | None = getattr(self._local, "failures", None)
        if failures is None:
            failures = self._local.failures = ThreadFailures(self._raised_sequence)
        return failures

    def record_failure(self, failures: ThreadFailures, error: ForklogError) -> None:
        with self._lock:
            self._sequence += 1
            failures.record_count += 1
            failures.last_sequence = self._sequence
            failures.first_error = failures.first_error or error
            self._pending[failures] = None

    def has_failures(self) -> bool:
        """Whether a thread has not been told about a record that it queued."""
        with self._lock:
            return bool(self._pending)

    def take_report(self) -> FailureReport | None:
        """Returns what the calling thread has not been told yet."""
        own = self.get_thread_failures()
        with self._lock:
            untold = [item for item in self._pending if item.last_sequence > own.cursor]
            if not untold:
                return None
            record_count = sum(item.record_count for item in untold)
            cause = own.first_error or untold[0].first_error
            own.cursor = self._raised_sequence = self._sequence
            own.record_count, own.first_error = 0, None
            self._pending.pop(own, None)
        return record_count, cause


class HandleFailures:
    """The failures of one handle's records. Each is tracked twice, so that reporting it through
    another handle does not hide it from this one."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._own = FailureTracker()
        self._shared = FailureTracker()

    def get_thread_failures(self) -> tuple[ThreadFailures, ThreadFailures]:
        return self._own.get_thread_failures(), self._shared.get_thread_failures()

    def record_failure(
        self, owner: tuple[ThreadFailures, ThreadFailures], error: ForklogError
    ) -> None:
        with self._lock:
            self._own.record_failure(owner[0], error)
            self._shared.record_failure(owner[1], error)

    def take_own_report(self) -> FailureReport | None:
        """For a call on this handle. Other handles then no longer report these failures."""
        with self._lock:
            self._shared.take_report()
            return self._own.take_report()

    def take_shared_report(self) -> FailureReport | None:
        """For a call on another handle or on the client."""
        return self._shared.take_report()

    def has_shared_failures(self) -> bool:
        return self._shared.has_failures()


def raise_failures(reports: Iterable[FailureReport | None]) -> None:
    """Raises one `DeliveryError` for all `reports` that are not `None`."""
    if failures := [report for report in reports if report]:
        record_count, cause = sum(count for count, _ in failures), failures[0][1]
        raise DeliveryError(
            f"{record_count} records were not acknowledged; the first: {cause}"
        ) from cause
