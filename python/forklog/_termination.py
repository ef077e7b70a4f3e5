"""Delays SIGTERM in a daemonic process, which is how a `multiprocessing.Pool` ends its workers.

A thread does the work. A Python handler runs only between the main thread's bytecodes, so it can
miss a signal that arrives just before the worker waits for a task, or interrupt a locked section.
"""

import ctypes
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable

# It is not the number of a signal.
_HANDLER_BYTE = 0

_pipe_writer: int | None = None


def _notify_thread(*_: object) -> None:
    """The application can have replaced the wakeup descriptor."""
    if _pipe_writer is not None:
        os.write(_pipe_writer, bytes([_HANDLER_BYTE]))


def _wait_for_termination(pipe_reader: int, flush: Callable[[], object]) -> None:
    while (byte := os.read(pipe_reader, 1)[0]) != _HANDLER_BYTE:
        if byte == signal.SIGTERM and signal.getsignal(signal.SIGTERM) is _notify_thread:
            break
    # `signal.signal` works only in the main thread. A second signal now ends the process at once.
    ctypes.CDLL(None).signal(signal.SIGTERM, None)
    try:
        flush()
    finally:
        os.kill(os.getpid(), signal.SIGTERM)


def flush_before_termination(flush: Callable[[], object]) -> None:
    """Does nothing if the application handles SIGTERM or has a wakeup descriptor."""
    global _pipe_writer
    if (
        os.name != "posix"
        or _pipe_writer is not None
        or not multiprocessing.current_process().daemon
        or threading.current_thread() is not threading.main_thread()
        or signal.getsignal(signal.SIGTERM) is not signal.SIG_DFL
    ):
        return
    pipe_reader, _pipe_writer = os.pipe()
    os.set_blocking(_pipe_writer, False)
    if (previous_descriptor := signal.set_wakeup_fd(_pipe_writer)) != -1:
        signal.set_wakeup_fd(previous_descriptor)
        return
    threading.Thread(target=_wait_for_termination, args=(pipe_reader, flush), daemon=True).start()
    signal.signal(signal.SIGTERM, _notify_thread)


def _restore_termination() -> None:
    """A forked child lacks the thread, and its signals must not reach that of its parent."""
    global _pipe_writer
    if _pipe_writer is None:
        return
    if (descriptor := signal.set_wakeup_fd(-1)) != _pipe_writer:
        signal.set_wakeup_fd(descriptor)
    if signal.getsignal(signal.SIGTERM) is _notify_thread:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _pipe_writer = None


if os.name == "posix":
    os.register_at_fork(after_in_child=_restore_termination)
