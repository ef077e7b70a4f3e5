"""Small requests of an agent that expand in memory. The `cluster` fixture checks the peak."""

import contextlib
import json
import struct
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka.admin import AdminClient, ConfigResource
from kafka.protocol.admin import DescribeConfigsRequest
from kafka.record.default_records import DefaultRecordBatchBuilder

from support.clients import CODECS, ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient, get_records_path
from support.memory import run_concurrently, run_memory_checked_cluster
from support.raw import (
    Connection,
    RawClient,
    build_batch,
    encode_frame,
    encode_string,
    retry_request,
)

AGENT_ID = "agent-planner"
THROTTLED = 429
INVALID_REQUEST = 42


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_memory_checked_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def agent(cluster: Cluster) -> HttpClient:
    return HttpClient(cluster.get_node().http_address, {"X-Client-Id": AGENT_ID})


def append_batch(raw: RawClient, topic: str, batch: bytes, partition: int = 0) -> None:
    result = retry_request(
        lambda: raw.connect_leader(topic, partition).produce_batch(topic, batch, partition)
    )
    assert result.error_code == 0


def test_record_with_too_many_headers_is_refused_and_can_be_skipped(
    agent: HttpClient, raw: RawClient, topic: str
) -> None:
    builder = DefaultRecordBatchBuilder(
        2, CODECS.index("gzip"), False, raw.allocate_producer_id(), 0, 0, 1 << 30
    )
    for offset, header_count in enumerate([100_000, 100_001, 0]):
        builder.append(offset, None, None, b"x", [("", None)] * header_count)
    append_batch(raw, topic, bytes(builder.build()))
    path = get_records_path(topic)
    page = agent.fetch_json("GET", path, max_bytes=4 << 20)
    assert [len(record["headers"]) for record in page["records"]] == [100_000]
    response = agent.send_request("GET", path, offset=page["next_offset"])
    assert response.get_error() == (413, "too_large") and b"offset 1 " in response.body
    assert agent.fetch_json("GET", path, offset=2)["next_offset"] == 3


def test_parallel_reads_searches_and_diffs_of_large_records(
    agent: HttpClient, confluent: ConfluentClient, raw: RawClient
) -> None:
    partition_count, value = 4, "x" * 15_000_000
    confluent.create_topic("large", partition_count)
    agent.create_fork("what-if", "large")
    for partition in range(partition_count):
        batch = build_batch([value.encode()], raw.allocate_producer_id(), codec="gzip")
        append_batch(raw, "large", batch, partition)
    paths = [get_records_path("large"), "/v1/topics/large/search", "/v1/forks/what-if/diff"]

    def read_page(index: int, may_be_refused: bool = True) -> None:
        response = agent.send_request("GET", paths[index % 3])
        if may_be_refused and response.status == THROTTLED:
            return
        page = response.parse_json()
        assert response.status == 200, page
        [record] = (page["partitions"][0]["parent"] if "partitions" in page else page)["records"]
        assert (record["partition"], record["value_size"]) == (0, len(value))
        assert record["value"] == value

    run_concurrently(36, read_page)
    for index in range(len(paths)):
        read_page(index, may_be_refused=False)
    # A record that is cut to 100 KB still exceeds this page.
    pages = agent.search_pages("large", max_bytes=1, max_value_bytes=100_000)
    records = [(r["partition"], r["value"]) for page in pages for r in page["records"]]
    assert records == [(partition, value[:100_000]) for partition in range(partition_count)]


def test_parallel_appends_of_many_empty_records(agent: HttpClient) -> None:
    agent.create_fork("what-if", "orders")
    body = json.dumps({"records": [{}] * 100_000}, separators=(",", ":")).encode()
    statuses = set()

    def append_records(index: int) -> None:
        path, headers = (
            get_records_path("what-if", index % 6),
            {"Idempotency-Key": str(uuid.uuid4())},
        )
        statuses.add(agent.send_request("POST", path, body, headers).status)

    run_concurrently(40, append_records)
    assert statuses - {THROTTLED} == {200}


@pytest.mark.parametrize("partition_count", [0, 1])
def test_fetch_session_with_many_long_names(raw: RawClient, partition_count: int) -> None:
    connection, session_id = raw.connect_node(), 0
    partitions = struct.pack(">i", partition_count) + bytes(24) * partition_count
    for epoch in range(40):
        names = [f"{epoch}-{index}-".encode().ljust(30_000, b"x") for index in range(300)]
        body = struct.pack(">iiiibiii", -1, 0, 0, 1 << 20, 0, session_id, epoch, len(names))
        body += b"".join(encode_string(name) + partitions for name in names) + bytes(4)
        with contextlib.suppress(ConnectionError):
            connection.socket.sendall(encode_frame(1, 7, AGENT_ID.encode(), body))
        if (frame := connection.receive_frame()) is None:
            break
        error_code, session_id = struct.unpack_from(">hi", frame, 8)
        assert error_code == 0
    assert (frame is None) == (partition_count > 0)


def test_librdkafka_gets_long_configs_in_parts(
    agent: HttpClient, cluster: Cluster, confluent: ConfluentClient
) -> None:
    partitions = list(range(0, 20_000, 2))
    confluent.create_topic("shipments", 20_000)
    agent.create_fork("even", "shipments", partitions=partitions)
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers, "client.id": AGENT_ID})
    [future] = admin.describe_configs([ConfigResource("topic", "even")]).values()
    configs = {name: entry.value for name, entry in future.result().items()}
    assert configs["fork.parent"] == "shipments"
    for name, suffix in (("fork.partitions", ""), ("fork.offsets", ":0")):
        part_count = sum(key.startswith(name) for key in configs)
        value = ",".join(configs[f"{name}.{index}"] for index in range(part_count))
        assert value == ",".join(f"{partition}{suffix}" for partition in partitions)


def test_descriptions_of_a_wide_fork(
    agent: HttpClient, cluster: Cluster, confluent: ConfluentClient
) -> None:
    confluent.create_topic("wide", 20_000)
    agent.create_fork("half", "wide", partitions=list(range(0, 20_000, 2)))
    connection = Connection(cluster.get_node().kafka_address, AGENT_ID)

    def describe_configs(version: int, key: str, count: int = 1) -> list[Any]:
        resource = DescribeConfigsRequest.DescribeConfigsResource(
            resource_type=2, resource_name="half", configuration_keys=[key]
        )
        request = DescribeConfigsRequest(version=version, resources=[resource] * count)
        return list(connection.call(request).results)

    with contextlib.closing(connection):
        [result] = describe_configs(1, "fork.partitions")
        assert result.error_code == INVALID_REQUEST and "fork.partitions" in result.error_message
        assert describe_configs(1, "fork.parent")[0].configs[0].value == "wide"
        results = describe_configs(4, "fork.partitions", 400)
    described_count = (16 << 20) // len(results[0].configs[0].value) + 1
    expected = [0] * described_count + [INVALID_REQUEST] * (400 - described_count)
    assert [result.error_code for result in results] == expected
