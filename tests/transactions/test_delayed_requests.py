"""librdkafka's transactions, while a proxy delays its requests or drops their responses."""

import contextlib
import queue
import socket
import threading
from collections.abc import Iterator

import confluent_kafka
import pytest
from confluent_kafka import KafkaException, TopicPartition

from support.cluster import Cluster
from support.ports import parse_address
from support.proxy import HookProxy, add_length
from support.tcp_proxy import Link
from support.transactions import open_consumer, read_committed, send_offset, write_value
from support.waiting import TIMEOUT_S, wait_until

PRODUCE, ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN, TXN_OFFSET_COMMIT = 0, 24, 25, 28
ABORTED_TIME_MS = 1_700_000_000_000
KNOWN_ISSUE = "see docs/known-issues.md"


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[HookProxy]:
    with contextlib.closing(HookProxy(cluster)) as proxy:
        yield proxy


@pytest.fixture
def keeps_epoch() -> bool:
    """Whether the producer reports a version that gets no new epoch after an abort."""
    return False


@pytest.fixture
def producer(proxy: HookProxy, topic: str, keeps_epoch: bool) -> confluent_kafka.Producer:
    config = {"bootstrap.servers": proxy.bootstrap_servers, "transactional.id": topic}
    config |= {"client.software.version": "1.9.2"} if keeps_epoch else {}
    producer = confluent_kafka.Producer(config)
    producer.init_transactions(TIMEOUT_S)
    write_value(producer, topic, b"first")
    producer.commit_transaction(TIMEOUT_S)
    return producer


def send_requests(address: str, requests: list[bytes]) -> None:
    with socket.create_connection(parse_address(address), TIMEOUT_S) as connection:
        reader = connection.makefile("rb")
        for request in requests:
            connection.sendall(add_length(request))
            reader.read(int.from_bytes(reader.read(4), "big"))


def abort_unanswered_batches(
    proxy: HookProxy, producer: confluent_kafka.Producer, topic: str, is_stored: bool
) -> tuple[str, list[bytes]]:
    """Aborts two batches whose connection has failed. Returns their leader and their requests."""
    held: queue.SimpleQueue[tuple[Link, bytes]] = queue.SimpleQueue()
    proxy.hooks[PRODUCE] = lambda link, request: held.put((link, request))
    producer.begin_transaction()
    requests = []
    for value in [b"aborted-0", b"aborted-1"]:
        producer.produce(topic, value, timestamp=ABORTED_TIME_MS)
        link, request = held.get(timeout=TIMEOUT_S)
        requests.append(request)
    if is_stored:
        send_requests(link.target_address, requests)
    proxy.is_accepting = False
    link.close()
    assert proxy.has_refused.wait(TIMEOUT_S)
    # An abort sends no batch, but needs a new connection if its coordinator has moved.
    threading.Timer(1, setattr, [proxy, "is_accepting", True]).start()
    producer.abort_transaction(TIMEOUT_S)
    proxy.hooks, proxy.is_accepting = {}, True
    return link.target_address, requests


@pytest.mark.parametrize("keeps_epoch", [False, True])
@pytest.mark.parametrize("next_value", [b"next", b"aborted-0"])
def test_delayed_batch_does_not_join_the_next_transaction(
    cluster: Cluster,
    proxy: HookProxy,
    producer: confluent_kafka.Producer,
    topic: str,
    next_value: bytes,
) -> None:
    delayed = abort_unanswered_batches(proxy, producer, topic, is_stored=False)
    write_value(producer, topic, next_value)
    send_requests(*delayed)
    producer.commit_transaction(TIMEOUT_S)
    assert read_committed(cluster, topic) == [b"first", next_value]


@pytest.mark.parametrize("keeps_epoch", [False, True])
@pytest.mark.parametrize("next_value", [b"next", b"aborted-0"])
def test_producer_continues_after_aborting_unanswered_batches(
    cluster: Cluster,
    proxy: HookProxy,
    producer: confluent_kafka.Producer,
    topic: str,
    next_value: bytes,
    keeps_epoch: bool,
) -> None:
    abort_unanswered_batches(proxy, producer, topic, is_stored=True)
    if keeps_epoch:
        write_value(producer, topic, next_value)
        with pytest.raises(KafkaException) as failure:
            producer.commit_transaction(TIMEOUT_S)
        assert failure.value.args[0].txn_requires_abort()
        producer.abort_transaction(TIMEOUT_S)
    write_value(producer, topic, next_value)
    producer.commit_transaction(TIMEOUT_S)
    assert read_committed(cluster, topic) == [b"first", next_value]


@pytest.mark.parametrize("keeps_epoch", [False, True])
@pytest.mark.parametrize(
    ("next_value", "timestamp_ms"),
    [(b"next", 0), (b"aborted-0", 0), (b"aborted-0", ABORTED_TIME_MS)],
)
def test_delayed_batches_that_arrive_first_are_not_committed(
    cluster: Cluster,
    proxy: HookProxy,
    producer: confluent_kafka.Producer,
    topic: str,
    next_value: bytes,
    timestamp_ms: int,
) -> None:
    """With a `timestamp_ms` of 0, the client takes the current time."""
    delayed = abort_unanswered_batches(proxy, producer, topic, is_stored=False)

    def send_delayed_first(_: Link, request: bytes) -> bytes:
        proxy.hooks = {}
        send_requests(*delayed)
        return request

    proxy.hooks[PRODUCE] = send_delayed_first
    producer.begin_transaction()
    producer.produce(topic, next_value, timestamp=timestamp_ms)
    producer.commit_transaction(TIMEOUT_S)
    assert read_committed(cluster, topic) == [b"first", next_value]


def fail_batch_in_flight(proxy: HookProxy, producer: confluent_kafka.Producer, topic: str) -> None:
    """Returns 1 s before the batch loses its connection."""
    links: queue.SimpleQueue[Link] = queue.SimpleQueue()
    proxy.hooks[PRODUCE] = lambda link, _: links.put(link)
    producer.begin_transaction()
    producer.produce(topic, b"aborted")
    link, proxy.hooks = links.get(timeout=TIMEOUT_S), {}
    threading.Timer(1, link.close).start()


@pytest.mark.xfail(strict=True, raises=KafkaException, reason=KNOWN_ISSUE)
def test_abort_returns_after_the_failure_of_a_batch_in_flight(
    proxy: HookProxy, producer: confluent_kafka.Producer, topic: str
) -> None:
    fail_batch_in_flight(proxy, producer, topic)
    producer.abort_transaction(4)


def test_repeated_abort_purges_a_failed_batch(
    cluster: Cluster, proxy: HookProxy, producer: confluent_kafka.Producer, topic: str
) -> None:
    fail_batch_in_flight(proxy, producer, topic)
    with pytest.raises(KafkaException) as failure:
        producer.abort_transaction(2)
    assert failure.value.args[0].retriable()
    producer.abort_transaction(20)
    write_value(producer, topic, b"next")
    producer.commit_transaction(TIMEOUT_S)
    assert read_committed(cluster, topic) == [b"first", b"next"]


@pytest.mark.parametrize(
    "is_flushed",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, raises=KafkaException, reason=KNOWN_ISSUE)
        ),
    ],
)
def test_abort_succeeds_after_a_lost_addition(
    cluster: Cluster,
    proxy: HookProxy,
    producer: confluent_kafka.Producer,
    topic: str,
    is_flushed: bool,
) -> None:
    """Without the addition, the coordinator's latest transaction is the committed one."""
    links: queue.SimpleQueue[Link] = queue.SimpleQueue()
    proxy.hooks[ADD_PARTITIONS_TO_TXN] = lambda link, _: links.put(link)
    producer.begin_transaction()
    producer.produce(topic, b"aborted")
    link, proxy.hooks = links.get(timeout=TIMEOUT_S), {}
    threading.Timer(0.5, link.close).start()
    if is_flushed:
        assert producer.flush(TIMEOUT_S) == 0
    producer.abort_transaction(TIMEOUT_S)
    write_value(producer, topic, b"next")
    producer.commit_transaction(TIMEOUT_S)
    assert read_committed(cluster, topic) == [b"first", b"next"]


def test_abort_of_unsent_requests_leaves_no_sequence_gap(
    cluster: Cluster, proxy: HookProxy, producer: confluent_kafka.Producer, topic: str
) -> None:
    """A connection has five requests in flight. The purge of a sixth keeps its sequences taken."""
    partition_count, is_released, held_requests = 24, threading.Event(), []
    cluster.create_topic(wide_topic := f"{topic}-wide", partition_count)

    def write_partitions(value: bytes) -> None:
        producer.begin_transaction()
        for partition in range(partition_count):
            producer.produce(wide_topic, value, partition=partition)

    def hold_request(_: Link, request: bytes) -> bytes:
        held_requests.append(request)
        is_released.wait(TIMEOUT_S)
        return request

    write_partitions(b"first")
    producer.commit_transaction(TIMEOUT_S)
    proxy.hooks[PRODUCE] = hold_request
    write_partitions(b"aborted")
    wait_until(lambda: held_requests, "a Produce request")
    assert producer.flush(0.5) == partition_count
    threading.Timer(0.5, is_released.set).start()
    producer.abort_transaction(TIMEOUT_S)
    write_partitions(b"next")
    producer.commit_transaction(TIMEOUT_S)
    assert read_committed(cluster, wide_topic) == [b"first", b"next"]


@pytest.mark.parametrize("case", ["only_request", "partition_follows", "second_offsets"])
def test_late_offsets_close_a_connection_and_commit(
    cluster: Cluster, proxy: HookProxy, producer: confluent_kafka.Producer, topic: str, case: str
) -> None:
    """The closure wakes a producer that waits for a discarded group coordinator."""
    consumer, links, closures = open_consumer(cluster, topic), [], []

    def record_link(link: Link, request: bytes) -> bytes:
        links.append(link)
        return request

    def wait_for_closure(_: Link, request: bytes) -> bytes:
        if case == "partition_follows":
            producer.produce(topic, b"next")
        with contextlib.suppress(TimeoutError):
            closures.append(wait_until(lambda: links[-1] not in proxy.links, "the closure", 15))
        return request

    producer.begin_transaction()
    if case == "second_offsets":
        send_offset(producer, consumer, topic, 1)
    proxy.hooks = {ADD_OFFSETS_TO_TXN: record_link, TXN_OFFSET_COMMIT: wait_for_closure}
    send_offset(producer, consumer, topic, 2)
    producer.commit_transaction(TIMEOUT_S)
    assert closures
    assert consumer.committed([TopicPartition(topic, 0)], TIMEOUT_S)[0].offset == 2


def test_delayed_offsets_do_not_join_the_next_transaction(
    cluster: Cluster, proxy: HookProxy, producer: confluent_kafka.Producer, topic: str
) -> None:
    consumer, links, is_released = open_consumer(cluster, topic), [], threading.Event()

    def delay_request(link: Link, request: bytes) -> bytes:
        proxy.hooks = {}
        links.append(link)
        link.client.shutdown(socket.SHUT_RDWR)
        is_released.wait(TIMEOUT_S)
        return request

    proxy.hooks[TXN_OFFSET_COMMIT] = delay_request
    producer.begin_transaction()
    send_offset(producer, consumer, topic, 2)
    producer.abort_transaction(TIMEOUT_S)
    producer.begin_transaction()
    send_offset(producer, consumer, topic, 1)
    is_released.set()
    wait_until(lambda: links[0] not in proxy.links, "the delayed request's response")
    producer.commit_transaction(TIMEOUT_S)
    assert consumer.committed([TopicPartition(topic, 0)], TIMEOUT_S)[0].offset == 1
