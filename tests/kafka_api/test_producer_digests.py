"""A success means that the batch's records are at its offset, whatever its sequence is."""

import contextlib
from pathlib import Path

import confluent_kafka
import pytest
from kafka.protocol.metadata import ApiVersionsRequest
from kafka.protocol.producer import ProduceRequest

from support.clients import ConfluentClient, ConfluentProducer, make_records, make_values
from support.cluster import Cluster, get_binary, run_cluster
from support.raw import Connection, ErrorCode, RawClient, build_batch, build_produce, is_retriable
from support.releases import get_release_binary
from support.waiting import TIMEOUT_S, wait_until

# kafkajs and aiokafka send this Produce version or the next.
OLD_PRODUCE_VERSION = 7


def produce_until_final(connection: Connection, log: str, batch: bytes) -> tuple[int, int]:
    """Retries `batch`, and returns the error code and the offset of its final response."""

    def attempt_append() -> tuple[int, int] | None:
        result = connection.produce_batch(log, batch)
        return None if is_retriable(result.error_code) else (result.error_code, result.base_offset)

    return wait_until(attempt_append, "a response without a retriable error")


@pytest.fixture(params=["topic", "severed", "continuous"])
def log(request: pytest.FixtureRequest, confluent: ConfluentClient, topic: str, fork: str) -> str:
    if request.param == "topic":
        return topic
    confluent.create_fork(fork, topic, mode=request.param)
    return fork


def test_reused_sequence_stores_both_batches(
    confluent: ConfluentClient, raw: RawClient, log: str
) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(log)
    for timestamp, codec in [(1, "none"), (2, "gzip")]:
        for offset, values in [(0, [b"a", b"b"]), (2, [b"a", b"c"])]:
            batch = build_batch(values, producer_id, codec=codec, timestamps=[timestamp] * 2)
            assert connection.produce_batch(log, batch).base_offset == offset
    assert confluent.read_topic(log) == make_records([b"a", b"b", b"a", b"c"])


@pytest.mark.parametrize("value", [b"stored", b"other"])
def test_forgotten_sequence_is_no_success(raw: RawClient, topic: str, value: bytes) -> None:
    """Clients report DUPLICATE_SEQUENCE_NUMBER as success."""
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    for sequence in range(7):
        connection.produce_batch(topic, build_batch([b"stored"], producer_id, sequence))
    result = produce_until_final(connection, topic, build_batch([value], producer_id, 1))
    assert result == (ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER, -1)


def test_request_without_records_is_no_success(raw: RawClient) -> None:
    response = raw.connect_node().call(
        ProduceRequest(version=OLD_PRODUCE_VERSION, acks=-1, topic_data=[])
    )
    assert response.responses[0].partition_responses[0].error_code == ErrorCode.INVALID_REQUEST


def test_client_without_epochs_passes_a_gap_within_three_retries(raw: RawClient, log: str) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(log)
    for offset, sequence in enumerate([3, 9]):
        batch = build_batch([b"value"], producer_id, sequence)
        requests = [build_produce(log, batch, version=OLD_PRODUCE_VERSION) for _ in range(4)]
        results = [connection.call(item).responses[0].partition_responses[0] for item in requests]
        assert [result.base_offset for result in results] == [-1, -1, -1, offset]


def test_client_without_epochs_or_retries_passes_a_gap(raw: RawClient, topic: str) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    batches = [build_batch([b"value"], producer_id, sequence) for sequence in range(1, 9)]
    requests = [build_produce(topic, batch, version=OLD_PRODUCE_VERSION) for batch in batches]
    results = [connection.call(item).responses[0].partition_responses[0] for item in requests]
    assert [result.base_offset for result in results] == [-1] * 6 + [0, 1]


def test_sarama_mixes_the_sequences_of_two_epochs_without_an_error(
    raw: RawClient, topic: str
) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    connection.call(
        ApiVersionsRequest(version=3, client_software_name="sarama", client_software_version="1")
    )
    stamps = [
        *((0, sequence) for sequence in range(7)),
        (0, 0),
        (1, 1),
        (2, 2),
        (2, 0),
        (2, 1),
        (2, 2),
    ]
    for offset, (epoch, sequence) in enumerate(stamps):
        batch = build_batch([b"%d" % offset], producer_id, sequence, epoch=epoch)
        assert connection.produce_batch(topic, batch).base_offset == offset


def test_client_that_keeps_its_epoch_after_a_reported_gap_goes_on(
    raw: RawClient, topic: str
) -> None:
    producer_id, connection = raw.allocate_producer_id(), raw.connect_leader(topic)
    refusal = (ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER, -1)
    for sequence, expected in [(0, (0, 0)), (2, refusal), (2, refusal), (3, (0, 1))]:
        batch = build_batch([b"value"], producer_id, sequence)
        assert produce_until_final(connection, topic, batch) == expected


def test_acknowledged_record_can_start_a_new_epoch(
    cluster: Cluster, confluent: ConfluentClient, topic: str, fork: str
) -> None:
    confluent.create_fork(fork, topic)
    config = {"enable.idempotence": True, "message.max.bytes": 4 << 20, "linger.ms": 100}
    config["bootstrap.servers"] = cluster.bootstrap_servers
    values = [b"repeated", *make_values("new", 1000)]
    with contextlib.closing(ConfluentProducer(config)) as producer:

        def send_value(value: bytes) -> None:
            producer.producer.produce(
                topic, value, timestamp=1, on_delivery=producer.record_outcome
            )

        send_value(b"repeated")
        producer.wait_for_outcomes(1)
        producer.send_value(fork, 0, bytes(2 << 20))
        producer.wait_for_outcomes(2)
        for value in values:
            send_value(value)
    assert producer.errors == [confluent_kafka.KafkaError.MSG_SIZE_TOO_LARGE]
    expected = make_records([b"repeated", *values])
    assert confluent.read_topic(topic) == producer.acknowledged == expected


def test_new_epoch_cannot_repeat_deleted_record(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    confluent.create_fork(fork, topic, mode="continuous")
    producer_id = raw.allocate_producer_id()
    first, resent = (build_batch([b"a"], producer_id, epoch=n, timestamps=[1]) for n in range(2))
    raw.connect_leader(topic).produce_batch(topic, first)
    [deletion] = confluent.admin.delete_records(
        [confluent_kafka.TopicPartition(topic, 0, 1)]
    ).values()
    deletion.result(TIMEOUT_S)
    result = produce_until_final(raw.connect_leader(topic), topic, resent)
    assert result == (ErrorCode.INVALID_RECORD, -1)
    assert confluent.read_topic(fork) == make_records([b"a"])


@pytest.mark.parametrize("deleted_count", [2, 3])
def test_new_epoch_cannot_repeat_the_middle_of_a_deleted_batch(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str, deleted_count: int
) -> None:
    confluent.create_fork(fork, topic, mode="continuous")
    producer_id, values = raw.allocate_producer_id(), [b"a", b"b", b"c"]
    stored = build_batch(values, producer_id, timestamps=[20, 10, 30])
    assert produce_until_final(raw.connect_leader(topic), topic, stored) == (ErrorCode.NONE, 0)
    confluent.delete_records(topic, deleted_count)
    resent = build_batch([b"b"], producer_id, epoch=1, timestamps=[10])
    result = produce_until_final(raw.connect_leader(topic), topic, resent)
    assert result == (ErrorCode.INVALID_RECORD, -1)
    later = build_batch([b"later"], producer_id, epoch=2, timestamps=[31])
    assert produce_until_final(raw.connect_leader(topic), topic, later) == (ErrorCode.NONE, 3)
    assert confluent.read_topic(fork) == make_records([*values, b"later"])


@pytest.mark.parametrize("mode", ["severed", "continuous"])
def test_new_epoch_cannot_repeat_the_middle_of_a_stored_batch(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str, mode: str
) -> None:
    raw.append_values(topic, [b"inherited"])
    confluent.create_fork(fork, topic, mode=mode)
    producer_id, values = raw.allocate_producer_id(), make_values("a", 6)
    for log in (topic, fork):
        stored = build_batch(values, producer_id, timestamps=range(6))
        assert raw.connect_leader(log).produce_batch(log, stored).error_code == ErrorCode.NONE
        connection = raw.connect_leader(log)
        for epoch, indexes in enumerate([range(2, 4), range(1, 2), range(1, 5)], 1):
            selected = [values[index] for index in indexes]
            batch = build_batch(selected, producer_id, epoch=epoch, timestamps=indexes)
            assert connection.produce_batch(log, batch).error_code == ErrorCode.INVALID_RECORD
        restamped = build_batch(values[2:4], producer_id, epoch=4, timestamps=[4, 5])
        assert connection.produce_batch(log, restamped).error_code == ErrorCode.NONE


def test_batch_without_digest_is_compared_before_and_after_an_upgrade(tmp_path: Path) -> None:
    with (
        run_cluster(
            tmp_path, ["max_protocol_version=3"], binary=get_release_binary("0.3")
        ) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        client, logs = ConfluentClient(cluster.bootstrap_servers), ["topic", "fork"]
        client.create_topic("topic")
        client.create_fork("fork", "topic")
        producer_id = raw.allocate_producer_id()

        def produce_value(log: str, value: bytes, epoch: int = 1) -> tuple[int, int]:
            batch = build_batch([value], producer_id, epoch=epoch)
            connection = raw.connect_leader(log)
            return produce_until_final(connection, log, batch)

        # This producer's batch has no digest either, and it resends a record in a new epoch.
        client.create_topic("resends")
        stored = build_batch([b"a", b"b"], producer_id, timestamps=[1, 2])
        resent = build_batch([b"b", b"c"], producer_id, epoch=1, timestamps=[2, 3])

        def produce_resend(batch: bytes) -> tuple[int, int]:
            return produce_until_final(raw.connect_leader("resends"), "resends", batch)

        assert produce_resend(stored) == (ErrorCode.NONE, 0)
        assert produce_resend(resent) == (ErrorCode.INVALID_RECORD, -1)
        for log in logs:
            assert produce_value(log, b"a", epoch=0) == (ErrorCode.NONE, 0)
            assert produce_value(log, b"b") == produce_value(log, b"b") == (ErrorCode.NONE, 1)
            assert produce_value(log, b"c") == (ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER, -1)

        cluster.kill_nodes(cluster.nodes)
        for node in cluster.nodes.values():
            node.command[0] = str(get_binary())
            node.command += ["--set", "max_protocol_version=6"]
        cluster.restart_nodes(cluster.nodes)
        wait_until(
            lambda: cluster.run_command("cluster", "status")["protocol_version"] == 6, "version 6"
        )

        assert produce_resend(resent) == (ErrorCode.INVALID_RECORD, -1)
        for log in logs:
            for value, offset in [(b"b", 1), (b"c", 2)] * 2:
                assert produce_value(log, value) == (ErrorCode.NONE, offset)
            assert client.read_topic(log) == make_records([b"a", b"b", b"c"])
