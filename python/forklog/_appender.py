"""Appends records to one topic or fork through an idempotent Kafka producer."""

import contextlib
import threading
import time
from typing import Any

from confluent_kafka import KafkaError, KafkaException

from forklog._deliveries import POLL_TIMEOUT_S, Delivery, TrackedProducer
from forklog._failures import HandleFailures
from forklog._http import HttpApi
from forklog._log_configs import (
    DESCRIPTION_TIMEOUT_S,
    LogConfigs,
    confirm_log_configs,
    fetch_log_configs,
)
from forklog._settings import Settings
from forklog.errors import (
    InvalidArgumentError,
    UnavailableError,
    convert_kafka_error,
)

_METADATA_INTERVAL_S = 5
# Each attempt to read the configs without the controller blocks the appends until its timeout.
_CONFIG_RETRY_INTERVAL_S = 60
# A topic can gain partitions. librdkafka would derive a `metadata.max.age.ms` of 15 s from this
# interval, and then stop sending while a Metadata request hangs.
_TOPIC_CONFIG = {
    "topic.metadata.refresh.interval.ms": _METADATA_INTERVAL_S * 1000,
    "metadata.max.age.ms": 900_000,
}
_METADATA_ERROR_CODES = (KafkaError._UNKNOWN_TOPIC, KafkaError._UNKNOWN_PARTITION)
# librdkafka's default `batch.size`.
_DEFAULT_BATCH_BYTES = 1_000_000
# The Java client's default, for a log whose `max.message.bytes` is not known yet.
_SMALL_BATCH_BYTES = 16_384
# librdkafka's name for each value of the config `partitioner`.
_PARTITIONERS = {"murmur2": "murmur2_random", "crc32": "consistent_random", "fnv1a": "fnv1a_random"}


def _bind_to_fork(fork_id: int | None) -> dict[str, str]:
    """A Produce request has only a name. With these properties, no other log accepts it."""
    if fork_id is None:
        return {}
    return {"client.software.name": "forklog-python", "client.software.version": f"fork-{fork_id}"}


class Appender:
    """It lives no longer than its fork, because librdkafka never forgets a topic."""

    def __init__(self, settings: Settings, api: HttpApi, name: str, fork_id: int | None) -> None:
        self._settings = settings
        self._api = api
        self._name = name
        # A topic can gain partitions or be created again, unlike the fork `fork_id`.
        self._cached_error_codes = _METADATA_ERROR_CODES if fork_id is None else ()
        self._config = {
            "message.timeout.ms": int(settings.timeout_s * 1000),
            "queue.buffering.max.kbytes": 64 << 10,
            **(_TOPIC_CONFIG if fork_id is None else {}),
            **settings.kafka_config,
            "enable.idempotence": True,
            "delivery.report.only.error": False,
            **_bind_to_fork(fork_id),
        }
        # It guards the attributes below. No future is completed under it.
        self._lock = threading.Lock()
        self._producer: TrackedProducer | None = None
        self._log_configs: LogConfigs | None = None
        self._config_expiry_time = 0.0
        # Those of `_producer`.
        self._partitioner: str | None = None
        self._properties: dict[str, Any] = {}
        self._partition_count = 0
        self._metadata_time = 0.0

    def append_record(
        self,
        failures: HandleFailures,
        value: bytes | str | None,
        partitioner: str | None,
        **fields: Any,
    ) -> Delivery:
        """Blocks while the queue is full."""
        has_refreshed_metadata = False
        while True:
            with self._lock:
                producer = self._producer or self._start_producer()
                if self._log_configs is None and time.monotonic() >= self._config_expiry_time:
                    self._refresh_log_configs()
                    producer = self._update_producer(producer, self._partitioner)
                if fields["key"] is not None and fields["partition"] == -1:
                    producer, fields["partition"] = self._route_key(
                        producer, fields["key"], partitioner
                    )
                try:
                    with contextlib.suppress(BufferError):
                        return producer.queue_record(failures, value, fields)
                except KafkaException as error:
                    code = error.args[0].code()
                    if has_refreshed_metadata or code not in self._cached_error_codes:
                        raise convert_kafka_error(error.args[0], self._name) from error
                    has_refreshed_metadata = True
                    self._refresh_metadata(producer, self._settings.timeout_s)
                    continue
            failures.raise_failures(includes_other_handles=False)
            time.sleep(POLL_TIMEOUT_S)

    def has_queued_records(self) -> bool:
        return (producer := self._producer) is not None and producer.has_queued_records()

    def has_pending_deliveries(self) -> bool:
        return (producer := self._producer) is not None and producer.has_pending_deliveries()

    def wait_for_deliveries(self) -> None:
        if producer := self._producer:
            producer.wait_for_deliveries()

    def wait_for_record(self, future: Delivery) -> None:
        if producer := self._producer:
            producer.wait_for_record(future)

    def discard_records(self) -> None:
        """The queued records count as failed."""
        with self._lock:
            if not (producer := self._producer):
                return
            producer.client.purge()
            producer.wait_for_reports()
            self._producer = None
        producer.wait_for_deliveries()

    def stop_producer(self) -> None:
        """Delivers the queued records and ends the producer's threads, unless another thread goes
        on appending. The next append starts another producer."""
        self.wait_for_deliveries()
        with self._lock:
            if not (producer := self._producer) or producer.has_queued_records():
                return
            self._producer = None
        producer.join_poller()

    def _start_producer(self) -> TrackedProducer:
        # It raises the errors of the login and of the name, which `fetch_log_configs` ignores.
        producer = self._create_producer({})
        self._refresh_log_configs()
        self._partitioner = self._log_configs.partitioner if self._log_configs else None
        self._properties = self._select_properties(self._partitioner)
        self._producer = self._create_producer(self._properties) if self._properties else producer
        return self._producer

    def _update_producer(
        self, producer: TrackedProducer, partitioner: str | None
    ) -> TrackedProducer:
        """Replaces `producer` if `partitioner` or the log's configs need other properties."""
        properties = self._select_properties(partitioner)
        if properties != self._properties:
            # The earlier records stay first.
            producer.wait_for_reports()
            producer = self._producer = self._create_producer(properties)
            self._partitioner, self._properties = partitioner, properties
        return producer

    def _refresh_log_configs(self) -> None:
        """Without an answer, the known configs stay in use."""
        deadline = time.monotonic() + DESCRIPTION_TIMEOUT_S / 2
        configs = fetch_log_configs(self._settings, self._name)
        self._log_configs = configs or self._log_configs
        # The request for a topic that is about to be recreated fails at once.
        has_timed_out = configs is None and time.monotonic() > deadline
        interval_s = _CONFIG_RETRY_INTERVAL_S if has_timed_out else _METADATA_INTERVAL_S
        self._config_expiry_time = time.monotonic() + interval_s

    def _select_properties(self, partitioner: str | None) -> dict[str, Any]:
        properties: dict[str, Any] = {}
        if partitioner:
            properties["partitioner"] = _PARTITIONERS[partitioner]
        if self._log_configs is None:
            properties["batch.size"] = _SMALL_BATCH_BYTES
        elif self._log_configs.max_batch_bytes < _DEFAULT_BATCH_BYTES:
            # librdkafka splits no refused batch. A tenth is left for a codec's expansion.
            properties["batch.size"] = max(1, self._log_configs.max_batch_bytes // 10 * 9)
        return properties

    def _create_producer(self, defaults: dict[str, Any]) -> TrackedProducer:
        producer = TrackedProducer(self._name, defaults | self._config)
        # librdkafka asks for its producer ID after 500 ms, or at the first Metadata response that
        # does not come from its bootstrap connection.
        for _ in range(2):
            self._refresh_metadata(producer, self._settings.timeout_s)
        return producer

    def _route_key(
        self, producer: TrackedProducer, key: bytes | str, named_partitioner: str | None
    ) -> tuple[TrackedProducer, int]:
        """Returns a producer and the partition of `key`, which is -1 if the producer selects it."""
        if "partitioner" in self._config:
            if named_partitioner:
                raise InvalidArgumentError("give partitioner here or in kafka_config, not in both")
            return producer, -1
        partitioner = self._select_partitioner(producer, named_partitioner)
        # librdkafka would spread empty keys. Their CRC32 is 0.
        if partitioner is None or (partitioner == "crc32" and not key):
            return self._update_producer(producer, self._partitioner), 0
        return self._update_producer(producer, partitioner), -1

    def _select_partitioner(self, producer: TrackedProducer, named: str | None) -> str | None:
        """Returns `None` if the log has no partitioner and one partition."""
        # A fork that has inherited no partitioner follows that of its topic.
        if time.monotonic() >= self._config_expiry_time:
            self._refresh_log_configs()
        configured = self._log_configs.partitioner if self._log_configs else None
        if named is not None and named not in _PARTITIONERS:
            raise InvalidArgumentError(f"partitioner must be murmur2, crc32 or fnv1a: {named!r}")
        if not (named or configured) and self._has_one_partition(producer):
            return None
        if not (named or configured) or (named and configured not in (None, named)):
            # A refusal must not rest on an earlier value.
            self._log_configs = confirm_log_configs(self._settings, self._api, self._name)
            configured = self._log_configs.partitioner
        if named and configured not in (None, named):
            raise InvalidArgumentError(
                f"partitioner is {named}, but {self._name} has the config partitioner={configured}"
            )
        if not (named or configured):
            raise InvalidArgumentError(
                f"the partition of a key is unknown, because {self._name} has no config "
                "partitioner: set it on the topic, or pass partitioner or partition. Use murmur2 "
                "for the Java client and kafka-python, crc32 for librdkafka, or fnv1a for sarama"
            )
        return named or configured

    def _has_one_partition(self, producer: TrackedProducer) -> bool:
        if time.monotonic() - self._metadata_time >= _METADATA_INTERVAL_S:
            # Without an answer, the known count stays in use.
            with contextlib.suppress(UnavailableError):
                self._refresh_metadata(producer, DESCRIPTION_TIMEOUT_S)
            self._metadata_time = time.monotonic()
        return self._partition_count == 1

    def _refresh_metadata(self, producer: TrackedProducer, timeout_s: float) -> None:
        """Raises if the log does not exist."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                topic = producer.client.list_topics(self._name, timeout_s).topics[self._name]
                break
            except KafkaException as failure:
                # A node that cannot resolve the name closes the connection.
                timeout_s = deadline - time.monotonic()
                if failure.args[0].code() != KafkaError._TRANSPORT or timeout_s <= 0:
                    raise convert_kafka_error(failure.args[0], self._name) from failure
        if topic.error and topic.error.code() != KafkaError.LEADER_NOT_AVAILABLE:
            raise convert_kafka_error(topic.error, self._name)
        self._partition_count, self._metadata_time = len(topic.partitions), time.monotonic()
