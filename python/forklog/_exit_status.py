"""Makes a process fail at its exit. An exception of an `atexit` function leaves the status at 0."""

import atexit
import multiprocessing.util
import os
import sys
from collections.abc import Callable
from typing import Any, TextIO

# The interpreter's status if it cannot flush a standard stream at its exit.
_EXIT_STATUS = 120
# Below the priorities of the finalizers of `multiprocessing`.
_LAST_PRIORITY = -1000


class _FailingStream:
    """Fails the interpreter's last flush. Unlike `os._exit`, that skips no cleanup."""

    def __init__(self, stream: TextIO) -> None:
        self._stream, self._is_finalizing = stream, sys.is_finalizing
        self.closed = False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        if self._is_finalizing():
            raise OSError("records were not acknowledged")


class ExitCheck:
    """Calls `has_failed` at the exit, and sets the status if it returns true."""

    def __init__(self, has_failed: Callable[[], bool]) -> None:
        self._has_failed = has_failed
        self._registered_pid: int | None = None
        atexit.register(self._check_interpreter)

    def register_in_child(self) -> None:
        """A forked child of `multiprocessing` runs its finalizers, and then `os._exit`."""
        if self._registered_pid != os.getpid():
            self._registered_pid = os.getpid()
            if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":
                multiprocessing.util.Finalize(None, self._check_child, exitpriority=_LAST_PRIORITY)

    def _check_interpreter(self) -> None:
        if self._has_failed():
            sys.stderr = _FailingStream(sys.stderr)

    def _check_child(self) -> None:
        if self._has_failed():
            try:
                sys.stdout.flush()
                sys.stderr.flush()
            finally:
                os._exit(_EXIT_STATUS)
