"""Keeps queued records until they are delivered, even if their handle is gone."""

import contextlib
import ctypes
import functools
import os
import threading
import traceback
import weakref
from collections.abc import Iterator

from forklog._appender import Appender
from forklog._deliveries import Delivery
from forklog._exit_status import ExitCheck
from forklog._failures import (
    HandleFailures,
    LogKey,
    has_unobserved_failures,
    may_denote_same_log,
    raise_unreported_failures,
)
from forklog._http import HttpApi, build_path
from forklog._processes import collect_unused_clients
from forklog._settings import Settings
from forklog.errors import DeliveryError, ForklogError, NotFoundError

_registry_lock = threading.Lock()
# The queues that can have unacknowledged records.
_unflushed_queues: dict[LogKey, list["AppendQueue"]] = {}
_queues = weakref.WeakSet["AppendQueue"]()


class AppendQueue:
    """A handle's producer, which starts at the first append."""

    def __init__(self, settings: Settings, api: HttpApi, name: str, fork_id: int | None) -> None:
        prefix = "" if settings.branch_name is None else f"{settings.branch_name}:"
        self.key = (api.owner or api, f"{prefix}{name}")
        # A branch's credential, like a fork ID, reaches no newer log of the name.
        self.binding = api if api.owner else fork_id
        self._describe_fork = functools.partial(
            api.send_request, "GET", build_path("forks", name), expected_id=fork_id
        )
        self._create_appender = functools.partial(Appender, settings, api, name, fork_id)
        self._appender = self._create_appender()
        with _registry_lock:
            _queues.add(self)

    def select_queue(self) -> "AppendQueue":
        """Returns an unflushed queue of the same log, or this one. Handles that share it keep the
        order of their records."""
        with _registry_lock:
            queues = _unflushed_queues.get(self.key, ())
            if self in queues:
                return self
            return next((item for item in queues if item.binding == self.binding), self)

    def append_record(
        self,
        failures: HandleFailures,
        value: bytes | str | None,
        partitioner: str | None,
        **fields: object,
    ) -> Delivery:
        future = self._appender.append_record(failures, value, partitioner, **fields)
        with _registry_lock:
            queues = _unflushed_queues.setdefault(self.key, [])
            if self not in queues:
                queues.append(self)
                _exit_check.register_in_child()
        return future

    def wait_for_record(self, future: Delivery) -> None:
        """Raises the record's failure."""
        self._appender.wait_for_record(future)
        future.result()

    def flush_log(self) -> None:
        """Waits for the client's queues of this log."""
        _flush_queues(self._list_queues(includes_unbound=True))

    def discard_records(self, *, includes_unbound: bool) -> None:
        queues = self._list_queues(includes_unbound)
        for queue in queues:
            queue._appender.discard_records()
        _unregister_idle_queues(queues)

    @contextlib.contextmanager
    def discard_descendant_records(self) -> Iterator[None]:
        """Encloses a recursive drop, whose response names no descendant. Discards the client's
        queued records of each fork that exists before the block, and not after it."""
        fork_ids: dict[AppendQueue, int] = {}
        for queue in _list_client_queues(self.key[0]):
            # The queue of a topic, or of a fork in an unknown state, keeps its records.
            with contextlib.suppress(ForklogError):
                if queue._appender.has_queued_records():
                    fork_ids[queue] = queue._describe_fork()["id"]
        yield
        for queue, fork_id in fork_ids.items():
            with contextlib.suppress(ForklogError):
                try:
                    queue._describe_fork(expected_id=fork_id)
                except NotFoundError:
                    queue.discard_records(includes_unbound=True)
                    failures = HandleFailures(queue.key, queue.binding)
                    failures.forget_dropped_log(includes_unbound=True)

    def _list_queues(self, includes_unbound: bool) -> list["AppendQueue"]:
        """Returns this queue and the unflushed ones of its log."""
        with _registry_lock:
            queues = dict.fromkeys([self, *_unflushed_queues.get(self.key, ())])
        return [
            queue
            for queue in queues
            if may_denote_same_log(self.binding, queue.binding, includes_unbound=includes_unbound)
        ]


def _flush_queues(queues: list[AppendQueue]) -> None:
    for queue in queues:
        queue._appender.wait_for_deliveries()
    _unregister_idle_queues(queues)


def _unregister_idle_queues(queues: list[AppendQueue]) -> None:
    with _registry_lock:
        for queue in queues:
            registered = _unflushed_queues.get(queue.key, [])
            if queue in registered and not queue._appender.has_pending_deliveries():
                registered.remove(queue)
                if not registered:
                    del _unflushed_queues[queue.key]


def _stop_producers() -> None:
    """Their threads could hold a lock at the fork, which the child would wait for."""
    with _registry_lock:
        queues = list(_queues)
    for queue in queues:
        queue._appender.stop_producer()
    collect_unused_clients()


def _abandon_inherited_producers() -> None:
    """A child process has none of librdkafka's threads, and its parent delivers what is queued."""
    global _registry_lock
    _registry_lock = threading.Lock()
    for queue in _queues:
        # If another thread kept a producer running, its destructor would wait for those threads.
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(queue._appender))
        queue._appender = queue._create_appender()
    _unflushed_queues.clear()


if os.name == "posix":
    os.register_at_fork(before=_stop_producers, after_in_child=_abandon_inherited_producers)


def _list_client_queues(api: HttpApi | None) -> list[AppendQueue]:
    with _registry_lock:
        items = list(_unflushed_queues.items())
        return [queue for key, queues in items if api in (None, key[0]) for queue in queues]


def list_unflushed_topics(api: HttpApi, branch_name: str) -> list[str]:
    """Returns the topics in whose forks of that branch the client can have queued records."""
    prefix, names = f"{branch_name}:", (queue.key[1] for queue in _list_client_queues(api))
    return [name.removeprefix(prefix) for name in names if name.startswith(prefix)]


def wait_for_client_queues(api: HttpApi | None) -> None:
    """`api` identifies the client. `None` selects all clients. It raises no record's failure."""
    _flush_queues(_list_client_queues(api))


def _flush_at_exit() -> bool:
    """Returns whether a record is lost without the program having seen an error for it."""
    wait_for_client_queues(None)
    is_lost = has_unobserved_failures()
    try:
        raise_unreported_failures(None)
    except DeliveryError:
        # The program can have closed its standard error.
        with contextlib.suppress(OSError, ValueError):
            traceback.print_exc()
    return is_lost


_exit_check = ExitCheck(_flush_at_exit)
