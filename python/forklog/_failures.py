"""Tells each thread that shares a handle about the records that were not acknowledged."""

import threading
from dataclasses import dataclass

from forklog.errors import DeliveryError, ForklogError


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

    def take_error(self) -> DeliveryError | None:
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
        error = DeliveryError(f"{record_count} records were not acknowledged; the first: {cause}")
        error.__cause__ = cause
        return error

    def raise_failures(self) -> None:
        if error := self.take_error():
            raise error
