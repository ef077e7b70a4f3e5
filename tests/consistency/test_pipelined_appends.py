"""Appends that can have been delayed together with the requests before them."""

from kafka.protocol.metadata import ApiVersionsRequest

from support.cluster import Cluster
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


def test_batch_without_a_producer_id_needs_a_connection_newer_than_the_log(
    cluster: Cluster, api: HttpClient, raw: RawClient, name: str
) -> None:
    def connect_librdkafka() -> Connection:
        connection = raw.connect_leader(name)
        software = {"client_software_name": "librdkafka", "client_software_version": "2.16.0"}
        connection.call(ApiVersionsRequest(version=3, **software))
        return connection

    config = "producer.idempotence.required=false"
    cluster.create_topic(name, 1, config)
    connection = connect_librdkafka()
    connection.call(build_metadata(name))
    cluster.run_command("topic", "drop", name)
    cluster.create_topic(name, 1, config)
    connection.call(build_metadata(name))
    late_batch = build_batch([b"late"])
    assert is_retriable(connection.produce_batch(name, late_batch).error_code)
    connection.send_requests(build_produce(name, late_batch))
    assert connection.receive_frame() is None
    retry_request(lambda: connect_librdkafka().produce_batch(name, build_batch([b"new"])))
    assert api.read_values(name) == ["new"]
