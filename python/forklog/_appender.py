"""Appends records to one topic or fork through an idempotent Kafka producer."""

from typing import Any

from confluent_kafka import KafkaError, KafkaException, Message, Producer

from forklog._settings import Settings
from forklog.errors import DeliveryError, ForklogError, convert_kafka_error

_QUEUE_POLL_TIMEOUT_S = 0.01


class Appender:
    """It lives no longer than its fork, because librdkafka never forgets a topic."""

    def __init__(self, settings: Settings, name: str) -> None:
        self._name = name
        self._errors: list[ForklogError] = []
        errors = self._errors

        def record_failure(error: KafkaError, _message: Message) -> None:
            errors.append(convert_kafka_error(error, name))

        self._producer = Producer(
            {
                # The default of the Java client, the `forklog` command and the HTTP API.
                "partitioner": "murmur2_random",
                "message.timeout.ms": int(settings.timeout_s * 1000),
                "queue.buffering.max.kbytes": 64 << 10,
                **settings.kafka_config,
                "enable.idempotence": True,
                "delivery.report.only.error": True,
                "on_delivery": record_failure,
            }
        )
        # librdkafka asks for its producer ID after 500 ms, or at the first Metadata response that
        # does not come from its bootstrap connection.
        for _ in range(2):
            self._check_existence(settings.timeout_s)

    def append_record(self, value: bytes | str | None, **fields: Any) -> None:
        """Blocks while the queue is full."""
        while True:
            try:
                return self._producer.produce(self._name, value, **fields)
            except BufferError:
                self._producer.poll(_QUEUE_POLL_TIMEOUT_S)
                self._raise_failures()
            except KafkaException as error:
                raise convert_kafka_error(error.args[0], self._name) from error

    def flush(self) -> None:
        # `message.timeout.ms` bounds this.
        self._producer.flush()
        self._raise_failures()

    def discard_records(self) -> None:
        self._producer.purge()
        self._producer.poll(0)
        self._errors.clear()

    def _check_existence(self, timeout_s: float) -> None:
        try:
            error = self._producer.list_topics(self._name, timeout_s).topics[self._name].error
        except KafkaException as failure:
            raise convert_kafka_error(failure.args[0], self._name) from failure
        if error and error.code() != KafkaError.LEADER_NOT_AVAILABLE:
            raise convert_kafka_error(error, self._name)

    def _raise_failures(self) -> None:
        if errors := self._errors.copy():
            del self._errors[: len(errors)]
            message = f"{len(errors)} records were not acknowledged; the first: {errors[0]}"
            raise DeliveryError(message) from errors[0]
