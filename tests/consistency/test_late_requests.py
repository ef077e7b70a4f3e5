"""Requests that a link or a paused node holds until after their sender has given up."""

import collections
import contextlib
import http.client
import itertools
import json
import os
import re
import select
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import confluent_kafka
import kafka
import pytest
from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewTopic,
)
from kafka.protocol.admin import AlterConfigsRequest, DeleteTopicsRequest
from kafka.protocol.metadata import ApiVersionsRequest, MetadataRequest

from support.clients import ConfluentClient
from support.cluster import Cluster, Node, run_cluster
from support.http import HttpClient
from support.proxy import HOST, run_proxy
from support.raw import (
    Connection,
    RawClient,
    build_batch,
    build_metadata,
    build_produce,
    is_retriable,
)
from support.waiting import TIMEOUT_S, wait_until

DELETE_TOPICS_API_KEY = 20
# PROPAGATION_TIMEOUT in crates/cluster/src/map.rs.
PROPAGATION_TIMEOUT_S = 1


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, replay_node_count: int) -> Iterator[Cluster]:
    with run_cluster(
        tmp_path_factory.mktemp("late"), replay_node_count=replay_node_count
    ) as cluster:
        yield cluster


@pytest.fixture
def dedicated_cluster(tmp_path: Path, replay_node_count: int) -> Iterator[Cluster]:
    """For a test that pauses a node. Its leaders return seconds later, which would make the raw
    connections of subsequent tests fail with NOT_LEADER_OR_FOLLOWER."""
    with run_cluster(tmp_path, replay_node_count=replay_node_count) as cluster:
        yield cluster


@contextlib.contextmanager
def pause_node(cluster: Cluster, node: Node) -> Iterator[Node]:
    """Yields another node."""
    os.kill(node.pid, signal.SIGSTOP)
    try:
        yield next(other for other in cluster.nodes.values() if other is not node)
    finally:
        os.kill(node.pid, signal.SIGCONT)
    wait_until(node.is_ready, "the resumed node to be ready")


def connect_after_failover(node: Node) -> ConfluentClient:
    """Waits until `node` knows that a peer is absent, and reaches a controller."""
    api = HttpClient(node.http_address)
    with contextlib.closing(Connection(node.kafka_address)) as connection:
        # Without the controller, a request for an unknown name ends its connection.
        request = MetadataRequest(version=12, topics=[], allow_auto_topic_creation=False)
        wait_until(lambda: len(connection.call(request).brokers) == 2, "2 brokers")
    wait_until(lambda: api.send_request("GET", "/v1/forks").status == 200, "a controller")
    return ConfluentClient(node.kafka_address)


def test_deletion_that_timed_out_spares_the_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    is_link_restored, is_answered = threading.Event(), threading.Event()

    def delay_deletion(request: bytes) -> None:
        if int.from_bytes(request[:2], "big") == DELETE_TOPICS_API_KEY:
            is_link_restored.wait(TIMEOUT_S)

    def observe_response(response: bytes) -> bytes:
        # Only the response to the deletion names the topic and no broker.
        if topic.encode() in response and HOST.encode() not in response:
            is_answered.set()
        return response

    with run_proxy(
        cluster,
        lambda request, forward: forward(request),
        delay_deletion,
        observe_response,
        is_pipelined=True,
    ) as address:
        admin = ConfluentClient(address).admin
        controller_id = admin.list_topics(timeout=TIMEOUT_S).controller_id
        with pytest.raises(confluent_kafka.KafkaException):
            admin.delete_topics([topic], request_timeout=1)[topic].result()
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        api.append_values(topic, ["acknowledged"])
        resource = ConfigResource("broker", str(controller_id))
        description = admin.describe_configs([resource])[resource]
        is_link_restored.set()
        # The refusal fails no other request of its connection.
        description.result(TIMEOUT_S)
        assert is_answered.wait(TIMEOUT_S)
    assert api.read_values(topic) == ["acknowledged"]


def test_idle_administrators_can_delete_a_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    with kafka.KafkaAdminClient(bootstrap_servers=cluster.bootstrap_servers) as admin:
        admin.delete_topics([topic])
        confluent.create_topic(topic)
        # kafka-python discards a response that it reads together with the end of the stream.
        with pytest.raises(kafka.errors.KafkaConnectionError):
            admin.delete_topics([topic])
        admin.delete_topics([topic])
        admin.create_topics({topic: {"num_partitions": 1}})
    with pytest.raises(confluent_kafka.KafkaException, match="NOT_CONTROLLER"):
        confluent.delete_topic(topic)
    confluent.delete_topic(topic)


@pytest.mark.parametrize("headers", [{}, {"Forklog-Request-Id": "1"}], ids=["plain", "with-id"])
def test_http_requests_in_the_backlog_do_not_run_after_their_retries(
    dedicated_cluster: Cluster, name: str, fork: str, headers: dict[str, str]
) -> None:
    cluster = dedicated_cluster
    api = HttpClient(cluster.get_node().http_address)
    confluent = ConfluentClient(cluster.bootstrap_servers)
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    api.create_fork(fork, name)
    api.append_values(fork, ["reviewed"])
    requests = [("POST", f"/v1/forks/{fork}/promote", 200), ("DELETE", f"/v1/forks/{fork}-2", 404)]
    node, connections = cluster.get_node(), []
    with pause_node(cluster, node) as other_node:
        connect_after_failover(other_node)
        api = HttpClient(other_node.http_address)
        for method, path, expected_status in requests:
            connections.append(http.client.HTTPConnection(node.http_address, timeout=TIMEOUT_S))
            connections[-1].request(method, path, headers=headers)
            assert api.send_request(method, path, None, headers).status == expected_status
        api.append_values(fork, ["unreviewed"])
        api.create_fork(f"{fork}-2", name)
    for connection in connections:
        with contextlib.closing(connection):
            connection.getresponse()
    assert api.read_values(name) == api.read_values(f"{fork}-2") == ["reviewed"]


@pytest.mark.parametrize("has_limits", [False, True])
def test_delayed_promotion_takes_no_later_record(
    cluster: Cluster,
    api: HttpClient,
    confluent: ConfluentClient,
    name: str,
    fork: str,
    has_limits: bool,
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    api.create_fork(fork, name)
    api.append_values(fork, ["earlier"])
    limits = api.fetch_json("GET", f"/v1/forks/{fork}")["record_limits"]
    body = json.dumps({"record_limits": limits} if has_limits else {})
    with contextlib.closing(open_idle_http_connection(cluster.get_node())) as connection:
        api.append_values(fork, ["later"])
        connection.request("POST", f"/v1/forks/{fork}/promote", body)
        response = connection.getresponse()
        report = json.load(response)
    assert response.status == (200 if has_limits else 503)
    assert api.read_values(name) == (["earlier"] if has_limits else [])
    if not has_limits:
        api.append_values(fork, ["last"])
        repetition = {"record_limits": report["record_limits"]}
        api.fetch_json("POST", f"/v1/forks/{fork}/promote", repetition)
        assert api.read_values(name) == ["earlier", "later"]


def test_promotion_on_a_new_connection_needs_no_repetition_unless_the_node_stalls(
    cluster: Cluster, confluent: ConfluentClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    api, failover_api = HttpClient(cluster.get_node().http_address), cluster.open_failover_http()
    failover_api.create_fork(fork, name)
    values, promoted_values, success_count = [], [], 0
    for index in range(20):
        values.append(str(index))
        failover_api.append_values(fork, values[-1:])
        # `send_request` would repeat it.
        with api.open_response("POST", f"/v1/forks/{fork}/promote", {}) as response:
            report = json.load(response)
        if report["status"] == "promoted":
            promoted_values, success_count = list(values), success_count + 1
        else:
            assert "since this request was sent" in report["message"], report
        assert failover_api.read_values(name) == promoted_values
    assert success_count >= 10, "more refusals than stalls of the host explain"


def test_new_connections_that_reuse_a_name_are_refused_only_after_a_stall(
    cluster: Cluster, topic: str, fork: str
) -> None:
    apis = [HttpClient(node.http_address) for node in cluster.nodes.values()]
    requests = [
        lambda: apis[0].create_fork(fork, topic, reuse_name=True),
        lambda: apis[1].append_values(fork, ["value"]),
        lambda: apis[2].fetch_json("DELETE", f"/v1/forks/{fork}"),
    ]
    # The oldest is at or before the start of the last creation.
    start_times = collections.deque(maxlen=len(requests) + 1)
    refusal_count = 0
    for send_request in requests * 50:
        start_times.append(time.monotonic())
        try:
            send_request()
        except AssertionError as error:
            # A node that the host has stalled for the whole broadcast of a creation must refuse.
            may_have_stalled = time.monotonic() - start_times[0] > PROPAGATION_TIMEOUT_S
            if not (may_have_stalled and "the request may be outdated" in str(error)):
                raise
            refusal_count += 1
            send_request()
    assert refusal_count <= len(requests), "more refusals than one stall of the host explains"


def test_connection_that_follows_a_reuse_is_not_refused_after_a_pause(tmp_path: Path) -> None:
    with run_cluster(tmp_path, node_count=1) as cluster:
        cluster.create_topic("orders", 1)
        node = cluster.get_node()
        api = HttpClient(node.http_address)
        api.create_fork("what-if", "orders")
        for _ in range(3):
            api.fetch_json("DELETE", "/v1/forks/what-if")
            api.create_fork("what-if", "orders", reuse_name=True)
            node.pause()
            threading.Timer(0.5, node.resume).start()
            api.append_values("what-if", ["value"])


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="docs/known-issues.md")
def test_connection_that_follows_a_reuse_is_not_refused_after_a_pause_during_it(
    tmp_path: Path,
) -> None:
    """It is not strict, since a busy host can refuse the append for another cause first."""
    with run_cluster(tmp_path) as cluster:
        cluster.create_topic("orders", 1)
        api, node = cluster.open_failover_http([1]), cluster.nodes[3]
        api.create_fork("what-if", "orders")
        api.fetch_json("DELETE", "/v1/forks/what-if")
        node.pause()
        try:
            api.create_fork("what-if", "orders", reuse_name=True)
        finally:
            threading.Timer(1, node.resume).start()
        path, body = "/v1/topics/what-if/partitions/0/records", {"records": [{"value": "value"}]}
        response = cluster.open_http(3).send_request("POST", path, body, {"Idempotency-Key": "1"})
        assert b"the request may be outdated" not in response.body


def test_pipelined_http_request_is_as_old_as_the_one_before_it(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    with contextlib.closing(open_idle_http_connection(cluster.get_node())) as connection:
        api.fetch_json("DELETE", f"/v1/forks/{fork}")
        api.create_fork(fork, topic, reuse_name=True)
        targets = ["GET /v1/forks", f"DELETE /v1/forks/{fork}", f"DELETE /v1/forks/{fork}"]
        requests = [f"{target} HTTP/1.1\r\nHost: localhost\r\n\r\n" for target in targets]
        connection.sock.sendall("".join(requests).encode())
        connection.sock.settimeout(5)
        with connection.sock.makefile("rb") as stream:
            responses = stream.read()
    # The refusal ends the connection, so the third request does not run.
    assert re.findall(rb"HTTP/1.1 (\d+)", responses) == [b"200", b"503"]
    api.fetch_json("GET", f"/v1/forks/{fork}")


def open_idle_http_connection(node: Node) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(node.http_address, timeout=TIMEOUT_S)
    connection.request("GET", "/v1/principal")
    connection.getresponse().read()
    return connection


@pytest.mark.parametrize("topic_acks", [None, 0, -1])
def test_late_append_without_acks_does_not_reach_a_newer_fork(
    api: HttpClient, raw: RawClient, topic: str, fork: str, topic_acks: int | None
) -> None:
    api.create_fork(fork, topic)
    connection, producer_ids = raw.connect_leader(fork), [raw.allocate_producer_id() for _ in "ab"]
    if topic_acks is None:
        api.append_values(topic, ["kept"])
    else:
        batch = build_batch([b"kept"], producer_ids[0])
        connection.send_requests(build_produce(topic, batch, acks=topic_acks))
        if topic_acks:
            connection.receive_response()
        wait_until(lambda: api.read_values(topic) == ["kept"], "the topic's append")
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic, reuse_name=True)

    def send_late_appends() -> bool:
        """Returns whether the node has ended the connection."""
        for producer_id in producer_ids:
            batch = build_batch([b"late"], producer_id, timestamps=[time.time_ns() // 1_000_000])
            connection.send_requests(build_produce(fork, batch, acks=0))
            time.sleep(0.1)
        return bool(select.select([connection.socket], [], [], 1)[0])

    wait_until(send_late_appends, "the end of the connection")
    assert api.read_values(fork) == ["kept"]
    assert connection.receive_frame() is None
    batch = build_batch([b"new"], producer_ids[0])
    raw.connect_leader(fork).send_requests(build_produce(fork, batch, acks=0))
    wait_until(lambda: api.read_values(fork) == ["kept", "new"], "the new connection's append")


@contextlib.contextmanager
def connect_before_recreation(
    cluster: Cluster, confluent: ConfluentClient, topic: str, client_id: str
) -> Iterator[Connection]:
    """Yields a connection whose last response precedes the recreation of `topic`."""
    with contextlib.closing(Connection(cluster.get_node().kafka_address, client_id)) as connection:
        connection.call(ApiVersionsRequest(version=2))
        connection.call(build_metadata(topic))
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        yield connection


@pytest.mark.parametrize("client_id", ["service", "kafka-python"])
def test_deletion_behind_an_answered_request_spares_the_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, topic: str, client_id: str
) -> None:
    with connect_before_recreation(cluster, confluent, topic, client_id) as connection:
        api.append_values(topic, ["acknowledged"])
        connection.call(build_metadata(topic))
        time.sleep(0.3)
        request = DeleteTopicsRequest(version=3, topic_names=[topic], timeout_ms=5000)
        assert is_retriable(connection.call(request).responses[0].error_code)
    assert api.read_values(topic) == ["acknowledged"]


def test_request_after_a_response_counts_as_recent(
    api: HttpClient, raw: RawClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    idle_connection, answered_connection = raw.connect_leader(fork), raw.connect_leader(fork)
    batch = build_batch([b"new"], raw.allocate_producer_id())
    idle_connection.call(build_metadata(fork))
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic, reuse_name=True)
    assert is_retriable(idle_connection.produce_batch(fork, batch).error_code)
    answered_connection.call(build_metadata(fork))
    assert answered_connection.produce_batch(fork, batch).error_code == 0


def test_config_change_is_refused_after_its_clients_change_on_another_connection(
    cluster: Cluster, topic: str
) -> None:
    entry_type = AlterConfigsRequest.AlterConfigsResource
    resource = entry_type(resource_type=2, resource_name=topic, configs=[])

    def change_configs(connection: Connection) -> int:
        request = AlterConfigsRequest(version=1, resources=[resource])
        return connection.call(request).responses[0].error_code

    address = cluster.get_node().kafka_address
    with (
        contextlib.closing(Connection(address)) as first,
        contextlib.closing(Connection(address)) as second,
    ):
        second.call(build_metadata(topic))
        assert [change_configs(first), change_configs(first)] == [0, 0]
        assert is_retriable(change_configs(second))


def test_administrator_reuses_its_own_name_without_any_refusal(
    confluent: ConfluentClient, topic: str
) -> None:
    # It connects to every node.
    confluent.admin.list_consumer_groups().result(TIMEOUT_S)
    for _ in range(10):
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        confluent.admin.list_topics(timeout=TIMEOUT_S)


def test_new_admin_client_is_not_refused_after_a_change_through_another_node(
    cluster: Cluster, topic: str, fork: str
) -> None:
    client_indexes = itertools.count()

    def create_admin() -> AdminClient:
        # The client ID selects the node that takes its changes.
        client_id = f"admin-{next(client_indexes)}"
        return AdminClient({"bootstrap.servers": cluster.bootstrap_servers, "client.id": client_id})

    entry = ConfigEntry("retention.ms", "3600000", incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", topic, incremental_configs=[entry])
    changes: list[Callable[[AdminClient], dict[Any, Future[Any]]]] = [
        lambda admin: admin.create_topics([describe_fork(fork, topic)]),
        lambda admin: admin.delete_topics([fork]),
        lambda admin: admin.delete_topics([topic]),
        lambda admin: admin.create_topics([NewTopic(topic, 1)]),
        *[lambda admin: admin.incremental_alter_configs([resource])] * 2,
    ]
    for change in changes * 5:
        admin = create_admin()
        for future in change(admin).values():
            future.result(TIMEOUT_S)


def describe_fork(name: str, parent: str) -> NewTopic:
    return NewTopic(name, -1, config={"fork.parent": parent, "name.reuse": "true"})


def test_agents_that_share_an_admin_client_reuse_their_names_without_any_refusal(
    confluent: ConfluentClient, topic: str, fork: str
) -> None:
    admin = confluent.admin
    # It connects to every node, so any of them can answer its next Metadata request.
    admin.list_consumer_groups().result(TIMEOUT_S)

    def run_agent(name: str) -> None:
        for _ in range(10):
            admin.create_topics([describe_fork(name, topic)])[name].result(TIMEOUT_S)
            admin.list_topics(name, timeout=TIMEOUT_S)
            admin.delete_topics([name])[name].result(TIMEOUT_S)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(run_agent, [f"{fork}-{index}" for index in range(16)]))


def test_requests_behind_a_refused_one_are_answered(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    names = [topic, f"{topic}-other"]
    confluent.create_topic(names[1])
    deletions = [DeleteTopicsRequest(version=3, topic_names=[n], timeout_ms=5000) for n in names]
    with contextlib.closing(Connection(cluster.get_node().kafka_address)) as connection:
        connection.call(build_metadata(topic))
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        connection.send_requests(deletions[0], build_metadata(topic), deletions[1])
        assert is_retriable(connection.receive_response().responses[0].error_code)
        assert connection.receive_response().topics[0].error_code == 0
        assert connection.receive_response().responses[0].error_code == 0
        assert connection.receive_frame() is None


@pytest.mark.parametrize("client_id", ["service", "kafka-python"])
def test_deletion_that_arrives_after_a_refusal_spares_the_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, topic: str, client_id: str
) -> None:
    with connect_before_recreation(cluster, confluent, topic, client_id) as connection:
        request = DeleteTopicsRequest(version=3, topic_names=[topic], timeout_ms=5000)
        assert is_retriable(connection.call(request).responses[0].error_code)
        connection.send_requests(request)
        assert connection.receive_frame() is None
        time.sleep(0.3)
    assert api.read_values(topic) == []


def test_refused_entry_does_not_make_the_client_repeat_the_whole_deletion(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    """Java's client and kafka-python send all names again if one gets NOT_CONTROLLER."""
    names = [topic, f"{topic}-other"]
    confluent.create_topic(names[1])
    with contextlib.closing(Connection(cluster.get_node().kafka_address)) as connection:
        connection.call(build_metadata(topic))
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        request = DeleteTopicsRequest(version=5, topic_names=names, timeout_ms=5000)
        error_codes = [entry.error_code for entry in connection.call(request).responses]
    assert error_codes == [kafka.errors.ThrottlingQuotaExceededError.errno, 0]
