"""A client whose request is with a machine that sends nothing, not even a reset.

The clients' request timeouts outlast the tests, so only a signal from the cluster could end a wait.
"""

import contextlib
import socket
import threading
from collections.abc import Iterator
from pathlib import Path

import kafka
import pytest
from confluent_kafka import Producer
from kafka.protocol.producer import ProduceRequest

from support.cluster import Cluster, run_cluster
from support.proxy import HookProxy
from support.raw import RawClient
from support.waiting import TIMEOUT_S, wait_until

REQUEST_TIMEOUT_MS = 200_000
RECOVERY_TIMEOUT_S = 8
# It is not strict, since an election on a busy host can move the leader before its pause.
KNOWN_ISSUE = pytest.mark.xfail(raises=AssertionError, strict=False, reason="docs/known-issues.md")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, ["balancing_enabled=false"]) as cluster:
        cluster.create_topic("orders", 1)
        yield cluster


@contextlib.contextmanager
def pause_leader(cluster: Cluster) -> Iterator[list[int]]:
    """Yields the IDs of the other nodes."""
    with contextlib.closing(RawClient(cluster)) as raw:
        leader_id = raw.find_leader("orders")
    cluster.nodes[leader_id].pause()
    try:
        yield [node_id for node_id in cluster.nodes if node_id != leader_id]
    finally:
        cluster.nodes[leader_id].resume()


@KNOWN_ISSUE
def test_kafka_python_producer_leaves_a_silent_leader(cluster: Cluster) -> None:
    producer = kafka.KafkaProducer(
        bootstrap_servers=cluster.bootstrap_servers,
        request_timeout_ms=REQUEST_TIMEOUT_MS,
        delivery_timeout_ms=2 * REQUEST_TIMEOUT_MS,
    )
    try:
        producer.send("orders", b"before").get(TIMEOUT_S)
        with pause_leader(cluster) as live_ids:
            future = producer.send("orders", b"after")
            cluster.open_failover_http(live_ids).append_values("orders", ["probe"])
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: future.is_done, "the delivery", RECOVERY_TIMEOUT_S)
            assert future.is_done, "the producer still waits for the paused node"
    finally:
        producer.close(timeout=5)


@KNOWN_ISSUE
def test_consumer_leaves_its_only_leader_if_that_is_silent(cluster: Cluster) -> None:
    cluster.open_failover_http().append_values("orders", ["before"])
    consumer = kafka.KafkaConsumer(
        "orders",
        bootstrap_servers=cluster.bootstrap_servers,
        auto_offset_reset="earliest",
        request_timeout_ms=REQUEST_TIMEOUT_MS,
    )
    with contextlib.closing(consumer):
        wait_until(lambda: consumer.poll(100), "the first record")
        with pause_leader(cluster) as live_ids:
            consumer.poll(100)
            cluster.open_failover_http(live_ids).append_values("orders", ["after"])
            records = consumer.poll(RECOVERY_TIMEOUT_S * 1000)
            assert records, "the consumer still waits for the paused node"


class PowerLossProxy(HookProxy):
    """Once `has_lost_request` is set, the end of a connection reaches no client until `close`."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self.has_lost_request, self.is_closed = threading.Event(), threading.Event()

    def read_messages(self, source: socket.socket) -> Iterator[bytes]:
        yield from super().read_messages(source)
        if self.has_lost_request.is_set():
            self.is_closed.wait()

    def close(self) -> None:
        self.is_closed.set()
        super().close()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="docs/known-issues.md")
def test_librdkafka_delivers_soon_after_a_power_loss_of_all_nodes(tmp_path: Path) -> None:
    with (
        run_cluster(tmp_path, node_count=1) as cluster,
        contextlib.closing(PowerLossProxy(cluster)) as proxy,
    ):
        cluster.create_topic("orders", 1)
        proxy.hooks[ProduceRequest.API_KEY] = lambda *_: proxy.has_lost_request.set()
        config = {"bootstrap.servers": proxy.bootstrap_servers, "enable.idempotence": True}
        producer = Producer(config | {"socket.timeout.ms": REQUEST_TIMEOUT_MS, "log_level": 0})
        producer.produce("orders", b"value", partition=0)
        wait_until(proxy.has_lost_request.is_set, "the append")
        cluster.kill_nodes([1])
        proxy.hooks.clear()
        cluster.restart_nodes([1])
        pending_count = producer.flush(RECOVERY_TIMEOUT_S)
        producer.purge()
        assert pending_count == 0, "the producer still waits for a response"
