"""A Kafka producer whose records have futures."""

import collections
import contextlib
import functools
import sys
import threading
from concurrent.futures import Future
from typing import Any

from confluent_kafka import KafkaError, Message, Producer

from forklog._failures import HandleFailures
from forklog._flushing_blocks import has_exit_check
from forklog._processes import check_process
from forklog.errors import DeliveryError, ForklogError, convert_kafka_error
from forklog.models import AppendReceipt

POLL_TIMEOUT_S = 0.01
# A flush does not notice the reports that the polling thread serves until its timeout.
_FLUSH_TIMEOUT_S = 0.001
# These read a future's error without returning it to the program.
_FORWARDING_MODULES = ("asyncio.futures", "concurrent.futures._base")


class _ThreadState(threading.local):
    is_in_callback = False


_thread_state = _ThreadState()


class Delivery(Future[AppendReceipt]):
    """Tells the record's handle when the program has received its error. Its outcome does not
    start its callbacks, so a callback can wait for other records without running theirs."""

    def __init__(self, failures: HandleFailures) -> None:
        super().__init__()
        # It has one element until then, which only one thread can take.
        self._uninformed_handles = [failures]
        self.has_started_callbacks = False

    def set_outcome(self, outcome: AppendReceipt | ForklogError) -> None:
        if isinstance(outcome, ForklogError):
            error = DeliveryError(f"the record was not acknowledged: {outcome}")
            error.__cause__ = outcome
            self.set_exception(error)
        else:
            self._uninformed_handles.clear()
            self.set_result(outcome)

    def run_callbacks(self) -> None:
        try:
            self.has_started_callbacks = _thread_state.is_in_callback = True
            super()._invoke_callbacks()  # type: ignore[misc]
        finally:
            _thread_state.is_in_callback = False

    def _invoke_callbacks(self) -> None:
        """`set_result` and `set_exception` call it. `run_callbacks` replaces it."""

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if error := super().exception(timeout):
            with contextlib.suppress(IndexError):
                if sys._getframe(1).f_globals.get("__name__") in _FORWARDING_MODULES:
                    self._uninformed_handles[0].record_forwarding(error)
                else:
                    self._uninformed_handles.pop().record_observation(error)
        return error

    def result(self, timeout: float | None = None) -> AppendReceipt:
        self.exception(timeout)
        return super().result()


class TrackedProducer:
    """While it has queued records, a thread serves their delivery reports."""

    def __init__(self, name: str, config: dict[str, Any]) -> None:
        check_process()
        self.client = Producer(config)
        self._name = name
        self._lock = threading.Lock()
        self._poller: threading.Thread | None = None
        self._is_polling = False
        self._pending: set[Delivery] = set()
        # A future's callbacks must not run inside `poll`, which is not reentrant.
        self._outcomes = collections.deque[tuple[Delivery, AppendReceipt | ForklogError]]()
        # These are done, and their callbacks have not started.
        self._completed = collections.deque[Delivery]()

    def queue_record(
        self, failures: HandleFailures, value: bytes | str | None, fields: dict[str, Any]
    ) -> Delivery:
        """Raises `BufferError` if the queue is full."""
        future = Delivery(failures)
        # A queued record cannot be cancelled.
        future.set_running_or_notify_cancel()
        on_delivery = functools.partial(self._record_outcome, failures, future)
        with self._lock:
            if not self._is_polling:
                # A child of `multiprocessing` runs no `atexit` function, but joins such a thread.
                poller = threading.Thread(target=self._poll_until_idle, daemon=False)
                poller.start()
                self._poller, self._is_polling = poller, True
            self.client.produce(self._name, value, on_delivery=on_delivery, **fields)
            self._pending.add(future)
        return future

    def has_queued_records(self) -> bool:
        with self._lock:
            return not all(future.done() for future in self._pending)

    def has_pending_deliveries(self) -> bool:
        """Whether `wait_for_deliveries` would wait outside a callback."""
        awaits_return = not has_exit_check()
        with self._lock:
            return any(awaits_return or not item.has_started_callbacks for item in self._pending)

    def wait_for_deliveries(self) -> None:
        """Waits for the records that were queued before the call, so at most for
        `message.timeout.ms`. Other threads can keep the producer's queue from ever being empty."""
        with self._lock:
            futures = list(self._pending)
        if _thread_state.is_in_callback:
            for future in futures:
                self.wait_for_record(future)
            return
        # A callback can append, and no exit check would wait for that record.
        awaits_return = not has_exit_check()
        for future in futures:
            while future in self._pending and (awaits_return or not future.has_started_callbacks):
                self.client.flush(_FLUSH_TIMEOUT_S)
                self._run_callbacks()

    def wait_for_record(self, future: Delivery) -> None:
        """Runs no callback, so the callbacks that call it do not nest."""
        while future in self._pending and not future.done():
            self.client.flush(_FLUSH_TIMEOUT_S)
            self._complete_futures()

    def wait_for_reports(self) -> None:
        """Waits until the queue is empty and its failures are recorded. It completes no future."""
        # A record leaves the queue only after `_record_outcome` has returned.
        while self.client.flush(_FLUSH_TIMEOUT_S):
            pass

    def join_poller(self) -> None:
        """Call it once no record is queued."""
        if self._poller and self._poller is not threading.current_thread():
            self._poller.join()

    def _record_outcome(
        self, failures: HandleFailures, future: Delivery, error: KafkaError | None, message: Message
    ) -> None:
        if error is None:
            self._outcomes.append((future, _create_receipt(message)))
        else:
            cause = convert_kafka_error(error, self._name)
            failures.record_failure(cause)
            self._outcomes.append((future, cause))

    def _complete_futures(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                future, outcome = self._outcomes.popleft()
                try:
                    future.set_outcome(outcome)
                finally:
                    self._completed.append(future)

    def _run_callbacks(self) -> None:
        """Runs those that are due at the call. Each can append, flush, and so add another.
        It sets one outcome at a time, so that only a callback's wait defers other callbacks."""
        # Another thread can take some of them.
        with contextlib.suppress(IndexError):
            for _ in range(len(self._completed) + len(self._outcomes)):
                future, outcome = (
                    (self._completed.popleft(), None)
                    if self._completed
                    else self._outcomes.popleft()
                )
                try:
                    if outcome is not None:
                        future.set_outcome(outcome)
                    future.run_callbacks()
                finally:
                    with self._lock:
                        self._pending.discard(future)

    def _poll_until_idle(self) -> None:
        while True:
            self.client.poll(0 if self._completed or self._outcomes else POLL_TIMEOUT_S)
            self._run_callbacks()
            with self._lock:
                if not self._pending:
                    self._is_polling = False
                    return


def _create_receipt(message: Message) -> AppendReceipt:
    partition = message.partition()
    assert partition is not None
    return AppendReceipt(partition, message.offset())
