"""librdkafka's `send_offsets_to_transaction` while its group has no coordinator."""

import collections
import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

import confluent_kafka
import pytest
from confluent_kafka import KafkaError, KafkaException

from independent.cluster import NODE_IDS, LocalCluster
from independent.history import Recorder
from support.cluster import Cluster, run_cluster
from support.node import get_binary
from support.ports import generate_free_ports
from support.proxy import HookProxy
from support.tcp_proxy import Link
from support.transactions import open_consumer, read_committed, send_offset, write_value
from support.waiting import TIMEOUT_S, wait_until

FIND_COORDINATOR, ADD_OFFSETS_TO_TXN, TXN_OFFSET_COMMIT = 10, 25, 28
KNOWN_ISSUE = "see docs/known-issues.md"
# For the nodes to lose their leaders, and then for the client to spend its retries.
DETECTION_DURATION_S, RETRY_DURATION_S = 4, 4


@pytest.fixture(scope="module")
def local(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    directory = tmp_path_factory.mktemp("lookup")
    recorder = Recorder(directory, "cluster")
    ports = collections.defaultdict[tuple[int, int], int](generate_free_ports().__next__)

    class FreePortCluster(LocalCluster):
        def get_port(self, port_offset: int, node_id: int) -> int:
            return ports[port_offset, node_id]

    local = FreePortCluster(get_binary(), directory, 0, ["production_threads=1"], recorder, 1)
    with contextlib.closing(local):
        local.initialize()
        yield local
    local.delete_data()


def check_call_returns(proxy: HookProxy, call: Callable[[], None], timeout_s: float) -> None:
    """A hanging call ignores its own timeout, so disconnections end it after `timeout_s`."""
    with ThreadPoolExecutor() as executor:
        future = executor.submit(call)
        has_returned = bool(wait([future], timeout_s).done)
        while not future.done():
            # With all links closed, the client would have no node to ask.
            for link in sorted(proxy.links.copy(), key=lambda _: random.random())[:1]:
                link.close()
            wait([future], 1.5)
    assert has_returned
    future.result()


@pytest.mark.parametrize(
    ("api_key", "delay_s"),
    [(FIND_COORDINATOR, 0), (TXN_OFFSET_COMMIT, 2.5), (TXN_OFFSET_COMMIT, 3.5)],
)
def test_offsets_commit_through_a_replay_node_after_a_partition(
    local: LocalCluster, name: str, api_key: int, delay_s: float
) -> None:
    """The storage nodes lose each other `delay_s` after the client has sent a delayed request."""
    local.wait_until_ready()
    local.cluster.create_topic(name, 1)

    def deliver_during_partition(link: Link, request: bytes) -> None:
        local.proxy.blocked_links = set(itertools.permutations(NODE_IDS, 2))
        time.sleep(DETECTION_DURATION_S)
        with contextlib.suppress(OSError):
            proxy.write_message(link.server, request)
        time.sleep(RETRY_DURATION_S)
        local.proxy.blocked_links = set()

    def hold_request(link: Link, request: bytes) -> None:
        proxy.hooks = {}
        threading.Timer(delay_s, deliver_during_partition, [link, request]).start()

    with contextlib.closing(HookProxy(local.cluster)) as proxy:
        config = {"bootstrap.servers": proxy.bootstrap_servers, "transactional.id": name}
        producer, consumer = confluent_kafka.Producer(config), open_consumer(local.cluster, name)
        producer.init_transactions(TIMEOUT_S)
        write_value(producer, name, b"first")
        proxy.hooks[api_key] = hold_request
        check_call_returns(proxy, partial(send_offset, producer, consumer, name, 1), TIMEOUT_S)
        producer.commit_transaction(TIMEOUT_S)
        assert not proxy.hooks
    assert read_committed(local.cluster, name) == [b"first"]


@pytest.mark.xfail(strict=True, raises=KafkaException, reason=KNOWN_ISSUE)
def test_offsets_commit_after_their_coordinator_leaves_the_broker_list(tmp_path: Path) -> None:
    def write_partitions() -> None:
        for partition in range(48):
            producer.produce("orders", b"value", partition=partition)

    def pause_coordinator(link: Link, _: bytes) -> None:
        proxy.hooks = {}
        [node] = [n for n in cluster.nodes.values() if n.kafka_address == link.target_address]
        node.pause()
        stack.callback(node.resume)
        # Metadata goes to the connection with the latest request, which must be to another node.
        for other in proxy.links.copy():
            if other.target_address != link.target_address:
                other.close()
        write_partitions()

        def is_unlisted() -> bool:
            with contextlib.suppress(KafkaException):
                return node.node_id not in producer.list_topics(timeout=1).brokers
            return False

        wait_until(is_unlisted, "the node's removal from Metadata")

    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(run_cluster(tmp_path))
        cluster.create_topic("orders", 48)
        proxy = stack.enter_context(contextlib.closing(HookProxy(cluster)))
        config = {"bootstrap.servers": proxy.bootstrap_servers, "transactional.id": "writer"}
        producer, consumer = confluent_kafka.Producer(config), open_consumer(cluster, "billing")
        producer.init_transactions(TIMEOUT_S)
        producer.begin_transaction()
        write_partitions()
        assert producer.flush(TIMEOUT_S) == 0
        proxy.hooks[TXN_OFFSET_COMMIT] = pause_coordinator
        try:
            send_offset(producer, consumer, "orders", 1)
        except KafkaException as failure:
            error: KafkaError = failure.args[0]
            assert (error.name(), error.txn_requires_abort()) == ("_DESTROY_BROKER", True)
            raise


@pytest.mark.parametrize(
    "is_early",
    # A reconnection that takes over 1 s wakes the client, so a busy machine can pass it.
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=False, reason=KNOWN_ISSUE))],
)
def test_offsets_commit_after_a_lost_lookup_of_a_discarded_coordinator(
    cluster: Cluster, topic: str, is_early: bool
) -> None:
    """The lookup follows a disconnection during the call, or else the coordinator's wake-up."""
    group = f"{topic}-group"

    def close_other_links(coordinator_link: Link) -> None:
        for link in proxy.links.copy() - {coordinator_link}:
            link.close()

    def start_disconnection(link: Link, request: bytes) -> bytes:
        threading.Timer(0.2, close_other_links, [link]).start()
        return request

    def lose_lookup(link: Link, request: bytes) -> bytes | None:
        if group.encode() not in request:
            return request
        proxy.hooks = {}
        link.close()
        return None

    with contextlib.closing(HookProxy(cluster)) as proxy:
        config = {"bootstrap.servers": proxy.bootstrap_servers, "transactional.id": topic}
        producer = confluent_kafka.Producer(config | {"reconnect.backoff.max.ms": 100})
        consumer = open_consumer(cluster, group)
        producer.init_transactions(TIMEOUT_S)
        write_value(producer, topic, b"first")
        send_offset(producer, consumer, topic, 1)
        producer.commit_transaction(TIMEOUT_S)
        # Without any connection, the client bootstraps again, and discards all brokers.
        proxy.is_accepting = False
        proxy.close_connections()
        with contextlib.suppress(KafkaException):
            producer.list_topics(timeout=2)
        proxy.is_accepting = True
        write_value(producer, topic, b"second")

        early_hooks = {ADD_OFFSETS_TO_TXN: start_disconnection}
        proxy.hooks |= early_hooks if is_early else {FIND_COORDINATOR: lose_lookup}
        check_call_returns(proxy, partial(send_offset, producer, consumer, topic, 2), 8)
        producer.commit_transaction(TIMEOUT_S)
