"""Refuses to work in a child process that can have inherited a held lock.

`os.fork` copies every lock, but only the calling thread. librdkafka's threads hold locks of the C
library's resolver and of OpenSSL whenever they connect, and a child would wait for those for ever.
"""

import contextlib
import ctypes
import gc
import os
import threading
from collections.abc import Iterator

from confluent_kafka import cimpl

from forklog.errors import ForklogError

_connecting_thread_ids: set[int] = set()
_may_have_held_lock = False


def check_process() -> None:
    """Call it before creating a confluent-kafka client."""
    if _may_have_held_lock:
        raise ForklogError(
            "this process could deadlock, because os.fork() created it while a confluent-kafka "
            "client, a replay or another thread's request was active: end those before the fork, "
            "or use the start method 'spawn' or 'forkserver' of multiprocessing"
        )


@contextlib.contextmanager
def guard_connection_setup() -> Iterator[None]:
    """The package's own connections use the resolver too."""
    check_process()
    _connecting_thread_ids.add(threading.get_ident())
    try:
        yield
    finally:
        _connecting_thread_ids.discard(threading.get_ident())


def _count_librdkafka_threads() -> int:
    """It includes those of the application's own clients. In a child, it is the parent's count."""
    return int(_library.rd_kafka_thread_cnt())


def collect_unused_clients() -> None:
    """The traceback of a handled exception can keep a client in a reference cycle."""
    if _count_librdkafka_threads():
        gc.collect()


def _inspect_parent_threads() -> None:
    global _may_have_held_lock
    _may_have_held_lock |= bool(_count_librdkafka_threads() or _connecting_thread_ids)


if os.name == "posix":
    _library = ctypes.PyDLL(cimpl.__file__)
    os.register_at_fork(after_in_child=_inspect_parent_threads)
