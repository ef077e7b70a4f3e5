"""Fetch requests, fetch sessions and offset lookups."""

import pytest
from kafka.protocol.consumer import ListOffsetsRequest

from support.clients import CODECS, ConfluentClient, make_values
from support.raw import (
    EARLIEST_TIMESTAMP,
    ErrorCode,
    RawClient,
    build_batch,
    build_fetch,
    check_leader_epochs,
    decode_records,
    split_batches,
)

# Longer than the socket timeout, so that a fetch that misses its wakeup fails the test.
LONG_POLL_MS = 120_000


@pytest.mark.parametrize("version", [4, 7, 11, 12])
def test_fetch_inside_batch_returns_whole_batch(raw: RawClient, topic: str, version: int) -> None:
    raw.append_values(topic, make_values("a", 10))
    second = raw.append_values(topic, make_values("b", 10), codec="gzip")
    result = raw.connect_leader(topic).fetch_partition(topic, 15, version=version)
    assert (result.error_code, result.high_watermark) == (ErrorCode.NONE, 20)
    assert decode_records(result.records) == second


def test_backlog_does_not_wait_for_min_bytes(raw: RawClient, topic: str) -> None:
    batches = [raw.append_values(topic, [bytes(300_000)]) for _ in range(4)]
    limits = {"min_bytes": 1 << 20, "max_bytes": 1 << 20, "max_wait_ms": LONG_POLL_MS}
    connection = raw.connect_leader(topic)
    # A node clamps the wait to 30 s, so a fetch that waits must fail before then.
    connection.socket.settimeout(29)
    result = connection.fetch_partition(topic, 0, **limits)
    assert decode_records(result.records) == [batch[0] for batch in batches[:3]]


def test_size_limit_cuts_suffix_but_not_first_batch(raw: RawClient, topic: str) -> None:
    batches = [raw.append_values(topic, make_values("a", count)) for count in [10, 100, 1]]
    connection = raw.connect_leader(topic)
    for max_bytes in [1, 2000]:
        result = connection.fetch_partition(topic, 0, max_bytes=max_bytes)
        assert decode_records(result.records) == batches[0]


def test_fetch_at_and_beyond_end(raw: RawClient, topic: str) -> None:
    raw.append_values(topic, make_values("a", 3))
    connection = raw.connect_leader(topic)
    at_end, beyond_end = connection.fetch_partition(topic, 3), connection.fetch_partition(topic, 4)
    assert (at_end.error_code, at_end.records, at_end.high_watermark) == (ErrorCode.NONE, b"", 3)
    assert (beyond_end.error_code, beyond_end.records) == (ErrorCode.OFFSET_OUT_OF_RANGE, b"")


@pytest.mark.parametrize("codec", CODECS)
def test_batch_at_fork_point_is_reencoded(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str, codec: str
) -> None:
    timestamps = [1000, 3000, 2000, 5000, 4000]
    history = raw.append_values(topic, make_values("a", 5), codec=codec, timestamps=timestamps)
    confluent.create_fork(fork, topic, offsets="0:3")
    connection = raw.connect_leader(fork)
    result = connection.fetch_partition(fork, 1)

    [batch] = split_batches(result.records)
    assert (batch.records_count, batch.last_offset_delta, batch.max_timestamp) == (3, 2, 3000)
    assert CODECS[batch.compression_type] == codec
    assert (decode_records(result.records), result.high_watermark) == (history[:3], 3)
    assert connection.list_offset(fork, 3500).offset == -1


def test_timestamp_lookup_with_unordered_timestamps(raw: RawClient, topic: str) -> None:
    batches = [[50, 20, 70], [10, 60, 30], [40, 90, 80]]
    for batch in batches:
        raw.append_values(topic, make_values("a", 3), codec="zstd", timestamps=batch)
    timestamps = [timestamp for batch in batches for timestamp in batch]
    connection = raw.connect_leader(topic)
    for target in range(0, 100, 5):
        matches = (item for item in enumerate(timestamps) if item[1] >= target)
        result = connection.list_offset(topic, target)
        assert result.error_code == ErrorCode.NONE
        assert (result.offset, result.timestamp) == next(matches, (-1, -1)), target


def test_log_start_inside_batch(confluent: ConfluentClient, raw: RawClient, topic: str) -> None:
    history = raw.append_values(topic, make_values("a", 10), codec="lz4")
    confluent.delete_records(topic, 4)
    connection = raw.connect_leader(topic)
    assert connection.list_offset(topic, EARLIEST_TIMESTAMP).offset == 4
    assert connection.list_offset(topic, 0).offset == 4
    assert connection.fetch_partition(topic, 3).error_code == ErrorCode.OFFSET_OUT_OF_RANGE
    result = connection.fetch_partition(topic, 4)
    assert (decode_records(result.records), result.log_start_offset) == (history, 4)


def test_incremental_fetch_waits_on_session_partitions(raw: RawClient, topic: str) -> None:
    connection = raw.connect_leader(topic)
    session_id = connection.call(build_fetch(topic, 0, session_epoch=0)).session_id
    assert session_id != 0

    def send_incremental_fetch(epoch: int, session_id: int = session_id) -> None:
        fields = {"session_id": session_id, "session_epoch": epoch, "max_wait_ms": LONG_POLL_MS}
        connection.send_requests(build_fetch(topic, None, **fields))

    send_incremental_fetch(1)
    expected = raw.append_values(topic, [b"value"])
    assert (
        decode_records(connection.receive_response().responses[0].partitions[0].records) == expected
    )

    send_incremental_fetch(7)
    assert connection.receive_response().error_code == ErrorCode.INVALID_FETCH_SESSION_EPOCH
    send_incremental_fetch(2, session_id ^ 0x5555)
    assert connection.receive_response().error_code == ErrorCode.FETCH_SESSION_ID_NOT_FOUND


@pytest.mark.parametrize(("first_version", "second_version"), [(12, 13), (13, 12)])
def test_switch_between_topic_names_and_ids_requires_a_full_fetch(
    raw: RawClient, topic: str, first_version: int, second_version: int
) -> None:
    expected = raw.append_values(topic, [b"value"])
    topic_id = raw.describe_topic(topic).topic_id
    connection = raw.connect_leader(topic)

    def check_new_session(version: int) -> int:
        """Returns the session ID, after a full and an incremental fetch with `version`."""
        request = build_fetch(topic, 0, version=version, session_epoch=0)
        request.topics[0].topic_id = topic_id
        session_id = connection.call(request).session_id
        request = build_fetch(topic, None, version=version, session_id=session_id, session_epoch=1)
        [entry] = connection.call(request).responses
        assert entry.topic_id == topic_id if version == 13 else entry.topic == topic
        assert decode_records(entry.partitions[0].records) == expected
        return session_id

    fields = {"session_id": check_new_session(first_version), "session_epoch": 2}
    response = connection.call(build_fetch(topic, None, version=second_version, **fields))
    assert response.error_code == ErrorCode.FETCH_SESSION_TOPIC_ID_ERROR
    check_new_session(second_version)


def test_append_to_fork_ends_long_poll(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    confluent.create_fork(fork, topic)
    connection = raw.connect_leader(fork)
    connection.send_requests(build_fetch(fork, 0, max_wait_ms=LONG_POLL_MS))
    raw.append_values(topic, [b"parent"])
    expected = raw.append_values(fork, [b"own"])
    assert (
        decode_records(connection.receive_response().responses[0].partitions[0].records) == expected
    )


def test_leader_epochs_show_no_truncation(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    raw.append_values(topic, make_values("a", 10))
    confluent.create_fork(fork, topic, offsets="0:4")
    raw.append_values(fork, make_values("b", 20))
    for log in [topic, fork]:
        check_leader_epochs(raw.connect_leader(log), log)


def test_pipelined_offset_lookups_are_answered_in_order(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    raw.append_values(topic, make_values("a", 100), timestamps=range(1000, 1100))
    confluent.create_fork(fork, topic)
    connection = raw.connect_leader(fork)

    def build_lookup(index: int) -> ListOffsetsRequest:
        """Every 40th request is too large to overlap with others."""
        topic_type = ListOffsetsRequest.ListOffsetsTopic
        partitions = [
            topic_type.ListOffsetsPartition(partition_index=partition, timestamp=1000 + index)
            for partition in range(1 if index % 40 else 50)
        ]
        topics = [topic_type(name=fork, partitions=partitions)]
        return ListOffsetsRequest(version=5, replica_id=-1, topics=topics)

    connection.send_requests(*map(build_lookup, range(100)))
    offsets = [connection.receive_response().topics[0].partitions[0].offset for _ in range(100)]
    assert offsets == list(range(100))


def test_first_partition_gets_a_batch_beside_one_that_the_consumer_follows(
    confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    partition_count = 64
    confluent.create_topic(name, partition_count)
    leader_id = raw.find_leader(name)
    other = next(p for p in range(1, partition_count) if raw.find_leader(name, p) == leader_id)
    connection = raw.connect_leader(name)
    assert connection.fetch_partition(name, 0).records in (b"", None)
    followed_batch, large_batch = (
        build_batch([bytes(size)], raw.allocate_producer_id()) for size in (200_000, 900_000)
    )
    assert connection.produce_batch(name, large_batch, other).error_code == ErrorCode.NONE
    assert connection.produce_batch(name, followed_batch).error_code == ErrorCode.NONE
    request = build_fetch(name, 0, other)
    request.topics[0].partitions += build_fetch(name, 0).topics[0].partitions
    first = connection.call(request).responses[0].partitions[0]
    assert (first.partition_index, len(first.records)) == (other, len(large_batch))
