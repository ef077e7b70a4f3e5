"""A transaction cannot commit once one of its batches is refused, whatever its client then does."""

import asyncio
import contextlib
import threading
from collections.abc import Coroutine, Iterator
from pathlib import Path
from typing import Any

import aiokafka
import confluent_kafka
import kafka
import pytest
from kafka.protocol.metadata import FindCoordinatorRequest
from kafka.protocol.producer import (
    AddOffsetsToTxnRequest,
    AddPartitionsToTxnRequest,
    EndTxnRequest,
    TxnOffsetCommitRequest,
)

from support.cluster import Cluster, run_cluster
from support.proxy import HookProxy
from support.raw import Connection, RawClient, retry_request
from support.tcp_proxy import Link
from support.transactions import read_committed, start_producer, write_value
from support.waiting import TIMEOUT_S

CLIENT_ERRORS = (kafka.errors.KafkaError, aiokafka.errors.KafkaError)
PRODUCE, END_TXN = 0, 26
LARGE_VALUE = b"x" * 20_000


class KafkaPythonProducer:
    def __init__(self, cluster: Cluster | HookProxy, name: str, **config: Any) -> None:
        self.producer = kafka.KafkaProducer(
            bootstrap_servers=cluster.bootstrap_servers, transactional_id=name, **config
        )
        self.producer.init_transactions()

    def run_call(self, name: str, *arguments: Any) -> None:
        getattr(self.producer, name)(*arguments)

    def close(self) -> None:
        self.producer.close(0)


class AiokafkaProducer:
    def __init__(self, cluster: Cluster | HookProxy, name: str) -> None:
        async def create_producer() -> aiokafka.AIOKafkaProducer:
            return aiokafka.AIOKafkaProducer(
                bootstrap_servers=cluster.bootstrap_servers, transactional_id=name
            )

        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.producer = self.run_coroutine(create_producer())
        self.run_call("start")

    def run_coroutine(self, coroutine: Coroutine[Any, Any, Any]) -> Any:
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result(TIMEOUT_S)

    def run_call(self, name: str, *arguments: Any) -> None:
        self.run_coroutine(getattr(self.producer, name)(*arguments))

    def close(self) -> None:
        with contextlib.suppress(*CLIENT_ERRORS):
            self.run_call("stop")
        self.loop.call_soon_threadsafe(self.loop.stop)


Producer = KafkaPythonProducer | AiokafkaProducer


@pytest.fixture(params=[KafkaPythonProducer, AiokafkaProducer])
def producer(request: pytest.FixtureRequest, cluster: Cluster, name: str) -> Iterator[Producer]:
    with contextlib.closing(request.param(cluster, name)) as producer:
        yield producer


@pytest.fixture
def limited_topic(cluster: Cluster, name: str) -> str:
    cluster.create_topic(f"{name}-limited", 1, "max.message.bytes=10000")
    return f"{name}-limited"


def commit_records(producer: Producer, records: list[tuple[str, bytes]]) -> None:
    for topic, value in records:
        producer.run_call("send", topic, value)
    producer.run_call("commit_transaction")


def recreate_topic(cluster: Cluster, topic: str) -> None:
    cluster.run_command("topic", "drop", topic)
    cluster.create_topic(topic, 1)


def test_commit_fails_after_an_oversized_record(
    cluster: Cluster, producer: Producer, topic: str, limited_topic: str
) -> None:
    producer.run_call("begin_transaction")
    with pytest.raises(CLIENT_ERRORS):
        commit_records(producer, [(topic, b"debit"), (limited_topic, LARGE_VALUE)])
    start_producer(cluster, topic)
    assert read_committed(cluster, topic) == []


def test_transactions_are_whole_after_an_oversized_record_and_an_abort(
    cluster: Cluster, producer: Producer, topic: str, limited_topic: str
) -> None:
    producer.run_call("begin_transaction")
    producer.run_call("send", limited_topic, LARGE_VALUE)
    producer.run_call("flush")
    producer.run_call("abort_transaction")
    for value in [b"first", b"second"]:
        producer.run_call("begin_transaction")
        commit_records(producer, [(limited_topic, value), (topic, value)])
    for name in [limited_topic, topic]:
        assert read_committed(cluster, name) == [b"first", b"second"]


def test_commit_fails_after_the_recreation_of_a_topic(
    cluster: Cluster, producer: Producer, topic: str, limited_topic: str
) -> None:
    producer.run_call("begin_transaction")
    producer.run_call("send", limited_topic, b"first")
    producer.run_call("flush")
    recreate_topic(cluster, limited_topic)
    with pytest.raises(CLIENT_ERRORS):
        commit_records(producer, [(topic, b"second"), (limited_topic, b"second")])
    start_producer(cluster, topic)
    assert read_committed(cluster, topic) == []


@pytest.mark.parametrize(
    "config",
    [{}, {"api_version": (2, 3)}, {"api_version": (2, 3), "client_id": "billing"}],
    ids=["default", "api_version", "client_id"],
)
def test_kafka_python_commits_the_parts_of_an_oversized_batch(
    cluster: Cluster, name: str, limited_topic: str, config: dict[str, Any]
) -> None:
    values = [bytes([index]) * 4000 for index in range(3)]
    producer = KafkaPythonProducer(cluster, name, linger_ms=200, **config)
    with contextlib.closing(producer):
        producer.run_call("begin_transaction")
        commit_records(producer, [(limited_topic, value) for value in values])
    assert read_committed(cluster, limited_topic) == values


@pytest.mark.xfail(strict=True, raises=kafka.errors.KafkaError, reason="docs/known-issues.md")
def test_unrecognized_kafka_python_reconnects_after_an_abort(
    cluster: Cluster, name: str, topic: str
) -> None:
    def discard_request(link: Link, _: bytes) -> None:
        proxy.hooks = {}
        link.close()

    with contextlib.closing(HookProxy(cluster)) as proxy:
        producer = KafkaPythonProducer(proxy, name, api_version=(2, 3), client_id="billing")
        with contextlib.closing(producer):
            for value in [b"aborted", b"first"]:
                producer.run_call("begin_transaction")
                producer.run_call("send", topic, value)
                producer.run_call("flush")
                if value == b"aborted":
                    producer.run_call("abort_transaction")
            proxy.hooks = {PRODUCE: discard_request}
            commit_records(producer, [(topic, b"second")])
    assert read_committed(cluster, topic) == [b"first", b"second"]


@pytest.mark.xfail(strict=True, raises=kafka.errors.KafkaError, reason="docs/known-issues.md")
def test_unrecognized_kafka_python_commits_after_a_restart(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as cluster:
        cluster.create_topic("orders", 1)
        producer = KafkaPythonProducer(cluster, "orders", api_version=(2, 3), client_id="billing")
        with contextlib.closing(producer):
            producer.run_call("begin_transaction")
            producer.run_call("send", "orders", b"first")
            producer.run_call("flush")
            cluster.stop_nodes([1])
            cluster.restart_nodes([1])
            cluster.wait_until_healthy()
            commit_records(producer, [("orders", b"second")])
        assert read_committed(cluster, "orders") == [b"first", b"second"]


@pytest.mark.parametrize(
    ("client_id", "expected_code"),
    [("kafka-python-producer-1", 0), ("kafkajs", kafka.errors.InvalidTxnStateError.errno)],
)
def test_client_id_identifies_kafka_python_without_api_versions(
    raw: RawClient, topic: str, client_id: str, expected_code: int
) -> None:
    """Like kafkajs, kafka-python 2 omits ApiVersions. Only kafkajs's commit needs each batch."""
    lookup = FindCoordinatorRequest(version=3, key=topic, key_type=1)
    node_id = retry_request(lambda: raw.connect_node().call(lookup)).node_id
    connection = raw.connect_node(node_id, client_id=client_id)
    producer = retry_request(lambda: connection.init_producer(topic))
    fields = {
        "transactional_id": topic,
        "producer_id": producer.producer_id,
        "producer_epoch": producer.producer_epoch,
    }
    topics = [AddPartitionsToTxnRequest.AddPartitionsToTxnTopic(name=topic, partitions=[0])]
    addition = {
        f"v3_and_below_{key}": value for key, value in (fields | {"topics": topics}).items()
    }
    connection.call(AddPartitionsToTxnRequest(version=1, **addition))
    response = connection.call(EndTxnRequest(version=1, committed=True, **fields))
    assert response.error_code == expected_code


@pytest.mark.parametrize("client_id", ["kafka-python-producer-1", "billing"])
def test_only_kafka_python_2_gets_no_refusal_of_its_offsets_after_an_abort(
    raw: RawClient, topic: str, client_id: str
) -> None:
    """It hangs after any error of TxnOffsetCommit. A delayed copy is still refused."""

    def connect_coordinator(key_type: int) -> Connection:
        lookup = FindCoordinatorRequest(version=3, key=topic, key_type=key_type)
        node_id = retry_request(lambda: raw.connect_node().call(lookup)).node_id
        connection = raw.connect_node(node_id, client_id=client_id)
        connection.call(lookup)
        return connection

    def stage_offset(connection: Connection) -> Any:
        topic_type = TxnOffsetCommitRequest.TxnOffsetCommitRequestTopic
        partition = topic_type.TxnOffsetCommitRequestPartition(committed_offset=0)
        topics = [topic_type(name=topic, partitions=[partition])]
        request = TxnOffsetCommitRequest(version=2, group_id=topic, topics=topics, **fields)
        return connection.call(request).topics[0].partitions[0]

    coordinator, current, delayed = map(connect_coordinator, [1, 0, 0])
    producer = retry_request(lambda: coordinator.init_producer(topic))
    fields = {
        "transactional_id": topic,
        "producer_id": producer.producer_id,
        "producer_epoch": producer.producer_epoch,
    }
    addition = AddOffsetsToTxnRequest(version=1, group_id=topic, **fields)
    retry_request(lambda: coordinator.call(addition))
    retry_request(lambda: stage_offset(current))
    retry_request(lambda: coordinator.call(EndTxnRequest(version=1, committed=False, **fields)))
    retry_request(lambda: coordinator.call(addition))
    refusal_code = kafka.errors.CoordinatorLoadInProgressError.errno
    assert stage_offset(current).error_code == (refusal_code if client_id == "billing" else 0)
    assert stage_offset(delayed).error_code == refusal_code


def test_unrecognized_kafka_python_commits_after_a_reconnection_to_its_coordinator(
    cluster: Cluster, name: str, topic: str
) -> None:
    def discard_request(link: Link, _: bytes) -> None:
        proxy.hooks = {}
        link.close()

    cluster.create_topic(f"{name}-audit", 1)
    with contextlib.closing(HookProxy(cluster)) as proxy:
        producer = KafkaPythonProducer(proxy, name, api_version=(2, 3), client_id="billing")
        with contextlib.closing(producer):
            producer.run_call("begin_transaction")
            proxy.hooks = {END_TXN: discard_request}
            commit_records(producer, [(topic, b"order"), (f"{name}-audit", b"entry")])
    assert read_committed(cluster, topic) == [b"order"]


def test_unrecognized_kafka_python_reports_no_commit_after_a_sequence_error(
    cluster: Cluster, name: str, topic: str, limited_topic: str
) -> None:
    """The oversized record leaves a gap in its partition's sequences."""
    producer = KafkaPythonProducer(cluster, name, api_version=(2, 3), client_id="billing")
    with contextlib.closing(producer):
        producer.run_call("begin_transaction")
        for value in [b"first", LARGE_VALUE]:
            producer.run_call("send", limited_topic, value)
            producer.run_call("flush")
        with pytest.raises(CLIENT_ERRORS):
            commit_records(producer, [(topic, b"debit"), (limited_topic, b"credit")])
    start_producer(cluster, name)
    assert read_committed(cluster, topic) == []


@pytest.mark.parametrize("cause", ["size", "recreation"])
def test_librdkafka_continues_after_an_abort(
    cluster: Cluster, name: str, limited_topic: str, cause: str
) -> None:
    producer = start_producer(cluster, name)
    write_value(producer, limited_topic, b"aborted")
    if cause == "recreation":
        recreate_topic(cluster, limited_topic)
    producer.produce(limited_topic, LARGE_VALUE if cause == "size" else b"refused")
    with pytest.raises(confluent_kafka.KafkaException) as failure:
        producer.commit_transaction(TIMEOUT_S)
    assert failure.value.args[0].txn_requires_abort()
    producer.abort_transaction(TIMEOUT_S)
    write_value(producer, limited_topic, b"next")
    producer.commit_transaction(TIMEOUT_S)
    assert cluster.open_failover_http().read_values(limited_topic) == ["next"]


@pytest.mark.parametrize("producer_type", [KafkaPythonProducer, AiokafkaProducer])
def test_batch_that_is_damaged_in_transit_is_repeated(
    cluster: Cluster, topic: str, producer_type: type[Producer]
) -> None:
    def damage_request(_: object, request: bytes) -> bytes:
        proxy.hooks = {}
        return request.replace(b"credit-100", b"credit-900")

    with (
        contextlib.closing(HookProxy(cluster)) as proxy,
        contextlib.closing(producer_type(proxy, topic)) as producer,
    ):
        proxy.hooks = {PRODUCE: damage_request}
        producer.run_call("begin_transaction")
        producer.run_call("send", topic, b"credit-100")
        producer.run_call("commit_transaction")
        assert not proxy.hooks
    assert read_committed(cluster, topic) == [b"credit-100"]
