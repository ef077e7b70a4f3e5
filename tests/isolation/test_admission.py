"""Every request of an agent passes admission. The server itself lists the kinds of request."""

import contextlib
import json
import re
import struct
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pytest
from kafka.protocol.metadata import ApiVersionsRequest

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.http import HttpClient
from support.raw import RawClient, build_batch, build_produce
from support.transactions import start_producer
from support.waiting import TIMEOUT_S

CLIENT_ID = "agent-admission"
PRODUCE_API_KEY = 0
ADMIN_API_KEY = 10000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Without other tests' clients, which would add to the cost."""
    with run_cluster(tmp_path_factory.mktemp("admission")) as cluster:
        yield cluster


@pytest.fixture
def agent(cluster: Cluster) -> HttpClient:
    return HttpClient(cluster.nodes[1].http_address, {"X-Client-Id": CLIENT_ID})


def measure_cost(cluster: Cluster, send_request: Callable[[], object]) -> int:
    def read_total_cost() -> int:
        clients = [HttpClient(node.http_address) for node in cluster.storage_nodes.values()]
        text = b"".join(client.send_request("GET", "/metrics").body for client in clients)
        return sum(map(int, re.findall(rb"^forklog_fork_work_cost_total (\d+)", text, re.M)))

    initial_cost = read_total_cost()
    send_request()
    return read_total_cost() - initial_cost


def call_api(raw: RawClient, api_key: int, version: int, body: bytes) -> bytes:
    frame = struct.pack(">hhih", api_key, version, 1, len(CLIENT_ID)) + CLIENT_ID.encode() + body
    connection = raw.connect_node()
    # Metadata without topics ends the handshake, before which the principal is unknown.
    first_frame = struct.pack(">hhih", 3, 1, 0, len(CLIENT_ID)) + CLIENT_ID.encode() + bytes(4)
    for request in (first_frame, frame):
        connection.socket.sendall(struct.pack(">i", len(request)) + request)
        response = connection.receive_frame()
    return response or b""


def measure_handshake_cost(cluster: Cluster, raw: RawClient) -> int:
    return measure_cost(cluster, partial(call_api, raw, 3, 1, bytes(4))) // 2


def test_production_is_not_charged(cluster: Cluster, raw: RawClient, topic: str) -> None:
    assert measure_cost(cluster, partial(raw.append_values, topic, [b"value"])) == 0


def test_every_api_key_is_charged(
    cluster: Cluster, raw: RawClient, agent: HttpClient, topic: str, fork: str
) -> None:
    handshake_cost = measure_handshake_cost(cluster, raw)
    apis = raw.connect_node().call(ApiVersionsRequest(version=0)).api_keys
    assert len(apis) > 30
    for api in apis:
        if api.api_key != PRODUCE_API_KEY:
            # The body is malformed, so a cost shows that admission precedes decoding.
            send_request = partial(call_api, raw, api.api_key, api.max_version, b"\0")
            assert measure_cost(cluster, send_request) > handshake_cost, api

    agent.create_fork(fork, topic)
    connection = raw.connect_leader(topic)
    request = build_produce(fork, build_batch([bytes(100_000)], raw.allocate_producer_id()))
    request.with_header(1, CLIENT_ID)

    def append_batch() -> None:
        connection.socket.sendall(request.encode(header=True, framed=True))
        connection.receive_frame()

    assert measure_cost(cluster, append_batch) > 100_000


def test_every_administration_request_is_charged(cluster: Cluster, raw: RawClient) -> None:
    handshake_cost = measure_handshake_cost(cluster, raw)

    def measure_request_cost(request: object) -> int:
        send_request = partial(call_api, raw, ADMIN_API_KEY, 0, json.dumps(request).encode())
        return measure_cost(cluster, send_request) - handshake_cost

    # A cost for an unknown request shows that admission precedes parsing.
    assert 0 < measure_request_cost("unknown") <= measure_request_cost("cluster_status")
    drop_cost = measure_request_cost({"drop_fork": {"name": "any"}})
    assert drop_cost > measure_request_cost("cluster_status")


def test_storage_nodes_charge_a_creation_through_a_replay_node(tmp_path: Path) -> None:
    with run_cluster(tmp_path, replay_node_count=1) as cluster:
        ConfluentClient(cluster.bootstrap_servers).create_topic("orders")
        agent = HttpClient(cluster.get_node().http_address, {"X-Client-Id": CLIENT_ID})
        assert measure_cost(cluster, partial(agent.create_fork, "fork", "orders")) >= 256 << 10


def test_storage_nodes_charge_a_producer_id_through_a_replay_node(tmp_path: Path) -> None:
    with run_cluster(tmp_path, replay_node_count=1) as cluster:
        ConfluentClient(cluster.bootstrap_servers).create_topic("orders")
        with contextlib.closing(RawClient(cluster)) as raw:
            assert measure_cost(cluster, raw.allocate_producer_id) >= 16 << 10


def test_abort_is_charged_for_each_partition(
    cluster: Cluster, agent: HttpClient, name: str
) -> None:
    partition_count, participant_bytes, fork = 500, 512, f"{name}-fork"
    cluster.create_topic(name, partition_count)
    agent.create_fork(fork, name)
    producer = start_producer(cluster, name, **{"client.id": CLIENT_ID})
    producer.begin_transaction()
    for partition in range(partition_count):
        producer.produce(fork, b"value", partition=partition)
    assert producer.flush(TIMEOUT_S) == 0
    cost = measure_cost(cluster, partial(producer.abort_transaction, TIMEOUT_S))
    assert cost >= partition_count * participant_bytes


def test_every_route_is_charged(cluster: Cluster, agent: HttpClient, topic: str, fork: str) -> None:
    agent.create_fork(fork, topic)
    paths = agent.fetch_json("GET", "/openapi.json")["paths"] | {"/mcp": ["post"]}
    routes = [(method.upper(), path) for path, methods in paths.items() for method in methods]
    assert len(routes) > 20

    def send_request(method: str, path: str) -> None:
        body = {"records": [{"key": "key", "value": "value"}]} if method == "POST" else None
        with agent.open_response(method, path.format(name=fork, index=0), body):
            pass

    for route in routes:
        assert measure_cost(cluster, partial(send_request, *route)) > 0, route
