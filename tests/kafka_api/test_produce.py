"""Produce requests: deduplication, order, and refusal of invalid batches."""

import contextlib
import time

import pytest
import snappy
from kafka.codec import snappy_encode

from support.clients import ConfluentClient, ConfluentProducer, make_records, make_values
from support.raw import (
    BATCH_HEADER_SIZE,
    LATEST_TIMESTAMP,
    ErrorCode,
    RawClient,
    build_batch,
    build_metadata,
    build_produce,
    is_retriable,
    replace_payload,
)
from support.waiting import wait_until

GAP_TIMEOUT_S = 0.25


@pytest.fixture(params=["topic", "fork"])
def log(request: pytest.FixtureRequest, confluent: ConfluentClient, topic: str, fork: str) -> str:
    """Runs the test on an empty topic and on an empty fork."""
    if request.param == "topic":
        return topic
    confluent.create_fork(fork, topic)
    return fork


def test_pipelined_requests_keep_their_order(
    confluent: ConfluentClient, raw: RawClient, log: str
) -> None:
    producer_id, values = raw.allocate_producer_id(), make_values("a", 50)
    connection = raw.connect_leader(log)
    for index, value in enumerate(values):
        batch = build_batch([value], producer_id, index)
        # A request that needs no commit must not overtake the one before it.
        connection.send_requests(build_produce(log, batch), build_metadata(log))
    for index in range(len(values)):
        result = connection.receive_response().responses[0].partition_responses[0]
        assert (result.error_code, result.base_offset) == (ErrorCode.NONE, index)
        assert connection.receive_response().topics[0].name == log
    assert confluent.read_topic(log) == make_records(values)


def test_pipelined_failure_leaves_no_gap(raw: RawClient, log: str) -> None:
    producer_id = raw.allocate_producer_id()
    batches = [build_batch([b"value"], producer_id, sequence) for sequence in range(5)]
    corrupt_batches = [*batches[:2], batches[2].replace(b"value", b"VALUE"), *batches[3:]]
    connection = raw.connect_leader(log)

    def produce_batches(batches: list[bytes]) -> list[int]:
        connection.send_requests(*(build_produce(log, batch) for batch in batches))
        responses = [connection.receive_response() for _ in batches]
        return [item.responses[0].partition_responses[0].base_offset for item in responses]

    assert produce_batches(corrupt_batches) == [0, 1, -1, -1, -1]
    assert produce_batches(batches[2:]) == [2, 3, 4]


def test_duplicate_returns_original_offset(raw: RawClient, log: str) -> None:
    raw.append_values(log, make_values("other", 3))
    producer_id = raw.allocate_producer_id()
    batches = [build_batch([b"a", b"b"], producer_id, 2 * index) for index in range(5)]
    for connection in [raw.connect_leader(log), raw.connect_leader(log)]:
        results = [connection.produce_batch(log, batch) for batch in batches]
        assert [result.error_code for result in results] == [ErrorCode.NONE] * 5
        assert [result.base_offset for result in results] == [3, 5, 7, 9, 11]
    assert raw.find_offset(log, LATEST_TIMESTAMP) == 13


def test_sequence_gap_and_stale_epoch_are_refused(raw: RawClient, log: str) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(log)
    for epoch, sequence, expected in [
        (0, 1, (ErrorCode.NOT_ENOUGH_REPLICAS, -1)),
        (0, 0, (ErrorCode.NONE, 0)),
        (0, 2, (ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER, -1)),
        (1, 0, (ErrorCode.NONE, 1)),
        (0, 1, (ErrorCode.INVALID_PRODUCER_EPOCH, -1)),
    ]:
        batch = build_batch([b"value"], producer_id, sequence, epoch=epoch)
        if expected[0] == ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER:
            # At first the missing batch may be on its way, so the error is retriable.
            error_codes = [connection.produce_batch(log, batch).error_code for _ in range(3)]
            assert error_codes == [ErrorCode.NOT_ENOUGH_REPLICAS] * 3
            time.sleep(GAP_TIMEOUT_S)
        result = connection.produce_batch(log, batch)
        assert (result.error_code, result.base_offset) == expected


def test_fork_has_no_producer_state(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    batch = build_batch([b"value"], raw.allocate_producer_id())
    assert raw.connect_leader(topic).produce_batch(topic, batch).base_offset == 0
    confluent.create_fork(fork, topic)
    assert raw.connect_leader(fork).produce_batch(fork, batch).base_offset == 1


@pytest.mark.parametrize("linger_ms", [0, 100])
def test_producer_outlives_fork_name(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str, linger_ms: int
) -> None:
    history = raw.append_values(topic, make_values("history", 3))
    with contextlib.closing(confluent.open_producer(linger_ms=linger_ms)) as producer:
        for incarnation in range(3):
            confluent.create_fork(fork, topic, reuse_name=True)
            values = make_values(f"incarnation-{incarnation}", 200)
            producer.acknowledged.clear()
            for value in values:
                producer.send_value(fork, 0, value)
            producer.wait_for_outcomes(len(values))
            assert producer.errors == []
            assert producer.acknowledged == make_records(values, start=len(history))
            assert confluent.read_topic(fork) == history + producer.acknowledged
            confluent.delete_topic(fork)


def test_invalid_batches_are_refused(raw: RawClient, topic: str) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    batch = build_batch([b"value"], producer_id)
    result = connection.produce_batch(topic, batch.replace(b"value", b"VALUE"))
    assert (result.error_code, result.base_offset) == (ErrorCode.CORRUPT_MESSAGE, -1)

    for invalid_batch in [
        b"",
        batch[:-1],
        batch + batch,
        batch[:16] + b"\x01" + batch[17:],
        replace_payload(batch, "none", b"\xff" * 20),
        replace_payload(batch, "zstd", b"not a zstd frame"),
        build_batch([b"value"], producer_id, is_transactional=True),
    ]:
        result = connection.produce_batch(topic, invalid_batch)
        assert result.error_code != ErrorCode.NONE, invalid_batch
        assert result.base_offset == -1
    assert connection.produce_batch(topic, batch).base_offset == 0


@pytest.mark.storage_only
def test_misdirected_batch_has_no_offset(raw: RawClient, topic: str) -> None:
    batch = build_batch([b"value"], raw.allocate_producer_id())
    leader_id = raw.find_leader(topic)
    follower_id = next(node_id for node_id in raw.cluster.nodes if node_id != leader_id)
    for node_id, target, partition, expected_code in [
        (leader_id, "no-such-topic", 0, ErrorCode.UNKNOWN_TOPIC_OR_PARTITION),
        (leader_id, topic, 1, ErrorCode.UNKNOWN_TOPIC_OR_PARTITION),
        (leader_id, topic, -1, ErrorCode.UNKNOWN_TOPIC_OR_PARTITION),
        (follower_id, topic, 0, ErrorCode.NOT_LEADER_OR_FOLLOWER),
    ]:
        result = raw.connect_node(node_id).produce_batch(target, batch, partition)
        assert (result.error_code, result.base_offset) == (expected_code, -1)


def test_acks_zero_has_no_response(raw: RawClient, topic: str) -> None:
    connection = raw.connect_leader(topic)
    batch = build_batch([b"value"], raw.allocate_producer_id())
    connection.send_requests(build_produce(topic, batch, acks=0))
    # `call` checks that the next frame has the correlation ID of the Metadata request.
    assert connection.call(build_metadata(topic)).topics[0].name == topic
    wait_until(lambda: raw.find_offset(topic, LATEST_TIMESTAMP) == 1, "the append")


@pytest.mark.parametrize("is_fork_dropped", [False, True])
def test_acks_zero_refusal_of_a_fork_drops_no_record_of_a_topic(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str, is_fork_dropped: bool
) -> None:
    confluent.create_fork(fork, topic)
    if is_fork_dropped:
        confluent.delete_topic(fork)
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    # It is refused for the lack of a producer ID.
    refused_batch = build_batch([b"value"])
    for sequence in range(20):
        batch = build_batch([b"value"], producer_id, sequence)
        connection.send_requests(
            build_produce(fork, refused_batch, acks=0), build_produce(topic, batch, acks=0)
        )
    wait_until(lambda: raw.find_offset(topic, LATEST_TIMESTAMP) == 20, "the appends")

    # After a fork's final refusal, a connection that a topic has used stays open.
    connection = raw.connect_leader(topic)
    connection.produce_batch(topic, batch)
    connection.send_requests(build_produce(fork, refused_batch, acks=0))
    if not is_fork_dropped:
        assert connection.list_offset(topic, LATEST_TIMESTAMP).offset == 20
        connection.send_requests(build_produce(topic, refused_batch, acks=0))
    assert connection.receive_frame() is None


def test_acks_zero_error_that_no_metadata_cures_keeps_the_connection_of_a_topic(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    confluent.create_fork(fork, topic)
    connection = raw.connect_leader(topic)
    # A gap in the sequence gets the error code of a throttled fork.
    early_batch = build_batch([b"early"], raw.allocate_producer_id(), 5)
    wait_until(
        lambda: (
            connection.produce_batch(fork, early_batch).error_code == ErrorCode.NOT_ENOUGH_REPLICAS
        ),
        "the fork's refusal",
    )
    connection.produce_batch(topic, build_batch([b"value"], raw.allocate_producer_id()))
    early_batch = build_batch([b"early"], raw.allocate_producer_id(), 5)
    connection.send_requests(build_produce(fork, early_batch, acks=0))
    for _ in range(2):
        assert connection.list_offset(topic, LATEST_TIMESTAMP).offset == 1


@pytest.mark.storage_only
def test_acks_zero_append_to_a_fork_of_another_leader_ends_the_connection_of_a_topic(
    confluent: ConfluentClient, raw: RawClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 8)
    confluent.create_fork(fork, name)
    batch, node_id = build_batch([b"value"], raw.allocate_producer_id()), raw.find_leader(name)
    connection = raw.connect_node(node_id)
    connection.send_requests(build_produce(name, batch, acks=0))
    wait_until(lambda: raw.find_offset(name, LATEST_TIMESTAMP) == 1, "the topic's append")
    partition = next(index for index in range(8) if raw.find_leader(name, index) != node_id)
    connection.send_requests(build_produce(fork, batch, partition, acks=0))
    assert connection.receive_frame() is None


def test_acks_zero_refusal_of_a_topic_drops_no_later_record(raw: RawClient, topic: str) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    connection.send_requests(build_produce(topic, build_batch([b"no producer ID"]), acks=0))
    assert connection.receive_frame() is None
    connection.send_requests(build_produce(topic, build_batch([b"value"], producer_id, 0), acks=0))
    wait_until(lambda: raw.find_offset(topic, LATEST_TIMESTAMP) == 1, "the append")


def test_snappy_in_both_forms(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    values, connection = make_values("a", 10), raw.connect_leader(topic)
    for index, compress in enumerate([snappy.compress, snappy_encode]):
        batch = build_batch(values, raw.allocate_producer_id())
        batch = replace_payload(batch, "snappy", compress(batch[BATCH_HEADER_SIZE:]))
        assert connection.produce_batch(topic, batch).base_offset == 10 * index
        fork_point = 10 * index + 5
        confluent.create_fork(f"{fork}-{index}", topic, offsets=f"0:{fork_point}")
        assert confluent.read_topic(f"{fork}-{index}") == make_records(values * 2)[:fork_point]


def test_batch_without_producer_id_is_refused(raw: RawClient, log: str) -> None:
    connection = raw.connect_leader(log)
    result = connection.produce_batch(log, build_batch([b"value"]))
    assert result.error_code != ErrorCode.NONE
    assert not is_retriable(result.error_code)
    assert result.base_offset == -1
    assert "enable.idempotence=true" in result.error_message

    connection.send_requests(build_produce(log, build_batch([b"value"]), acks=0))
    assert connection.receive_frame() is None
    assert raw.find_offset(log, LATEST_TIMESTAMP) == 0


@pytest.mark.parametrize("is_required", [True, False])
def test_topic_config_admits_producer_without_idempotence(
    confluent: ConfluentClient, name: str, is_required: bool
) -> None:
    configs = {} if is_required else {"producer.idempotence.required": "false"}
    confluent.create_topic(name, configs=configs)
    config = {"bootstrap.servers": confluent.bootstrap_servers, "enable.idempotence": False}
    with contextlib.closing(ConfluentProducer(config)) as producer:
        producer.send_value(name, 0, b"value")
    expected = [] if is_required else make_records([b"value"])
    assert len(producer.errors) == int(is_required)
    assert producer.acknowledged == confluent.read_topic(name) == expected
