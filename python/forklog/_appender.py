"""Appends records to one topic or fork through an idempotent Kafka producer."""

import itertools
import threading
import time
from collections.abc import Callable
from typing import Any

from confluent_kafka import KafkaError, KafkaException, Message, Producer
from confluent_kafka.admin import AdminClient, ConfigResource  # type: ignore[attr-defined]

from forklog._failures import HandleFailures, raise_failures
from forklog._settings import Settings
from forklog.errors import NotFoundError, convert_kafka_error

_QUEUE_POLL_TIMEOUT_S = 0.01
# An acknowledged record occupies memory until a poll serves its delivery report.
_POLL_INTERVAL_RECORD_COUNT = 1024
# A topic can gain partitions. librdkafka would derive a `metadata.max.age.ms` of 15 s from this
# interval, and then stop sending while a Metadata request hangs.
_TOPIC_CONFIG = {"topic.metadata.refresh.interval.ms": 5000, "metadata.max.age.ms": 900_000}
_METADATA_ERROR_CODES = (KafkaError._UNKNOWN_TOPIC, KafkaError._UNKNOWN_PARTITION)
# librdkafka's default `batch.size`.
_DEFAULT_BATCH_BYTES = 1_000_000
_DESCRIPTION_TIMEOUT_S = 2.0


def _fetch_batch_limit(settings: Settings, name: str) -> int | None:
    """Returns the log's `max.message.bytes`, or `None` if the request fails: it needs the
    controller, and appends do not."""
    admin, resource = AdminClient(dict(settings.kafka_config)), ConfigResource("topic", name)
    timeout_s = min(_DESCRIPTION_TIMEOUT_S, settings.timeout_s)
    try:
        configs = admin.describe_configs([resource], request_timeout=timeout_s)[resource].result()
    except KafkaException:
        return None
    entry = configs.get("max.message.bytes")
    return None if entry is None else int(entry.value)


def _bind_to_fork(fork_id: int | None) -> dict[str, str]:
    """A Produce request has only a name. With these properties, no other log accepts it."""
    if fork_id is None:
        return {}
    return {"client.software.name": "forklog-python", "client.software.version": f"fork-{fork_id}"}


class Appender:
    """It lives no longer than its fork, because librdkafka never forgets a topic."""

    def __init__(
        self,
        settings: Settings,
        name: str,
        fork_id: int | None,
        on_failure: Callable[[HandleFailures], None],
    ) -> None:
        self._name = name
        self._timeout_s = settings.timeout_s
        # A topic can gain partitions or be created again, unlike the fork `fork_id`.
        self._cached_error_codes = _METADATA_ERROR_CODES if fork_id is None else ()
        self._on_failure = on_failure
        # No record is queued after `discard_records` has purged the queue.
        self._queue_lock = threading.Lock()
        self._is_closed = False
        self._sequences = itertools.count(1)
        # The records whose result is not recorded yet.
        self._pending_sequences: set[int] = set()
        config = {
            # The default of the Java client, the `forklog` command and the HTTP API.
            "partitioner": "murmur2_random",
            "message.timeout.ms": int(settings.timeout_s * 1000),
            "queue.buffering.max.kbytes": 64 << 10,
            **(_TOPIC_CONFIG if fork_id is None else {}),
            **settings.kafka_config,
            "enable.idempotence": True,
            "delivery.report.only.error": False,
            **_bind_to_fork(fork_id),
        }
        # It raises the errors of the login and of `name`, which `_fetch_batch_limit` ignores.
        self._start_producer(config)
        limit = None if "batch.size" in config else _fetch_batch_limit(settings, name)
        if limit is not None and limit < _DEFAULT_BATCH_BYTES:
            # librdkafka splits no refused batch. A tenth is left for a codec's expansion.
            self._start_producer({**config, "batch.size": max(1, limit // 10 * 9)})

    def _start_producer(self, config: dict[str, Any]) -> None:
        self._producer = Producer(config)
        # librdkafka asks for its producer ID after 500 ms, or at the first Metadata response that
        # does not come from its bootstrap connection.
        for _ in range(2):
            self._check_existence(self._timeout_s)

    def append_record(
        self, failures: HandleFailures, value: bytes | str | None, **fields: Any
    ) -> None:
        """Blocks while the queue is full."""
        owner, name, on_failure = failures.get_thread_failures(), self._name, self._on_failure
        sequence, pending_sequences = next(self._sequences), self._pending_sequences

        def on_delivery(error: KafkaError | None, _message: Message) -> None:
            if error is not None:
                failures.record_failure(owner, convert_kafka_error(error, name))
                on_failure(failures)
            pending_sequences.discard(sequence)

        if sequence % _POLL_INTERVAL_RECORD_COUNT == 0:
            self._producer.poll(0)
        has_refreshed_metadata = False
        while True:
            try:
                with self._queue_lock:
                    if self._is_closed:
                        raise NotFoundError(f"{self._name} was dropped")
                    # Another thread can serve the delivery report before `produce` returns.
                    pending_sequences.add(sequence)
                    try:
                        self._producer.produce(self._name, value, on_delivery=on_delivery, **fields)
                    except Exception:
                        pending_sequences.discard(sequence)
                        raise
                    return
            except BufferError:
                self._producer.poll(_QUEUE_POLL_TIMEOUT_S)
                raise_failures([failures.take_own_report()])
            except KafkaException as error:
                if has_refreshed_metadata or error.args[0].code() not in self._cached_error_codes:
                    raise convert_kafka_error(error.args[0], self._name) from error
                has_refreshed_metadata = True
                self._check_existence(self._timeout_s)

    def has_queued_records(self) -> bool:
        return len(self._producer) > 0

    def wait_for_deliveries(self) -> None:
        """Waits for the records that were queued before the call, so at most for
        `message.timeout.ms`. Other threads can keep the producer's queue from ever being empty."""
        with self._queue_lock:
            sequences = self._pending_sequences.copy()
        while self._producer.flush(_QUEUE_POLL_TIMEOUT_S) > 0:
            if sequences.isdisjoint(self._pending_sequences):
                return

    def discard_records(self) -> None:
        """The queued records count as failed."""
        with self._queue_lock:
            self._is_closed = True
        self._producer.purge()
        self.wait_for_deliveries()

    def _check_existence(self, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                error = self._producer.list_topics(self._name, timeout_s).topics[self._name].error
                break
            except KafkaException as failure:
                # A node that cannot resolve the name closes the connection.
                timeout_s = deadline - time.monotonic()
                if failure.args[0].code() != KafkaError._TRANSPORT or timeout_s <= 0:
                    raise convert_kafka_error(failure.args[0], self._name) from failure
        if error and error.code() != KafkaError.LEADER_NOT_AVAILABLE:
            raise convert_kafka_error(error, self._name)
