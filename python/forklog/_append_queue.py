"""Keeps queued records until a flush has reported their result, even if their handle is gone."""

import atexit
import threading

from forklog._appender import Appender
from forklog._failures import FailureTracker
from forklog._http import HttpApi
from forklog._settings import Settings
from forklog.errors import DeliveryError

_registry_lock = threading.Lock()
# The queues with unacknowledged records or unreported failures, by client and by log name.
_unflushed_queues: dict[tuple[HttpApi, str], list["AppendQueue"]] = {}


class AppendQueue:
    """A producer, which starts at the first append, and its failures."""

    def __init__(self, settings: Settings, api: HttpApi, name: str) -> None:
        self._settings = settings
        self._key = (api, name)
        self._fork_id: int | None = None
        self._failures = FailureTracker()
        self._appender: Appender | None = None
        self._appender_lock = threading.Lock()

    def select_queue(self, fork_id: int | None) -> "AppendQueue":
        """Returns an unflushed queue of the same log, or this one. Handles that share it keep the
        order of their records."""
        with _registry_lock:
            queues = _unflushed_queues.get(self._key, ())
            queue = self if self in queues else None
            queue = queue or next((item for item in queues if item._fork_id == fork_id), self)
            queue._fork_id = fork_id
            return queue

    def append_record(self, value: bytes | str | None, **fields: object) -> None:
        (self._appender or self._start_appender()).append_record(value, **fields)
        with _registry_lock:
            queues = _unflushed_queues.setdefault(self._key, [])
            if self not in queues:
                queues.append(self)

    def flush_log(self) -> None:
        """Flushes each of the client's queues with this name."""
        with _registry_lock:
            queues = list(dict.fromkeys([self, *_unflushed_queues.get(self._key, ())]))
        _flush_queues(queues)

    def discard_records(self) -> None:
        """Only the other threads are told about the records that this discards."""
        with self._appender_lock:
            if self._appender:
                self._appender.discard_records()
            self._appender = None
        self._take_error()

    def _start_appender(self) -> Appender:
        with self._appender_lock:
            self._appender = self._appender or Appender(
                self._settings, self._key[1], self._fork_id, self._failures
            )
            return self._appender

    def _take_error(self) -> DeliveryError | None:
        """Unregisters the queue if it has nothing left to deliver or to report."""
        error = self._failures.take_error()
        with _registry_lock:
            queues, appender = _unflushed_queues.get(self._key, []), self._appender
            # A record leaves the producer only after its failure is recorded.
            is_busy = (appender and appender.has_queued_records()) or self._failures.has_failures()
            if self in queues and not is_busy:
                queues.remove(self)
                if not queues:
                    del _unflushed_queues[self._key]
        return error


def _flush_queues(queues: list[AppendQueue]) -> None:
    """Waits for all queues, and raises the first one's error. The others keep theirs."""
    for queue in queues:
        if appender := queue._appender:
            appender.wait_for_deliveries()
    for queue in queues:
        if error := queue._take_error():
            raise error


@atexit.register
def flush_client_queues(api: HttpApi | None = None) -> None:
    """`api` identifies the client. `None` selects all clients."""
    with _registry_lock:
        items = list(_unflushed_queues.items())
        queues = [queue for key, queues in items if api in (None, key[0]) for queue in queues]
    _flush_queues(queues)
