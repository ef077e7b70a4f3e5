"""Reads, streams and appends over HTTP."""

import base64
import http.client
import json
import uuid
from concurrent.futures import ThreadPoolExecutor

import confluent_kafka
import pytest

from support.clients import CODECS, ConfluentClient, make_values
from support.cluster import Cluster
from support.http import HttpClient, get_records_path
from support.waiting import TIMEOUT_S, wait_until

ALL_BYTES = bytes(range(256))


def encode_binary(content: bytes) -> dict[str, str]:
    return {"base64": base64.b64encode(content).decode()}


def test_every_node_serves_every_partition(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 6)
    clients = [HttpClient(node.http_address) for node in cluster.nodes.values()]
    for partition in range(6):
        for offset, client in enumerate(clients):
            receipt = client.append_values(name, [f"{partition}-{offset}"], partition)
            assert receipt == dict(partition=partition, base_offset=offset, next_offset=offset + 1)
        expected = [f"{partition}-{offset}" for offset in range(len(clients))]
        assert all(client.read_values(name, partition) == expected for client in clients)
    description = clients[0].fetch_json("GET", f"/v1/topics/{name}")
    assert (description["record_count"], len(description["partitions"])) == (18, 6)


def test_binary_fields_survive_both_protocols(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    headers = [("trace", b"\xff\x00"), ("trace", None), ("empty", b"")]
    config = {"bootstrap.servers": cluster.bootstrap_servers}
    producer = confluent_kafka.Producer({**config, "enable.idempotence": True})
    producer.produce(topic, ALL_BYTES, b"\x80key", headers=headers, timestamp=1234)
    producer.produce(topic, None, b"", timestamp=5)
    assert producer.flush(TIMEOUT_S) == 0
    json_headers = [
        {"key": "trace", "value": encode_binary(b"\xff\x00")},
        {"key": "trace", "value": None},
        {"key": "empty", "value": ""},
    ]
    key, value = encode_binary(b"\x80key"), encode_binary(ALL_BYTES)
    expected = [
        {"key": key, "value": value, "headers": json_headers, "timestamp_ms": 1234},
        {"key": "", "value": None, "headers": [], "timestamp_ms": 5},
    ]
    records = api.fetch_json("GET", get_records_path(topic), offset=0)["records"]
    assert [{field: record[field] for field in expected[0]} for record in records] == expected

    api.append_records(topic, expected)
    consumer = confluent_kafka.Consumer({**config, "group.id": topic})
    consumer.assign([confluent_kafka.TopicPartition(topic, 0, 0)])
    messages = consumer.consume(4, TIMEOUT_S)
    consumer.close()
    fields = [(m.key(), m.value(), m.headers(), m.timestamp()) for m in messages]
    assert fields[2:] == fields[:2]


@pytest.mark.parametrize("codec", CODECS)
def test_pages_through_a_fork_point_inside_a_batch(
    confluent: ConfluentClient, api: HttpClient, topic: str, fork: str, codec: str
) -> None:
    values = make_values("parent", 20)
    confluent.produce_values(topic, {0: values}, codec)
    api.create_fork(fork, topic, offsets={"0": 13})
    api.append_values(fork, ["own"])
    pages = [
        api.fetch_json("GET", get_records_path(fork), offset=offset, limit=5) for offset in (3, 12)
    ]
    assert [[record["offset"] for record in page["records"]] for page in pages] == [
        [3, 4, 5, 6, 7],
        [12, 13],
    ]
    assert api.read_values(fork) == [value.decode() for value in values[:13]] + ["own"]
    assert len(api.read_values(topic)) == 20


def test_bounds_pages(api: HttpClient, topic: str) -> None:
    api.append_values(topic, ["é" * 500] * 10)

    def read_offsets(**query: int) -> list[int]:
        page = api.fetch_json("GET", get_records_path(topic), **query)
        return [record["offset"] for record in page["records"]]

    assert read_offsets(max_bytes=1) == [0]
    assert read_offsets(max_bytes=3000, offset=4) == [4, 5]
    assert read_offsets(offset=-2) == [8, 9]
    assert read_offsets(offset=-99, end_offset=2) == [0, 1]
    assert read_offsets(offset=10) == []
    record = api.fetch_json("GET", get_records_path(topic), max_value_bytes=5)["records"][0]
    assert (record["value"], record["value_size"]) == ("éé", 1000)


def test_idempotency_key_appends_once(cluster: Cluster, api: HttpClient, topic: str) -> None:
    path, headers = get_records_path(topic), {"Idempotency-Key": "load-17"}
    body = {"records": [{"value": "a"}, {"value": "b"}]}
    clients = [HttpClient(node.http_address) for node in cluster.nodes.values()] * 4
    with ThreadPoolExecutor(len(clients)) as pool:
        receipts = list(pool.map(lambda c: c.fetch_json("POST", path, body, headers), clients))
    assert all(receipt["base_offset"] == 0 for receipt in receipts)
    response = api.send_request("POST", path, {"records": [{"value": "c"}]}, headers)
    assert response.get_error() == (422, "idempotency_key_reused")
    other_caller = {**headers, "X-Client-Id": "other"}
    assert api.fetch_json("POST", path, body, other_caller)["base_offset"] == 2
    assert api.read_values(topic) == ["a", "b", "a", "b"]


def test_expected_offset_admits_one_writer(api: HttpClient, topic: str) -> None:
    body = {"records": [{"value": "a"}], "expected_offset": 0}
    with ThreadPoolExecutor(8) as pool:
        futures = [
            pool.submit(api.send_request, "POST", get_records_path(topic), body) for _ in range(8)
        ]
    responses = sorted((future.result() for future in futures), key=lambda r: r.status)
    assert [response.status for response in responses] == [200] + [409] * 7
    assert responses[1].parse_json()["error"]["end_offset"] == 1
    api.fetch_json("POST", get_records_path(topic), {"records": [{}]}, expected_offset=1)
    assert api.read_values(topic) == ["a", None]


def test_expected_offset_needs_a_partition_after_the_topic_has_grown(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, 1)
    path, body = f"/v1/topics/{name}/records", {"records": [{"key": "abc"}], "expected_offset": 0}
    api.fetch_json("POST", path, body)
    cluster.run_command("topic", "add-partitions", name, "--total", "7")
    # The key now selects another partition, which also ends at 0.
    new_path = get_records_path(name, 479470107 % 7)
    wait_until(lambda: api.send_request("GET", new_path).status == 200, "the added partition")
    assert api.send_request("POST", path, body).get_error() == (409, "conflict")
    assert api.fetch_json("POST", new_path, body)["base_offset"] == 0


def test_appends_by_key(confluent: ConfluentClient, api: HttpClient, name: str) -> None:
    confluent.create_topic(name, 7, {"partitioner": "murmur2"})
    path, headers = f"/v1/topics/{name}/records", {"Idempotency-Key": "1"}
    # Kafka's Murmur2 maps "abc" to 479470107.
    receipt = api.fetch_json("POST", path, {"records": [{"key": "abc"}]}, headers)
    assert receipt["partition"] == 479470107 % 7
    body = {"records": [{"key": str(index)} for index in range(9)]}
    receipt = api.fetch_json("POST", path, body, {"Idempotency-Key": "2"})
    assert receipt["record_count"] == 9 and receipt["partition_count"] > 1
    response = api.send_request("POST", path, {**body, "expected_offset": 0})
    assert response.get_error() == (400, "invalid_argument")


def test_long_poll_returns_the_next_record(api: HttpClient, topic: str) -> None:
    assert api.fetch_json("GET", get_records_path(topic), wait_ms=50)["records"] == []
    with ThreadPoolExecutor(1) as pool:
        page = pool.submit(api.fetch_json, "GET", get_records_path(topic), wait_ms=20_000)
        api.append_values(topic, ["late"])
    assert page.result()["records"][0]["value"] == "late"


def test_streams_to_the_end(api: HttpClient, topic: str) -> None:
    values = [f"{index}".ljust(1000) for index in range(5000)]
    api.append_values(topic, values)
    response = api.send_request("GET", get_records_path(topic) + "/stream", offset=7)
    assert response.headers["Content-Type"] == "application/x-ndjson"
    assert [json.loads(line)["value"] for line in response.body.splitlines()] == values[7:]


def test_followed_stream_fails_when_its_fork_is_replaced(
    api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    with api.open_response("GET", get_records_path(fork) + "/stream", follow=True) as stream:
        for value in ("first", "second"):
            api.append_values(fork, [value])
            assert json.loads(stream.readline())["value"] == value
        api.fetch_json("DELETE", f"/v1/forks/{fork}")
        api.create_fork(fork, topic, reuse_name=True)
        api.append_values(fork, ["a", "b", "c"])
        assert json.loads(stream.readline())["error"]["code"] == "not_found"
        with pytest.raises(http.client.IncompleteRead):
            stream.read()


@pytest.mark.parametrize(
    ("body", "expected_text"),
    [
        (b"{", "invalid body"),
        (b"[]", "JSON object"),
        ({"records": [{}] * 100_001}, "at most 100000 records"),
        ({"records": []}, "records is empty"),
        ({"records": [{"valeu": "x"}]}, "valeu"),
        ({"records": [{}, {"value": {"status": "late"}}]}, "records[1].value"),
        ({"records": [{"key": {"base64": "!"}}]}, "invalid base64"),
        ({"records": [{"timestamp_ms": -5}]}, "timestamp_ms"),
        ({"records": [{}], "expected_offset": -1}, "expected_offset"),
    ],
)
def test_names_the_fault_of_a_body(
    api: HttpClient, topic: str, body: object, expected_text: str
) -> None:
    response = api.send_request("POST", get_records_path(topic), body, {"Idempotency-Key": "k"})
    assert response.get_error() == (400, "invalid_argument")
    assert expected_text in response.parse_json()["error"]["message"]


def test_refuses_bad_requests(api: HttpClient, topic: str, fork: str) -> None:
    path, key = get_records_path(topic), {"Idempotency-Key": str(uuid.uuid4())}
    api.create_fork(fork, topic)
    body, large_body = {"records": [{}]}, {"records": [{"value": "x" * 2_000_000}]}
    cases = [
        (api.send_request("POST", path, body), 400),
        (api.send_request("POST", path, body, {**key, "X-Client-Id": "agent-1"}), 403),
        (api.send_request("POST", path, body, {**key, "Origin": "http://example.com"}), 403),
        (api.send_request("GET", path, None, {"Host": "example.com"}), 403),
        (api.send_request("GET", path, None, {"Authorization": "Bearer unknown"}), 401),
        (api.send_request("POST", get_records_path(fork), large_body, key), 413),
        (api.send_request("POST", path, None, {**key, "Content-Length": str(9 << 20)}), 413),
        (api.send_request("GET", path, offset=1), 416),
        (api.send_request("GET", path + "/stream", offset=1), 416),
        (api.send_request("GET", path, offset="x"), 400),
        (api.send_request("GET", path, ofset=0), 400),
        (api.send_request("GET", path, limit=0), 400),
        (api.send_request("GET", "/v1/forks", limit=10_001), 400),
        (api.send_request("GET", path, since="yesterday"), 400),
        (api.send_request("GET", get_records_path(topic, 1)), 404),
        (api.send_request("GET", get_records_path("missing")), 404),
        (api.send_request("GET", "/v1/missing"), 404),
        (api.send_request("PUT", path), 405),
    ]
    assert [response.get_error()[0] for response, _ in cases] == [status for _, status in cases]
    assert api.read_values(topic) == []


def test_http_refuses_a_header_name_that_librdkafka_would_cut(api: HttpClient, topic: str) -> None:
    body = {"records": [{"headers": [{"key": "approved\0draft"}]}], "expected_offset": 0}
    response = api.send_request("POST", get_records_path(topic), body)
    assert response.status == 400 and b"U+0000" in response.body
