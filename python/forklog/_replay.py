"""Reads offset ranges of one topic or fork through a Kafka consumer."""

import contextlib
import math
import operator
import threading
import time
from collections.abc import Callable, Generator
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

from forklog._processes import check_process
from forklog._settings import Settings
from forklog.errors import ForklogError, UnavailableError, convert_kafka_error
from forklog.models import Record

_BATCH_RECORD_COUNT = 2000
_POLL_TIMEOUT_S = 1
# librdkafka reports no error while it looks for a topic that it has read before.
_EXISTENCE_CHECK_INTERVAL_S = 5
_PARTITION_CHECK_INTERVAL_S = 5
_RENEWAL_INTERVAL_S = 1
_CONSUMER_CONFIG = {
    # librdkafka requires a group ID. The consumer neither joins it nor commits.
    "group.id": "forklog-replay",
    "enable.auto.commit": False,
    "enable.auto.offset.store": False,
    "auto.offset.reset": "error",
    # By default a full prefetch queue stops fetching for a whole second.
    "fetch.queue.backoff.ms": 5,
    "fetch.error.backoff.ms": 50,
}
_MISSING_TOPIC_CODES = {
    KafkaError._AUTO_OFFSET_RESET,
    KafkaError._LOG_TRUNCATION,
    KafkaError._UNKNOWN_TOPIC,
    KafkaError._UNKNOWN_PARTITION,
    KafkaError.UNKNOWN_TOPIC_OR_PART,
    KafkaError.UNKNOWN_TOPIC_ID,
}
# For a name that is not UTF-8, `headers()` returns a corrupt list and leaves an exception set. The
# interpreter stops checking for that once it has specialized a direct call.
_get_headers = operator.methodcaller("headers")


def replay_ranges(
    settings: Settings,
    name: str,
    ranges: dict[int, range],
    is_following: bool,
    follows_new_partitions: bool,
    check_existence: Callable[[], object],
    read_record: Callable[[int, int], Record],
) -> Generator[Record, None, None]:
    """With `is_following`, the ranges have no end. With `follows_new_partitions`, each added
    partition is inserted into `ranges`.

    `check_existence` raises if the log that `ranges` belong to is gone. `read_record` takes a
    partition and an offset, and reads a record that confluent-kafka cannot decode.
    """
    end_offsets = {
        index: math.inf if is_following else offsets.stop
        for index, offsets in ranges.items()
        if offsets or is_following
    }
    if not end_offsets:
        return
    check_process()
    # A range can end in offsets without records, and only this event tells that they were read.
    config = {**_CONSUMER_CONFIG, **settings.kafka_config, "enable.partition.eof": not is_following}
    with contextlib.closing(Consumer(config)) as consumer:
        consumer.assign([TopicPartition(name, index, ranges[index].start) for index in end_offsets])
        idle_time_s = 0
        stop_error: ForklogError | None = None
        checked_epochs: set[int | None] = set()
        has_unchecked_end = False
        paused_indexes: set[int] = set()
        partition_check_time = time.monotonic()
        while end_offsets:
            check_age_s = time.monotonic() - partition_check_time
            if follows_new_partitions and check_age_s >= _PARTITION_CHECK_INTERVAL_S:
                for index in _list_partitions(consumer, name) - ranges.keys():
                    ranges[index], end_offsets[index] = range(0), math.inf
                    consumer.incremental_assign([TopicPartition(name, index, 0)])
                partition_check_time = time.monotonic()
            messages: list[Any] = consumer.consume(_BATCH_RECORD_COUNT, 0)
            if not messages and (message := consumer.poll(_POLL_TIMEOUT_S)) is not None:
                messages = [message]
            idle_time_s = 0 if messages else idle_time_s + _POLL_TIMEOUT_S
            if idle_time_s and idle_time_s % _EXISTENCE_CHECK_INTERVAL_S == 0:
                check_existence()
            if idle_time_s >= settings.timeout_s and not is_following:
                raise UnavailableError(f"{name}: no record arrived for {idle_time_s} s")
            for message in messages:
                index, offset, error = message.partition(), message.offset(), message.error()
                if offset is not None and offset >= end_offsets.get(index, math.inf):
                    del end_offsets[index]
                    # An event has no epoch, so its offset can be that of a later log of the name.
                    has_unchecked_end |= bool(error)
                if error and error.code() == KafkaError._PARTITION_EOF:
                    continue
                if (
                    error
                    and error.code() == KafkaError.POLICY_VIOLATION
                    and (is_following or index not in end_offsets)
                ):
                    # A stopped fork refuses a fetch at the end of a partition.
                    consumer.pause([TopicPartition(name, index)])
                    if end_offsets.pop(index, None) is not None:
                        stop_error = convert_kafka_error(error, name)
                    continue
                if error and error.code() == KafkaError.GROUP_AUTHORIZATION_FAILED:
                    # librdkafka looks for the group's coordinator, although fetching needs none.
                    continue
                if error:
                    if error.code() in _MISSING_TOPIC_CODES:
                        check_existence()
                    raise convert_kafka_error(error, name)
                if message.leader_epoch() not in checked_epochs:
                    # The epoch identifies a log, so this happens once unless `name` is reused.
                    check_existence()
                    checked_epochs.add(message.leader_epoch())
                if (end_offset := end_offsets.get(index)) is None:
                    if index not in paused_indexes:
                        paused_indexes.add(index)
                        consumer.pause([TopicPartition(name, index)])
                    continue
                if offset + 1 == end_offset:
                    del end_offsets[index]
                yield _convert_message(message) or read_record(index, offset)
        if has_unchecked_end:
            check_existence()
        if stop_error:
            raise stop_error


def renew_during_iteration(
    records: Generator[Record, None, None], renew_lease: Callable[[int], object]
) -> Generator[Record, None, None]:
    """Yields `records`, and calls `renew_lease` with a record's partition about once a second.

    No other request renews a fork's lease while records come from a page or a full prefetch queue.
    The call runs on another thread, so that a failed node delays no record. Its error, unless that
    is an outage, is raised before a later record.
    """
    errors: list[ForklogError] = []

    def run_renewal(index: int) -> None:
        try:
            renew_lease(index)
        except UnavailableError:
            pass
        except ForklogError as error:
            errors.append(error)

    with contextlib.closing(records):
        renewal_time, thread = time.monotonic(), None
        for record in records:
            is_due = time.monotonic() - renewal_time >= _RENEWAL_INTERVAL_S
            if is_due and not (thread and thread.is_alive()):
                renewal_time = time.monotonic()
                thread = threading.Thread(target=run_renewal, args=(record.partition,), daemon=True)
                thread.start()
            if errors:
                raise errors[0]
            yield record


def _list_partitions(consumer: Consumer, name: str) -> set[int]:
    """Returns no index if the Metadata request fails."""
    try:
        return set(consumer.list_topics(name, _POLL_TIMEOUT_S).topics[name].partitions)
    except KafkaException:
        return set()


def _convert_message(message: Any) -> Record | None:
    """Returns `None` if a header's name is not UTF-8."""
    try:
        headers = _get_headers(message) or []
    except (SystemError, UnicodeDecodeError):
        return None
    index, offset, timestamp_ms = message.partition(), message.offset(), message.timestamp()[1]
    return Record(index, offset, timestamp_ms, message.key(), message.value(), headers)
