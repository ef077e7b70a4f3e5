"""Requests that a link or a paused node holds until after their sender has given up."""

import contextlib
import http.client
import json
import os
import re
import select
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import confluent_kafka
import kafka
import pytest
from kafka.protocol.admin import DeleteTopicsRequest
from kafka.protocol.metadata import ApiVersionsRequest, MetadataRequest

from support.clients import ConfluentClient
from support.cluster import Cluster, Node, run_cluster
from support.http import HttpClient, get_records_path
from support.proxy import HOST, run_proxy
from support.raw import (
    Connection,
    ErrorCode,
    RawClient,
    build_batch,
    build_metadata,
    build_produce,
    is_retriable,
)
from support.waiting import TIMEOUT_S, wait_until

DELETE_TOPICS_API_KEY = 20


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
        resource = confluent_kafka.admin.ConfigResource("broker", str(controller_id))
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
        # kafka-python repeats the request after NOT_CONTROLLER, and librdkafka does not.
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


def test_new_connections_reuse_a_name_without_any_refusal(
    cluster: Cluster, topic: str, fork: str
) -> None:
    apis = [HttpClient(node.http_address) for node in cluster.nodes.values()]
    for _ in range(50):
        apis[0].create_fork(fork, topic)
        apis[1].append_values(fork, ["value"])
        apis[2].fetch_json("DELETE", f"/v1/forks/{fork}")


def test_pipelined_http_request_is_as_old_as_the_one_before_it(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    with contextlib.closing(open_idle_http_connection(cluster.get_node())) as connection:
        api.fetch_json("DELETE", f"/v1/forks/{fork}")
        api.create_fork(fork, topic)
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


@pytest.mark.parametrize("has_topic_traffic", [False, True])
def test_late_append_without_acks_does_not_reach_a_newer_fork(
    api: HttpClient, raw: RawClient, topic: str, fork: str, has_topic_traffic: bool
) -> None:
    api.create_fork(fork, topic)
    connection, producer_ids = raw.connect_leader(fork), [raw.allocate_producer_id() for _ in "ab"]
    if has_topic_traffic:
        batch = build_batch([b"kept"], producer_ids[0])
        assert connection.produce_batch(topic, batch).error_code == 0
    else:
        api.append_values(topic, ["kept"])
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic)

    def send_late_appends() -> bool:
        """Returns whether the node has ended the connection."""
        for producer_id in producer_ids:
            batch = build_batch([b"late"], producer_id)
            connection.send_requests(build_produce(fork, batch, acks=0))
            time.sleep(0.1)
        return bool(select.select([connection.socket], [], [], 1)[0])

    # Beside a topic, an append whose check takes over 25 ms is dropped, and ends no connection.
    wait_until(send_late_appends, "the end of the connection")
    assert api.read_values(fork) == ["kept"]
    assert connection.receive_frame() is None
    batch = build_batch([b"new"], producer_ids[0])
    raw.connect_leader(fork).send_requests(build_produce(fork, batch, acks=0))
    wait_until(lambda: api.read_values(fork) == ["kept", "new"], "the new connection's append")


@pytest.mark.parametrize("first_lead_ms", [0, 3_600_000], ids=["current", "postdated"])
def test_late_append_without_acks_to_a_fork_keeps_the_connection_of_a_topic(
    api: HttpClient, raw: RawClient, topic: str, fork: str, first_lead_ms: int
) -> None:
    """The timestamp of an earlier record says nothing about the sender's clock."""

    def read_clock_ms() -> int:
        return time.time_ns() // 1_000_000

    api.create_fork(fork, topic)
    connection, producer_id = raw.connect_leader(fork), raw.allocate_producer_id()
    batch = build_batch([b"kept"], producer_id, timestamps=[read_clock_ms() + first_lead_ms])
    connection.send_requests(build_produce(topic, batch, acks=0))
    wait_until(lambda: api.read_values(topic) == ["kept"], "the topic's append")
    send_time_ms = read_clock_ms() - 100
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic)

    def append_to_fork(value: bytes, timestamp: int | None = None) -> list[str]:
        timestamps = [timestamp or read_clock_ms()]
        batch = build_batch([value], raw.allocate_producer_id(), timestamps=timestamps)
        connection.send_requests(build_produce(fork, batch, acks=0))
        return api.read_values(fork)[1:]

    append_to_fork(b"late")
    time.sleep(1.3)
    append_to_fork(b"later", send_time_ms)
    assert set(wait_until(lambda: append_to_fork(b"new"), "an append", interval_s=0.3)) == {"new"}
    assert connection.produce_batch(topic, build_batch([b"next"], producer_id, 1)).error_code == 0


def test_deletion_behind_an_answered_request_spares_the_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    with contextlib.closing(Connection(cluster.get_node().kafka_address)) as connection:
        connection.call(build_metadata(topic))
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        api.append_values(topic, ["acknowledged"])
        connection.call(build_metadata(topic))
        time.sleep(0.3)
        request = DeleteTopicsRequest(version=3, topic_names=[topic], timeout_ms=5000)
        assert is_retriable(connection.call(request).responses[0].error_code)
    assert api.read_values(topic) == ["acknowledged"]


def test_administrator_reuses_its_own_name_without_any_refusal(
    confluent: ConfluentClient, topic: str
) -> None:
    # It connects to every node, and each names itself as the controller.
    confluent.admin.list_consumer_groups().result(TIMEOUT_S)
    for _ in range(10):
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        confluent.admin.list_topics(timeout=TIMEOUT_S)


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


def test_deletion_that_arrives_after_a_refusal_spares_the_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    with contextlib.closing(Connection(cluster.get_node().kafka_address)) as connection:
        connection.call(build_metadata(topic))
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        request = DeleteTopicsRequest(version=3, topic_names=[topic], timeout_ms=5000)
        assert is_retriable(connection.call(request).responses[0].error_code)
        connection.send_requests(request)
        assert connection.receive_frame() is None
        time.sleep(0.3)
    assert api.read_values(topic) == []


def test_deletion_behind_a_refused_one_spares_the_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    """kafka-python keeps its connection."""
    connection = Connection(cluster.get_node().kafka_address, "kafka-python")
    with contextlib.closing(connection):
        connection.call(ApiVersionsRequest(version=2))
        connection.call(build_metadata(topic))
        confluent.delete_topic(topic)
        confluent.create_topic(topic)
        for _ in range(2):
            request = DeleteTopicsRequest(version=3, topic_names=[topic], timeout_ms=5000)
            connection.send_requests(request)
            time.sleep(0.1)
        for _ in range(2):
            assert is_retriable(connection.receive_response().responses[0].error_code)
    assert api.read_values(topic) == []


def set_size_limit(cluster: Cluster, topic: str, byte_count: int) -> None:
    cluster.run_command("topic", "alter", topic, "--config", f"max.message.bytes={byte_count}")


def test_append_does_not_follow_the_final_refusal_of_its_retry(
    cluster: Cluster, api: HttpClient, raw: RawClient, topic: str
) -> None:
    batch = build_batch([b"x" * 5000], raw.allocate_producer_id())
    connection = raw.connect_leader(topic)
    connection.call(build_metadata(topic))
    path, body = get_records_path(topic), {"records": [{"value": "x" * 5000}]}
    headers, node = {"Idempotency-Key": "1"}, cluster.get_node()
    with contextlib.closing(open_idle_http_connection(node)) as http_connection:
        set_size_limit(cluster, topic, 1000)
        retry = raw.connect_leader(topic).produce_batch(topic, batch)
        assert retry.error_code == ErrorCode.MESSAGE_TOO_LARGE
        assert HttpClient(node.http_address).send_request("POST", path, body, headers).status == 413
        set_size_limit(cluster, topic, 10_000)
        assert is_retriable(connection.produce_batch(topic, batch).error_code)
        http_connection.request("POST", path, json.dumps(body), headers)
        assert http_connection.getresponse().status == 503
    assert api.read_values(topic) == []
    assert connection.produce_batch(topic, batch).base_offset == 0


def test_old_promotion_takes_no_record_that_may_have_followed_it(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    forks = [f"{fork}-changed", f"{fork}-unchanged"]
    for fork_name in forks:
        api.create_fork(fork_name, name)
        api.append_values(fork_name, [fork_name])
    # The clock of append times runs ahead by up to a report's lag.
    time.sleep(0.5)
    connections = [open_idle_http_connection(cluster.get_node()) for _ in forks]
    time.sleep(1.2)
    api.append_values(forks[0], ["unreviewed"])
    for connection, fork_name, expected_status in zip(connections, forks, [503, 200], strict=True):
        with contextlib.closing(connection):
            connection.request("POST", f"/v1/forks/{fork_name}/promote")
            assert connection.getresponse().status == expected_status
    assert api.read_values(name) == forks[1:]
    assert api.fetch_json("POST", f"/v1/forks/{forks[0]}/promote")["promoted_record_count"] == 2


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
