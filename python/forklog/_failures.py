"""Tells each thread or task that shares a handle about the records that were not acknowledged."""

import asyncio
import threading
import weakref
from collections.abc import Iterable
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from forklog.errors import DeliveryError, ForklogError

# The number of failed records, and the first one's error.
FailureReport = tuple[int, ForklogError | None]
TaskReference = weakref.ref[asyncio.Task[Any]]

# The last task that has used a handle in this context. `asyncio.to_thread` passes it to its thread.
_context_task: ContextVar[TaskReference | None] = ContextVar("forklog_task", default=None)


def _get_current_task() -> asyncio.Task[Any] | None:
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None


@dataclass(eq=False)
class ThreadFailures:
    """The failed records of one thread or asyncio task that it has not been told about."""

    # The thread need not be told about other threads' failures up to this sequence number.
    cursor: int
    record_count: int = 0
    last_sequence: int = 0
    first_error: ForklogError | None = None
    task: TaskReference | None = None
    loop: asyncio.AbstractEventLoop | None = None

    def has_task_ended(self) -> bool:
        return self.task is not None and ((task := self.task()) is None or task.done())


class FailureTracker:
    """A failure is always raised in the thread that queued the record. Until then, it is also
    raised once in each other thread that flushes, since that may be flushing for the first.
    Each asyncio task counts as a thread.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._threads = weakref.WeakKeyDictionary[threading.Thread, ThreadFailures]()
        self._tasks = weakref.WeakKeyDictionary[asyncio.Task[Any], ThreadFailures]()
        self._pending: dict[ThreadFailures, None] = {}
        self._sequence = 0
        self._raised_sequence = 0
        self.get_thread_failures()

    def get_thread_failures(self) -> ThreadFailures:
        """A thread is not told what another was told before it started."""
        if task := _get_current_task():
            _context_task.set(weakref.ref(task))
        with self._lock:
            if task:
                return self._register_task(task)
            return self._register_thread(threading.current_thread())

    def _register_task(self, task: asyncio.Task[Any]) -> ThreadFailures:
        if task not in self._tasks:
            self._tasks[task] = ThreadFailures(
                self._raised_sequence, task=weakref.ref(task), loop=task.get_loop()
            )
        return self._tasks[task]

    def _register_thread(self, thread: threading.Thread) -> ThreadFailures:
        if thread not in self._threads:
            self._threads[thread] = ThreadFailures(self._raised_sequence)
        return self._threads[thread]

    def _register_possible_parents(self, items: list[ThreadFailures]) -> None:
        """Any running task or thread may have started the one that queued the records of `items`,
        and may flush for it without having used the handle."""
        for loop in {item.loop for item in items}:
            if loop is None:
                for thread in threading.enumerate():
                    self._register_thread(thread)
            else:
                for task in asyncio.all_tasks(loop):
                    self._register_task(task)

    def _remove_ended_tasks(self) -> None:
        """Removes the failures of ended tasks that every running task has been told about."""
        if ended := [item for item in self._pending if item.has_task_ended()]:
            cursors = [item.cursor for item in self._tasks.values() if not item.has_task_ended()]
            min_cursor = min([self._raised_sequence, *cursors])
            for item in ended:
                if item.last_sequence <= min_cursor:
                    del self._pending[item]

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
            self._remove_ended_tasks()
            return bool(self._pending)

    def take_report(self) -> FailureReport | None:
        """Returns what the calling thread, or the task that it runs for, has not been told yet."""
        own, reference = self.get_thread_failures(), _context_task.get()
        task = reference() if reference else None
        with self._lock:
            self._remove_ended_tasks()
            task_failures = self._tasks.get(task) if task else None
            untold = [
                item
                for item in self._pending
                if item.last_sequence > own.cursor or item is task_failures
            ]
            if not untold:
                return None
            record_count = sum(item.record_count for item in untold)
            cause = own.first_error or untold[0].first_error
            others = [item for item in untold if item not in (own, task_failures)]
            self._register_possible_parents(others)
            own.cursor = self._raised_sequence = self._sequence
            for item in untold:
                if item in (own, task_failures):
                    item.cursor, item.record_count, item.first_error = self._sequence, 0, None
                    del self._pending[item]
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
