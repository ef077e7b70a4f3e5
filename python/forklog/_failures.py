"""Which handles have to report the records that were not acknowledged."""

import os
import threading
import weakref

from forklog._flushing_blocks import has_exit_check
from forklog._http import HttpApi
from forklog.errors import DeliveryError, ForklogError

# A client and a log's name. A branch's fork is `BRANCH:TOPIC`, whichever credential appends to it.
LogKey = tuple[HttpApi, str]

_lock = threading.RLock()
_open_handles = weakref.WeakValueDictionary[LogKey, weakref.WeakSet["HandleFailures"]]()
# The handles that have not raised the failure of their own records, even if they are gone.
_unreported_handles: dict["HandleFailures", None] = {}


def may_denote_same_log(binding: object, other: object, *, includes_unbound: bool = True) -> bool:
    """A binding ties a handle to one log of its name. An unbound handle has `None`."""
    return binding in (None, other) or (includes_unbound and other is None)


class HandleFailures:
    """A failed record counts for every open handle of its log, for ever. It also counts for each
    handle that is opened before the one that queued it has raised the failure."""

    def __init__(self, key: LogKey, binding: object) -> None:
        self._key, self._binding = key, binding
        self._record_count = self._own_record_count = 0
        # The own records whose futures have returned their errors.
        self._observed_count = 0
        # The other errors that the standard library has read. An `await` can still raise them.
        self._forwarded_errors: set[BaseException] = set()
        self._first_error: ForklogError | None = None
        self._first_own_error: ForklogError | None = None
        with _lock:
            self._siblings = _open_handles.setdefault(key, weakref.WeakSet())
            self._siblings.add(self)
            for handle in self._list_unreported_handles():
                self._record_count += handle._own_record_count
                self._first_error = self._first_error or handle._first_own_error

    def record_failure(self, error: ForklogError) -> None:
        """For a record that this handle has queued."""
        with _lock:
            self._own_record_count += 1
            self._first_own_error = self._first_own_error or error
            _unreported_handles[self] = None
            for handle in self._siblings:
                if may_denote_same_log(self._binding, handle._binding):
                    handle._record_count += 1
                    handle._first_error = handle._first_error or error

    def record_observation(self, error: BaseException) -> None:
        """Call it once for a record whose future has returned its error."""
        with _lock:
            self._observed_count += 1
            self._forwarded_errors.discard(error)

    def record_forwarding(self, error: BaseException) -> None:
        with _lock:
            self._forwarded_errors.add(error)

    def _has_unobserved_errors(self) -> bool:
        raised_count = sum(error.__traceback__ is not None for error in self._forwarded_errors)
        return self._observed_count + raised_count < self._own_record_count

    def raise_failures(self, *, includes_other_handles: bool) -> None:
        with _lock:
            if self._record_count if includes_other_handles else self._own_record_count:
                _unreported_handles.pop(self, None)
                cause = self._first_own_error or self._first_error
                first_step = "close the client and " if self._list_unreported_handles() else ""
                raise DeliveryError(
                    f"{_describe_failures(self._record_count, cause)}; "
                    f"every flush of this handle fails, so {first_step}open another to go on"
                ) from cause

    def defer_failures(self) -> None:
        """Replaces `raise_failures` while an exception leaves a block. The failures that the
        program has not received stay unreported, or are raised if the process has no exit check."""
        with _lock:
            if not self._has_unobserved_errors():
                _unreported_handles.pop(self, None)
            elif self in _unreported_handles and not has_exit_check():
                self.raise_failures(includes_other_handles=False)

    def forget_dropped_log(self, *, includes_unbound: bool) -> None:
        """Later handles of the name, and `Client.close`, do not report this log's failures."""
        with _lock:
            for handle in self._list_unreported_handles(includes_unbound):
                del _unreported_handles[handle]

    def _list_unreported_handles(self, includes_unbound: bool = True) -> list["HandleFailures"]:
        return [
            item
            for item in _unreported_handles
            if item._key == self._key
            and may_denote_same_log(self._binding, item._binding, includes_unbound=includes_unbound)
        ]


def has_unobserved_failures() -> bool:
    """Whether a record has a failure that no handle, future or client has returned."""
    with _lock:
        return any(handle._has_unobserved_errors() for handle in _unreported_handles)


def defer_client_failures(api: HttpApi) -> None:
    """Like `HandleFailures.defer_failures`, for all handles of a client."""
    with _lock:
        for handle in list(_unreported_handles):
            if handle._key[0] is api and not handle._has_unobserved_errors():
                del _unreported_handles[handle]
    if not has_exit_check():
        raise_unreported_failures(api)


def raise_unreported_failures(api: HttpApi | None) -> None:
    """`api` identifies the client. `None` selects all clients."""
    with _lock:
        handles = [handle for handle in _unreported_handles if api in (None, handle._key[0])]
        for handle in handles:
            del _unreported_handles[handle]
    if handles:
        record_count = sum(handle._own_record_count for handle in handles)
        cause = handles[0]._first_own_error
        raise DeliveryError(_describe_failures(record_count, cause)) from cause


def _describe_failures(record_count: int, cause: ForklogError | None) -> str:
    return f"{record_count} records were not acknowledged; the first: {cause}"


def _leave_reports_to_parent() -> None:
    global _lock
    _lock = threading.RLock()
    _unreported_handles.clear()


if os.name == "posix":
    os.register_at_fork(after_in_child=_leave_reports_to_parent)
