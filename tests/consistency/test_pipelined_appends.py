"""Appends that can have been delayed together with the requests before them."""

from collections.abc import Iterator
from functools import partial
from typing import Any

import pytest
from kafka.protocol.admin import AlterConfigsRequest
from kafka.protocol.metadata import ApiVersionsRequest

from support.cluster import Cluster, run_cluster
from support.http import HttpClient
from support.raw import (
    Connection,
    RawClient,
    build_batch,
    build_metadata,
    build_produce,
    is_retriable,
    retry_request,
)

OPTIONAL_IDEMPOTENCE = "producer.idempotence.required=false"
expect_late_request = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="docs/known-issues.md"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, replay_node_count: int) -> Iterator[Cluster]:
    """With one storage node, a recreated topic has the leader of its predecessor."""
    directory = tmp_path_factory.mktemp("pipelined")
    with run_cluster(directory, node_count=1, replay_node_count=replay_node_count) as cluster:
        yield cluster


def send_software_name(connection: Connection, software_name: str) -> None:
    software = {"client_software_name": software_name, "client_software_version": "2.16.0"}
    connection.call(ApiVersionsRequest(version=3, **software))


def recreate_topic(cluster: Cluster, connection: Connection, topic: str) -> None:
    """`connection` gets one response before the recreation, and one after it."""
    connection.call(build_metadata(topic))
    cluster.run_command("topic", "drop", topic)
    cluster.create_topic(topic, 1, OPTIONAL_IDEMPOTENCE)
    connection.call(build_metadata(topic))


def test_only_the_retry_of_a_refused_batch_reaches_the_newer_log(
    api: HttpClient, raw: RawClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    connection = raw.connect_leader(fork)
    software = {"client_software_name": "librdkafka", "client_software_version": "2.16.0"}
    connection.call(ApiVersionsRequest(version=3, **software))
    *late_batches, batch = (
        build_batch([value], raw.allocate_producer_id()) for value in (b"late", b"late", b"new")
    )
    connection.call(build_metadata(fork))
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic, reuse_name=True)
    connection.call(build_metadata(fork))
    for refused_batch in [*late_batches, batch]:
        assert is_retriable(connection.produce_batch(fork, refused_batch).error_code)
    retry_request(lambda: connection.produce_batch(fork, batch))
    assert api.read_values(fork) == ["new"]


def test_batch_of_aiokafka_without_a_producer_id_needs_a_connection_newer_than_the_log(
    cluster: Cluster, api: HttpClient, raw: RawClient, name: str
) -> None:
    def connect_aiokafka() -> Connection:
        connection = raw.connect_leader(name)
        connection.call(ApiVersionsRequest(version=0))
        return connection

    cluster.create_topic(name, 1, OPTIONAL_IDEMPOTENCE)
    connection = connect_aiokafka()
    recreate_topic(cluster, connection, name)
    late_batch = build_batch([b"late"])
    assert is_retriable(connection.produce_batch(name, late_batch).error_code)
    connection.send_requests(build_produce(name, late_batch))
    assert connection.receive_frame() is None
    retry_request(lambda: connect_aiokafka().produce_batch(name, build_batch([b"new"])))
    assert api.read_values(name) == ["new"]


@pytest.mark.parametrize("software_name", ["librdkafka", "apache-kafka-java"])
def test_recreation_does_not_end_the_connection_of_a_producer_without_idempotence(
    cluster: Cluster, api: HttpClient, raw: RawClient, name: str, software_name: str
) -> None:
    """With `retries=0`, the end of the connection fails batches of other topics."""
    cluster.create_topic(name, 1, OPTIONAL_IDEMPOTENCE)
    connection = raw.connect_leader(name)
    send_software_name(connection, software_name)
    recreate_topic(cluster, connection, name)
    for value in b"first", b"second":
        retry_request(partial(connection.produce_batch, name, build_batch([value])))
    assert api.read_values(name) == ["first", "second"]


@expect_late_request
@pytest.mark.parametrize(
    "software_name", ["librdkafka", "apache-kafka-java", "kafka-python", "kgo", "sarama"]
)
def test_pipelined_batch_without_a_producer_id_does_not_reach_the_newer_log(
    cluster: Cluster, api: HttpClient, raw: RawClient, name: str, software_name: str
) -> None:
    cluster.create_topic(name, 1, OPTIONAL_IDEMPOTENCE)
    connection = raw.connect_leader(name)
    send_software_name(connection, software_name)
    recreate_topic(cluster, connection, name)
    connection.produce_batch(name, build_batch([b"late"]))
    assert api.read_values(name) == []


@expect_late_request
def test_pipelined_idempotent_batch_of_old_sarama_does_not_reach_the_newer_log(
    cluster: Cluster, api: HttpClient, raw: RawClient, name: str
) -> None:
    cluster.create_topic(name, 1)
    connection = raw.connect_leader(name, client_id="sarama")
    late_batch = build_batch([b"late"], raw.allocate_producer_id())
    recreate_topic(cluster, connection, name)
    connection.produce_batch(name, late_batch, version=3)
    assert api.read_values(name) == []


@expect_late_request
def test_pipelined_commit_of_java_does_not_undo_a_reset(
    cluster: Cluster, raw: RawClient, name: str, topic: str
) -> None:
    raw.append_values(topic, [b"value"])
    connection = raw.connect_coordinator(name)
    send_software_name(connection, "apache-kafka-java")
    retry_request(lambda: connection.commit_offset(name, topic, 1))
    cluster.run_command("group", "reset-offsets", name, f"--topic={topic}", "--to=start")
    connection.call(build_metadata(topic))
    assert is_retriable(connection.commit_offset(name, topic, 1).error_code)


@expect_late_request
def test_pipelined_config_change_does_not_undo_a_later_one(raw: RawClient, topic: str) -> None:
    resource_type = AlterConfigsRequest.AlterConfigsResource
    resource = resource_type(resource_type=2, resource_name=topic, configs=[])

    def change_configs(connection: Connection) -> Any:
        return connection.call(AlterConfigsRequest(version=1, resources=[resource])).responses[0]

    late_connection = raw.connect_node()
    late_connection.call(build_metadata(topic))
    retry_request(lambda: change_configs(raw.connect_node()))
    late_connection.call(build_metadata(topic))
    assert is_retriable(change_configs(late_connection).error_code)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/limits.md")
def test_pipelined_batch_without_acks_does_not_reach_the_newer_log(
    cluster: Cluster, api: HttpClient, raw: RawClient, name: str
) -> None:
    cluster.create_topic(name, 1, OPTIONAL_IDEMPOTENCE)
    connection = raw.connect_leader(name)
    recreate_topic(cluster, connection, name)
    late_request = build_produce(name, build_batch([b"late"]), acks=0)
    # The response to the second request, or the end of the connection, follows the first's outcome.
    connection.send_requests(late_request, build_produce(name, build_batch([b"next"])))
    connection.receive_frame()
    assert "late" not in api.read_values(name)
