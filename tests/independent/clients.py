"""Stock clients that record each request and its outcome."""

import contextlib
import itertools
import socket
import time
import uuid
from collections.abc import Callable
from functools import cached_property, partial
from typing import Any

import confluent_kafka
import kafka
from confluent_kafka import (
    KafkaError,
    KafkaException,
    TopicPartition,
)
from confluent_kafka.admin import AdminClient

from independent.history import Recorder, RecordId, build_value, get_topic_name, identify_record
from independent.target import RETRIABLE_STATUSES, Response, Target, retry_query

LIBRARIES = ["confluent-kafka", "kafka-python"]
CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]
PARTITION_COUNT = 4
REQUEST_TIMEOUT_S = 4
DELIVERY_TIMEOUT_S = 90
SCAN_IDLE_TIMEOUT_S = 15
# kafka-python's TLS handshake has no timeout. Only a keepalive ends it after the node loses power.
SOCKET_OPTIONS = [
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5),
]
# kafka-python does not wrap the reset of a TLS handshake by a killed node.
CLIENT_ERRORS = (KafkaException, kafka.errors.KafkaError, ConnectionResetError)


class Session:
    """The admin client of one process, and the settings of its other clients."""

    def __init__(self, target: Target, client_id: str, recorder: Recorder) -> None:
        self.target, self.recorder = target, recorder
        confluent_config, python_config = target.build_kafka_configs()
        self.confluent_config: dict[str, Any] = {
            **confluent_config,
            "client.id": client_id,
            "reconnect.backoff.max.ms": 500,
            "socket.timeout.ms": REQUEST_TIMEOUT_S * 1000,
            "log_level": 0,
        }
        self.python_config: dict[str, Any] = {
            **python_config,
            "client_id": client_id,
            "reconnect_backoff_max_ms": 500,
            "socket_options": SOCKET_OPTIONS,
        }
        self.consumers: dict[str, confluent_kafka.Consumer] = {}

    @cached_property
    def admin(self) -> AdminClient:
        return AdminClient(self.confluent_config)

    def get_consumer(self, group: str) -> confluent_kafka.Consumer:
        """Offset calls use a consumer. The admin client's can abort the process on a timeout."""
        if group not in self.consumers:
            self.consumers[group] = self.open_confluent_consumer(group, "error")
        return self.consumers[group]

    def close(self) -> None:
        for consumer in self.consumers.values():
            consumer.close()

    def retry_request(self, send_request: Callable[[], Response]) -> Response:
        """Returns the first HTTP or MCP response that is not retriable."""

        def send_attempt() -> Response | None:
            response = send_request()
            if response[0] not in RETRIABLE_STATUSES:
                return response
            self.recorder.write_error("http", response)
            return None

        response: Response = retry_query(send_attempt)
        return response

    def query_offset(self, kind: str, log: str, partition: int, timeout_s: float) -> int | None:
        """`kind` is `start_offset` or `end_offset`. Returns None after an error."""
        item = TopicPartition(get_topic_name(log), partition)
        fields = {"log": log, "partition": partition, "start": time.monotonic()}
        try:
            offsets = self.get_consumer("offsets").get_watermark_offsets(item, timeout_s)
            if offsets is None or min(offsets) < 0:
                raise KafkaException(KafkaError(KafkaError._TIMED_OUT))
            offset: int = offsets[kind == "end_offset"]
        except KafkaException as error:
            self.recorder.write_error(kind, error, **fields)
            if error.args[0].code() != KafkaError._TIMED_OUT:
                self.refresh_metadata(log)
            return None
        self.recorder.write_event(kind, offset=offset, **fields)
        return offset

    def refresh_metadata(self, log: str) -> None:
        """Replaces librdkafka's cache entry, which can say that a reused name does not exist."""
        name, start = get_topic_name(log), time.monotonic()
        with contextlib.suppress(KafkaException):
            if (
                error := self.get_consumer("offsets")
                .list_topics(name, timeout=1)
                .topics[name]
                .error
            ):
                self.recorder.write_error("metadata", error, log=log, start=start)

    def commit_offset(self, group: str, log: str, partition: int, offset: int) -> bool:
        item = TopicPartition(get_topic_name(log), partition, offset)
        fields = {"group": group, "log": log, "partition": partition, "offset": offset}
        start = time.monotonic()
        error = None
        try:
            error = self.get_consumer(group).commit(offsets=[item], asynchronous=False)[0].error
        except KafkaException as exception:
            error = exception
        if error:
            self.recorder.write_error("commit", error)
        self.recorder.write_event("commit", start=start, is_acknowledged=not error, **fields)
        return not error

    def fetch_committed_offset(self, group: str, log: str, partition: int) -> int | None:
        request = [TopicPartition(get_topic_name(log), partition)]
        fields = {"group": group, "log": log, "partition": partition, "start": time.monotonic()}
        try:
            [item] = self.get_consumer(group).committed(request, 1)
            if item.error:
                raise KafkaException(item.error)
        except KafkaException as error:
            self.recorder.write_error("committed_offset", error)
            return None
        offset: int = max(item.offset, -1)
        self.recorder.write_event("committed_offset", offset=offset, **fields)
        return offset

    def open_confluent_consumer(
        self, group: str, offset_reset: str, protocol: str = "classic"
    ) -> confluent_kafka.Consumer:
        timeouts = {"session.timeout.ms": 6000, "heartbeat.interval.ms": 500}
        return confluent_kafka.Consumer(
            {
                **self.confluent_config,
                "group.id": group,
                "auto.offset.reset": offset_reset,
                "enable.auto.commit": False,
                "enable.partition.eof": True,
                "check.crcs": True,
                "fetch.wait.max.ms": 50,
                "fetch.error.backoff.ms": 100,
                "fetch.queue.backoff.ms": 10,
                "group.protocol": protocol,
                **(timeouts if protocol == "classic" else {}),
            }
        )

    def open_python_consumer(self, group: str | None, offset_reset: str) -> kafka.KafkaConsumer:
        return kafka.KafkaConsumer(
            **self.python_config,
            group_id=group,
            auto_offset_reset=offset_reset,
            enable_auto_commit=False,
            fetch_max_wait_ms=50,
            session_timeout_ms=6000,
            heartbeat_interval_ms=500,
            request_timeout_ms=10_000,
        )

    def scan_partition(
        self, library: str, log: str, partition: int, offset: int, limit: int | None = None
    ) -> bool:
        """Reads with a new consumer from `offset` to the end, or about `limit` records."""
        fields = {"log": log, "partition": partition, "offset": offset, "start": time.monotonic()}
        scan = Scan(get_topic_name(log), partition, offset, limit)
        try:
            if library == "kafka-python":
                with contextlib.closing(self.open_python_consumer(None, "none")) as consumer:
                    scan.read_with_python(consumer)
            else:
                with contextlib.closing(self.open_confluent_consumer("scan", "error")) as consumer:
                    scan.read_with_confluent(consumer)
        except CLIENT_ERRORS as error:
            self.recorder.write_error("scan", repr(error), **fields)
        self.recorder.write_event(
            "scan",
            library=library,
            records=scan.records,
            end_offset=scan.end_offset,
            is_out_of_range=scan.is_out_of_range,
            **fields,
        )
        return scan.end_offset is not None


class Scan:
    def __init__(self, topic: str, partition: int, offset: int, limit: int | None) -> None:
        self.topic, self.partition, self.offset, self.limit = topic, partition, offset, limit
        self.records: list[tuple[int, str]] = []
        self.end_offset: int | None = None
        self.is_out_of_range = False
        self.deadline = time.monotonic() + SCAN_IDLE_TIMEOUT_S

    def add_record(self, offset: int, value: bytes | None, timestamp_ms: int) -> None:
        self.records.append((offset, identify_record(value, timestamp_ms)))
        self.deadline = time.monotonic() + SCAN_IDLE_TIMEOUT_S

    def should_continue(self) -> bool:
        is_below_limit = self.limit is None or len(self.records) < self.limit
        return is_below_limit and time.monotonic() < self.deadline

    def read_with_confluent(self, consumer: confluent_kafka.Consumer) -> None:
        consumer.assign([TopicPartition(self.topic, self.partition, self.offset)])
        while self.should_continue():
            for message in consumer.consume(1000, 0.02):
                error = message.error()
                if not error:
                    self.add_record(message.offset(), message.value(), message.timestamp()[1])
                elif error.code() == KafkaError._PARTITION_EOF:
                    self.end_offset = message.offset()
                    return
                else:
                    self.is_out_of_range = "out of range" in error.str().lower()
                    raise KafkaException(error)

    def read_with_python(self, consumer: kafka.KafkaConsumer) -> None:
        item = kafka.TopicPartition(self.topic, self.partition)
        consumer.assign([item])
        consumer.seek(item, self.offset)
        end_offset = consumer.end_offsets([item])[item]
        while self.should_continue():
            if self.offset + len(self.records) >= end_offset:
                self.end_offset = end_offset
                return
            try:
                messages = consumer.poll(50, max_records=1000).get(item, [])
            except kafka.errors.OffsetOutOfRangeError:
                self.is_out_of_range = True
                raise
            for message in messages:
                self.add_record(message.offset, message.value, message.timestamp)


class Producer:
    """An idempotent producer of either library. It never sends a record ID twice."""

    def __init__(
        self,
        session: Session,
        library: str,
        codec: str,
        overrides: dict[str, int] | None = None,
    ) -> None:
        """`overrides` are settings of confluent-kafka."""
        self.recorder = session.recorder
        self.library = library
        self.name = uuid.uuid4().hex[:8]
        self.sequences = itertools.count()
        self.pending: set[str] = set()
        self.has_failed = False
        self.client: Any
        if library == "kafka-python":
            self.client = kafka.KafkaProducer(
                **session.python_config,
                enable_idempotence=True,
                compression_type=None if codec == "none" else codec,
                linger_ms=5,
                request_timeout_ms=REQUEST_TIMEOUT_S * 1000,
                delivery_timeout_ms=DELIVERY_TIMEOUT_S * 1000,
            )
        else:
            config = {
                "enable.idempotence": True,
                "compression.type": codec,
                "linger.ms": 5,
                "request.timeout.ms": REQUEST_TIMEOUT_S * 1000,
                "message.timeout.ms": DELIVERY_TIMEOUT_S * 1000,
                **(overrides or {}),
            }
            self.client = confluent_kafka.Producer({**session.confluent_config, **config})

    def send_record(self, log: str, partition: int, timestamp_ms: int) -> None:
        record_id = RecordId(log, partition, self.name, next(self.sequences), timestamp_ms).encode()
        topic, value = get_topic_name(log), build_value(record_id)
        self.recorder.write_event("send", id=record_id)
        self.pending.add(record_id)
        on_outcome = partial(self.record_outcome, record_id)
        try:
            if self.library == "kafka-python":
                future = self.client.send(
                    topic, value, partition=partition, timestamp_ms=timestamp_ms
                )
                future.add_callback(lambda metadata: on_outcome(None, metadata.offset))
                future.add_errback(lambda error: on_outcome(error, None))
            else:
                self.client.produce(
                    topic,
                    value,
                    partition=partition,
                    timestamp=timestamp_ms,
                    on_delivery=lambda error, message: on_outcome(error, message.offset()),
                )
        except (*CLIENT_ERRORS, BufferError) as error:
            on_outcome(error, None)

    def record_outcome(self, record_id: str, error: object, offset: int | None) -> None:
        if error is None:
            self.recorder.write_event("acknowledgement", id=record_id, offset=offset)
        else:
            self.has_failed = True
            self.recorder.write_error("send", f"{self.library}: {error!r}", id=record_id)
        self.pending.discard(record_id)

    def poll_outcomes(self, timeout_s: float) -> None:
        if self.library == "kafka-python":
            time.sleep(timeout_s)
            return
        try:
            self.client.poll(timeout_s)
        except KafkaException as error:
            self.has_failed = True
            self.recorder.write_error("poll", error)

    def close(self) -> None:
        deadline = time.monotonic() + DELIVERY_TIMEOUT_S
        while self.pending and time.monotonic() < deadline:
            self.poll_outcomes(0.005)
        if self.library == "kafka-python":
            self.client.close(1)
        self.client = None
