"""Gaps in a producer's sequence, new epochs, and the reaction of stock clients to the answers."""

import contextlib
import threading
import time
from pathlib import Path

import confluent_kafka
import pytest
from kafka.protocol.metadata import ApiVersionsRequest

from support.clients import Client, ConfluentClient, ConfluentProducer, make_records, make_values
from support.cluster import Cluster, run_cluster
from support.proxy import Forward, add_length, run_proxy, set_error_code
from support.raw import Connection, ErrorCode, RawClient, build_batch, build_produce
from support.waiting import TIMEOUT_S

GAP_REPORT_DELAY_S = 5


def open_producer(
    bootstrap_servers: str, settings: dict[str, int]
) -> contextlib.closing[ConfluentProducer]:
    config = {"enable.idempotence": True, **settings}
    return contextlib.closing(ConfluentProducer({"bootstrap.servers": bootstrap_servers, **config}))


def produce_batches(connection: Connection, log: str, *batches: bytes) -> list[tuple[int, int]]:
    """Pipelines `batches`, and returns the error code and the offset of each."""
    connection.send_requests(*(build_produce(log, batch) for batch in batches))
    results = [connection.receive_response().responses[0].partition_responses[0] for _ in batches]
    return [(result.error_code, result.base_offset) for result in results]


def corrupt_batch(batch: bytes) -> bytes:
    return batch.replace(b"value", b"VALUE")


@pytest.mark.parametrize("history", ["none", "in-fork", "in-dropped-fork"])
def test_overtaking_batch_duplicates_no_other_partition(
    cluster: Cluster, confluent: ConfluentClient, topic: str, fork: str, history: str
) -> None:
    """As in a failover, the leader gets a batch of `fork` without its predecessor, while a stored
    batch of `topic` is unacknowledged."""
    stored, second_sent, first_refused, fork_delivered = (threading.Event() for _ in range(4))

    def handle_produce(request: bytes, forward: Forward) -> bytes:
        if b"stored-value" in request and not fork_delivered.is_set():
            response = forward(request)
            stored.set()
            return set_error_code(response, topic, ErrorCode.REQUEST_TIMED_OUT)
        if b"first-value" in request and not first_refused.is_set():
            second_sent.wait(TIMEOUT_S)
            first_refused.set()
            name, other_name = fork.encode(), fork.upper().encode()
            response = forward(request.replace(name, other_name)).replace(other_name, name)
            return set_error_code(response, fork, ErrorCode.NOT_LEADER_OR_FOLLOWER)
        return forward(request)

    def on_request(request: bytes) -> None:
        if b"second-value" in request:
            second_sent.set()

    confluent.create_fork(fork, topic)
    with (
        run_proxy(cluster, handle_produce, on_request) as address,
        open_producer(address, {"batch.num.messages": 1}) as producer,
    ):
        if history != "none":
            producer.send_value(fork, 0, b"earlier-value")
            producer.wait_for_outcomes(1)
            producer.acknowledged.clear()
        if history == "in-dropped-fork":
            confluent.delete_topic(fork)
            confluent.create_fork(fork, topic, reuse_name=True)
        producer.send_value(topic, 0, b"stored-value")
        assert stored.wait(TIMEOUT_S)
        producer.send_value(fork, 0, b"first-value")
        producer.send_value(fork, 0, b"second-value")
        producer.wait_for_outcomes(2)
        fork_delivered.set()

    earlier_values = [b"earlier-value"] if history == "in-fork" else []
    expected = make_records([*earlier_values, b"first-value", b"second-value"])
    assert confluent.read_topic(topic) == make_records([b"stored-value"])
    assert confluent.read_topic(fork) == expected
    assert producer.acknowledged == expected[-2:] + make_records([b"stored-value"])


def test_gap_stays_retriable_while_its_predecessor_fails(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    producer_id = raw.allocate_producer_id()
    # The fork would accept any sequence after a confirmed gap.
    confluent.create_fork(fork, topic)
    confluent.delete_topic(fork)
    confluent.create_fork(fork, topic, reuse_name=True)
    first, second = (build_batch([b"value"], producer_id, sequence) for sequence in range(2))
    connection, deadline = raw.connect_leader(fork), time.monotonic() + GAP_REPORT_DELAY_S + 0.5
    refusal = (ErrorCode.NOT_ENOUGH_REPLICAS, -1)
    while time.monotonic() < deadline:
        results = produce_batches(connection, fork, second, corrupt_batch(first), second)
        assert results == [refusal, (ErrorCode.CORRUPT_MESSAGE, -1), refusal]
        time.sleep(0.1)
    assert produce_batches(connection, fork, first, second) == [(0, 0), (0, 1)]


def test_librdkafka_reports_no_missing_batch_under_a_reused_name(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    """The first batch does not reach the log until later ones are acknowledged."""
    first_released = threading.Event()

    def handle_produce(request: bytes, forward: Forward) -> bytes:
        if b"first-value" not in request or first_released.is_set():
            return forward(request)
        name, other_name = topic.encode(), topic.upper().encode()
        response = forward(request.replace(name, other_name)).replace(other_name, name)
        return set_error_code(response, topic, ErrorCode.NOT_ENOUGH_REPLICAS)

    with (
        run_proxy(cluster, handle_produce, lambda _: None) as address,
        open_producer(address, {"batch.num.messages": 1}) as producer,
    ):
        producer.send_value(topic, 0, b"earlier-value")
        producer.wait_for_outcomes(1)
        producer.acknowledged.clear()
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        for value in (b"first-value", b"second-value", b"third-value"):
            producer.send_value(topic, 0, value)
        producer.wait_for_outcomes(2)
        first_released.set()
        producer.wait_for_outcomes(3)
        producer.send_value(topic, 0, b"later-value")
    assert producer.errors == [confluent_kafka.KafkaError.INVALID_RECORD]
    expected = make_records([b"second-value", b"third-value", b"later-value"], start=1)
    assert confluent.read_topic(topic) == producer.acknowledged == expected


@pytest.mark.parametrize(
    ("software_name", "software_version"),
    [("librdkafka", "1.9.2"), ("confluent-kafka-go", "2.3.0"), ("wrapper", "1-rdkafka-2.0.2")],
)
def test_librdkafka_skips_no_sequence_with_an_old_produce_version(
    raw: RawClient, topic: str, software_name: str, software_version: str
) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    connection.call(
        ApiVersionsRequest(
            version=3, client_software_name=software_name, client_software_version=software_version
        )
    )

    def produce_sequence(sequence: int) -> int:
        request = build_produce(topic, build_batch([b"value"], producer_id, sequence), version=7)
        return connection.call(request).responses[0].partition_responses[0].base_offset

    assert produce_sequence(0) == 0
    assert {produce_sequence(sequence) for sequence in [*[2] * 8, *range(3, 12)]} == {-1}
    assert [produce_sequence(sequence) for sequence in (1, 2)] == [1, 2]


def test_producer_newer_than_reused_name_must_start_at_zero(
    confluent: ConfluentClient, raw: RawClient, topic: str
) -> None:
    confluent.delete_topic(topic)
    confluent.create_topic(topic)
    # A producer ID has a resolution of 1 s, and clocks may differ by 1 s.
    time.sleep(2.2)
    batch = build_batch([b"value"], raw.allocate_producer_id(), 1)
    connection = raw.connect_leader(topic)
    for _ in range(6):
        assert connection.produce_batch(topic, batch).base_offset == -1
        time.sleep(0.1)


def test_producer_continues_on_recreated_topic(client: Client, topic: str) -> None:
    with contextlib.closing(client.open_producer()) as producer:
        producer.send_value(topic, 0, b"old")
        producer.wait_for_outcomes(1)
        client.delete_topic(topic)
        client.create_topic(topic)
        producer.send_value(topic, 0, b"new")
    assert producer.errors == []
    assert client.read_topic(topic) == producer.acknowledged[1:] == make_records([b"new"], start=1)


def test_stored_batch_is_not_acknowledged_before_its_predecessor(
    raw: RawClient, topic: str
) -> None:
    """librdkafka would report the predecessor as delivered, without an offset."""
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    batches = [build_batch([b"value"], producer_id, sequence) for sequence in range(5)]
    expected = [(ErrorCode.NONE, offset) for offset in range(5)]
    assert produce_batches(connection, topic, *batches[:3]) == expected[:3]
    results = produce_batches(connection, topic, corrupt_batch(batches[0]), *batches[1:])
    assert results[1:] == [(ErrorCode.REQUEST_TIMED_OUT, -1)] * 4
    assert produce_batches(connection, topic, *batches) == expected


def test_delivery_timeouts_duplicate_no_record(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    """After each timeout, librdkafka resends its other records in a new epoch."""
    recovered = threading.Event()

    def handle_produce(request: bytes, forward: Forward) -> bytes:
        response = forward(request)
        return (
            response
            if recovered.is_set()
            else set_error_code(response, topic, ErrorCode.REQUEST_TIMED_OUT)
        )

    with (
        run_proxy(cluster, handle_produce, lambda _: None) as address,
        open_producer(address, {"message.timeout.ms": 3000}) as producer,
    ):
        for value in make_values("a", 4):
            producer.send_value(topic, 0, value)
            time.sleep(0.7)
        producer.wait_for_outcomes(1)
        recovered.set()
        producer.wait_for_outcomes(4)
        producer.send_value(topic, 0, b"later")
    records = confluent.read_topic(topic)
    assert len({record.value for record in records}) == len(records)
    assert records[-1].value == b"later" and set(producer.acknowledged) <= set(records)


@pytest.mark.parametrize("mode", ["severed", "continuous"])
def test_new_epoch_cannot_repeat_stored_record(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str, mode: str
) -> None:
    raw.append_values(topic, [b"inherited"])
    confluent.create_fork(fork, topic, mode=mode)
    producer_id, values = raw.allocate_producer_id(), make_values("a", 8)

    def produce_values(epoch: int, sequence: int, indexes: range) -> int:
        selected = [values[index] for index in indexes]
        batch = build_batch(
            selected, producer_id, sequence, epoch=epoch, codec="gzip", timestamps=indexes
        )
        # A client that has missed a response reconnects.
        return raw.connect_leader(fork).produce_batch(fork, batch).error_code

    for start in (0, 3):
        raw.append_values(topic, [b"parent"] * 5)
        assert produce_values(0, start, range(start, start + 3)) == ErrorCode.NONE
    for start in range(6):
        for count in (2, 3):
            assert produce_values(1, 0, range(start, start + count)) == ErrorCode.INVALID_RECORD
    for _ in range(2):
        assert produce_values(1, 0, range(6, 8)) == ErrorCode.NONE
    assert [
        record.value for record in confluent.read_topic(fork) if record.value in values
    ] == values


def test_librdkafka_goes_on_after_a_purge_under_a_reused_name(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    with open_producer(cluster.bootstrap_servers, {"linger.ms": 500}) as producer:
        producer.send_value(topic, 0, b"old")
        producer.wait_for_outcomes(1)
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        producer.send_value(topic, 0, b"first")
        producer.wait_for_outcomes(2)
        producer.send_value(topic, 0, b"purged")
        time.sleep(0.1)
        producer.producer.purge()
        time.sleep(1)
        producer.wait_for_outcomes(3)
        producer.send_value(topic, 0, b"second")
    assert {error.code() for error in producer.errors} == {confluent_kafka.KafkaError._PURGE_QUEUE}
    expected = make_records([b"first", b"second"], start=1)
    assert confluent.read_topic(topic) == producer.acknowledged[1:] == expected


@pytest.mark.xfail(strict=True, reason="librdkafka fails a whole batch for one resent record")
def test_new_records_do_not_fail_with_a_resent_one(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    """A stored batch has two records, whose delivery timeouts are 2 s apart."""
    has_timed_out = threading.Event()

    def handle_produce(request: bytes, forward: Forward) -> bytes:
        response = forward(request)
        if has_timed_out.is_set() or b"first-value" not in request:
            return response
        return set_error_code(response, topic, ErrorCode.REQUEST_TIMED_OUT)

    settings = {"message.timeout.ms": 7000, "linger.ms": 2500, "retry.backoff.max.ms": 250}
    values = make_values("new", 100)
    with (
        run_proxy(cluster, handle_produce, lambda _: None) as address,
        open_producer(address, settings) as producer,
    ):
        producer.send_value(topic, 0, b"first-value")
        time.sleep(2)
        producer.send_value(topic, 0, b"second-value")
        time.sleep(4.9)
        for value in values:
            producer.send_value(topic, 0, value)
        producer.wait_for_outcomes(1)
        has_timed_out.set()
    assert producer.errors == [confluent_kafka.KafkaError._MSG_TIMED_OUT] * 2
    expected = make_records([b"first-value", b"second-value", *values])
    assert confluent.read_topic(topic) == expected and producer.acknowledged == expected[2:]


def test_librdkafka_reports_the_offset_of_a_batch_whose_successor_is_answered_first(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    """As in a failover, the first batch is stored through another connection, and is refused on
    the one that carries the second."""
    second_sent, first_stored = threading.Event(), threading.Event()

    def handle_produce(request: bytes, forward: Forward) -> bytes:
        if b"first-value" not in request or first_stored.is_set():
            return forward(request)
        second_sent.wait(TIMEOUT_S)
        with contextlib.closing(RawClient(cluster)) as raw:
            connection = raw.connect_leader(topic)
            connection.socket.sendall(add_length(request))
            response = connection.receive_frame()
        first_stored.set()
        return set_error_code(response, topic, ErrorCode.REQUEST_TIMED_OUT)

    def on_request(request: bytes) -> None:
        if b"second-value" in request:
            second_sent.set()

    values = [b"earlier-value", b"first-value", b"second-value", b"later-value"]
    with (
        run_proxy(cluster, handle_produce, on_request) as address,
        open_producer(address, {"batch.num.messages": 1}) as producer,
    ):
        for count, group in [(1, values[:1]), (3, values[1:3]), (4, values[3:])]:
            for value in group:
                producer.send_value(topic, 0, value)
            producer.wait_for_outcomes(count)
    assert producer.errors == []
    assert confluent.read_topic(topic) == make_records(values)
    assert set(producer.acknowledged) == set(make_records(values))


def test_producer_of_another_cluster_is_disconnected(
    raw: RawClient, confluent: ConfluentClient, topic: str, tmp_path: Path
) -> None:
    """One cluster in 16,384 has the same tag. The test then starts another."""
    own_id = foreign_id = raw.allocate_producer_id()
    for index in range(2):
        (directory := tmp_path / str(index)).mkdir()
        with run_cluster(directory) as other, contextlib.closing(RawClient(other)) as other_raw:
            foreign_id = other_raw.allocate_producer_id()
        if (foreign_id - own_id) % (1 << 14):
            break
    connection = raw.connect_leader(topic)
    assert connection.produce_batch(topic, build_batch([b"own"], own_id)).error_code == 0
    connection.send_requests(build_produce(topic, build_batch([b"foreign"], foreign_id)))
    assert not connection.receive_frame()
    assert confluent.read_topic(topic) == make_records([b"own"])
