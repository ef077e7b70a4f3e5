"""Keeps queued records until a flush has reported their result, even if their handle is gone."""

import atexit
import ctypes
import functools
import os
import threading
import weakref

from forklog._appender import Appender
from forklog._failures import FailureReport, HandleFailures, raise_failures
from forklog._http import HttpApi
from forklog._settings import Settings

_registry_lock = threading.Lock()
# The queues with unacknowledged records or unreported failures, by client and by log name. A
# branch's fork has the name `BRANCH:TOPIC`, whichever credential appends to it.
_unflushed_queues: dict[tuple[HttpApi, str], list["AppendQueue"]] = {}
_started_queues = weakref.WeakSet["AppendQueue"]()


class AppendQueue:
    """A producer, which starts at the first append, and the handles whose records failed."""

    def __init__(self, settings: Settings, api: HttpApi, name: str, fork_id: int | None) -> None:
        self._settings = settings
        self._name = name
        prefix = "" if settings.branch_name is None else f"{settings.branch_name}:"
        self._key = (api.owner or api, f"{prefix}{name}")
        self._fork_id = fork_id
        # A branch's credential, like a fork ID, reaches no newer log of the name.
        self._binding = api if api.owner else fork_id
        self._failed_handles: dict[HandleFailures, None] = {}
        self._appender: Appender | None = None
        self._appender_lock = threading.Lock()

    def select_queue(self) -> "AppendQueue":
        """Returns an unflushed queue of the same log, or this one. Handles that share it keep the
        order of their records."""
        with _registry_lock:
            queues = _unflushed_queues.get(self._key, ())
            if self in queues:
                return self
            return next((item for item in queues if item._binding == self._binding), self)

    def append_record(
        self, failures: HandleFailures, value: bytes | str | None, **fields: object
    ) -> None:
        (self._appender or self._start_appender()).append_record(failures, value, **fields)
        with _registry_lock:
            queues = _unflushed_queues.setdefault(self._key, [])
            if self not in queues:
                queues.append(self)

    def flush_log(self, failures: HandleFailures, *, reports_other_handles: bool) -> None:
        """Waits for the client's queues of this log, and raises the calling handle's `failures`."""
        queues = self._list_queues(includes_unbound=True)
        _wait_for_deliveries(queues)
        reports = [failures.take_own_report()]
        if reports_other_handles:
            reports += _take_shared_reports(queues)
        _unregister_idle_queues(queues)
        raise_failures(reports)

    def discard_records(self, failures: HandleFailures, *, includes_unbound: bool) -> None:
        """Only other threads, and other handles that queued them, are told about the records that
        this discards."""
        queues = self._list_queues(includes_unbound)
        for queue in queues:
            with queue._appender_lock:
                if queue._appender:
                    queue._appender.discard_records()
                queue._appender = None
        failures.take_own_report()
        _take_shared_reports(queues)
        _unregister_idle_queues(queues)

    def _list_queues(self, includes_unbound: bool) -> list["AppendQueue"]:
        """Returns this queue and the unflushed ones of its log. An unbound queue, whose `_binding`
        is `None`, stands for any log of its name."""
        bindings = (self._binding, None) if includes_unbound else (self._binding,)
        with _registry_lock:
            queues = dict.fromkeys([self, *_unflushed_queues.get(self._key, ())])
        return [queue for queue in queues if self._binding is None or queue._binding in bindings]

    def _start_appender(self) -> Appender:
        # A reference to `self` would be a cycle, which delays the producer's release.
        on_failure = functools.partial(_add_failed_handle, self._failed_handles)
        _started_queues.add(self)
        with self._appender_lock:
            self._appender = self._appender or Appender(
                self._settings, self._name, self._fork_id, on_failure
            )
            return self._appender


def _add_failed_handle(handles: dict[HandleFailures, None], failures: HandleFailures) -> None:
    with _registry_lock:
        handles[failures] = None


def _wait_for_deliveries(queues: list[AppendQueue]) -> None:
    for queue in queues:
        if appender := queue._appender:
            appender.wait_for_deliveries()


def _take_shared_reports(queues: list[AppendQueue]) -> list[FailureReport | None]:
    with _registry_lock:
        return [item.take_shared_report() for queue in queues for item in queue._failed_handles]


def _unregister_idle_queues(queues: list[AppendQueue]) -> None:
    """A queue is idle if it has nothing left to deliver or to report."""
    with _registry_lock:
        for queue in queues:
            for failures in list(queue._failed_handles):
                if not failures.has_shared_failures():
                    del queue._failed_handles[failures]
            registered, appender = _unflushed_queues.get(queue._key, []), queue._appender
            # A record leaves the producer only after its failure is recorded.
            is_busy = (appender and appender.has_queued_records()) or queue._failed_handles
            if queue in registered and not is_busy:
                registered.remove(queue)
                if not registered:
                    del _unflushed_queues[queue._key]


def _abandon_inherited_producers() -> None:
    """A child process has none of librdkafka's threads, and its parent delivers what is queued."""
    global _registry_lock
    _registry_lock = threading.Lock()
    for queue in _started_queues:
        if queue._appender:
            # The producer's destructor would wait for those threads, even at the exit.
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(queue._appender))
        queue._appender, queue._appender_lock = None, threading.Lock()
        queue._failed_handles = {}
    _unflushed_queues.clear()


if os.name == "posix":
    os.register_at_fork(after_in_child=_abandon_inherited_producers)


@atexit.register
def flush_client_queues(api: HttpApi | None = None) -> None:
    """`api` identifies the client. `None` selects all clients."""
    with _registry_lock:
        items = list(_unflushed_queues.items())
        queues = [queue for key, queues in items if api in (None, key[0]) for queue in queues]
    _wait_for_deliveries(queues)
    reports = _take_shared_reports(queues)
    _unregister_idle_queues(queues)
    raise_failures(reports)
