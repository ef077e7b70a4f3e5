"""A request to a transaction's coordinator arrives after librdkafka has repeated it."""

import contextlib
import socket
from collections.abc import Iterator

import confluent_kafka
import pytest

from support.cluster import Cluster
from support.ports import parse_address
from support.proxy import HookProxy, add_length
from support.tcp_proxy import Link
from support.transactions import read_committed, write_value
from support.waiting import TIMEOUT_S

API_VERSIONS_REQUEST = bytes.fromhex("0012 0000 00000000 ffff")
INIT_PRODUCER_ID, ADD_PARTITIONS_TO_TXN = 22, 24
COORDINATOR_LOAD_IN_PROGRESS = (14).to_bytes(2, "big")


def exchange_frames(connection: socket.socket, request: bytes) -> bytes:
    connection.sendall(add_length(request))
    size = int.from_bytes(connection.recv(4, socket.MSG_WAITALL), "big")
    with connection.makefile("rb") as reader:
        return reader.read(size)


class DelayingProxy(HookProxy):
    """The client loses its connection and retries. The node's end of that connection stays open."""

    def delay_next_request(self, api_key: int) -> None:
        def hold_request(link: Link, request: bytes) -> None:
            self.hooks, self.request = {}, request
            self.connection = socket.create_connection(
                parse_address(link.target_address), TIMEOUT_S
            )
            exchange_frames(self.connection, API_VERSIONS_REQUEST)
            link.close()

        self.hooks = {api_key: hold_request}

    def deliver_request(self) -> bytes:
        with self.connection:
            return exchange_frames(self.connection, self.request)


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[DelayingProxy]:
    with contextlib.closing(DelayingProxy(cluster)) as proxy:
        yield proxy


def start_producer(proxy: DelayingProxy, name: str) -> confluent_kafka.Producer:
    config = {"bootstrap.servers": proxy.bootstrap_servers, "transactional.id": name}
    producer = confluent_kafka.Producer(config)
    producer.init_transactions(TIMEOUT_S)
    return producer


def test_delayed_initialization_does_not_fence_its_producer(
    cluster: Cluster, proxy: DelayingProxy, topic: str
) -> None:
    proxy.delay_next_request(INIT_PRODUCER_ID)
    producer = start_producer(proxy, topic)
    write_value(producer, topic, b"first")
    proxy.deliver_request()
    producer.commit_transaction(TIMEOUT_S)
    assert read_committed(cluster, topic) == [b"first"]


def test_delayed_addition_opens_no_transaction(proxy: DelayingProxy, topic: str) -> None:
    proxy.delay_next_request(ADD_PARTITIONS_TO_TXN)
    producer = start_producer(proxy, topic)
    write_value(producer, topic, b"first")
    producer.commit_transaction(TIMEOUT_S)
    # The response ends with the partition's error code.
    assert proxy.deliver_request().endswith(COORDINATOR_LOAD_IN_PROGRESS)
