"""Edited forks through each interface, as stock clients read them."""

import json
import subprocess
from pathlib import Path
from typing import Any

import forklog
import pytest

from support.clients import Client, ConfluentClient, Record
from support.cluster import Cluster
from support.commands import run_command_with_input
from support.http import HttpClient, get_records_path
from support.transactions import start_producer, write_value
from support.usage import sum_metric
from support.waiting import TIMEOUT_S


def create_edit(offset: int, operation: str, **record: object) -> dict[str, Any]:
    edit = {"partition": 0, "offset": offset, "operation": operation}
    return edit if operation == "omit" else {**edit, "record": record}


@pytest.mark.parametrize("codec", ["none", "gzip"])
def test_stock_clients_read_edits_inside_a_batch_and_at_both_ends(
    client: Client, confluent: ConfluentClient, api: HttpClient, topic: str, fork: str, codec: str
) -> None:
    confluent.produce_values(topic, {0: [bytes([letter]) for letter in b"abcdef"]}, codec=codec)
    edits = [
        create_edit(5, "omit"),
        create_edit(2, "replace", value="C"),
        create_edit(2, "insert", value="x"),
        create_edit(2, "insert", value="y"),
        create_edit(0, "omit"),
    ]
    assert api.create_fork(fork, topic, edits=edits)["parent_name"] == topic
    expected = [Record(0, 1 + index, bytes([letter])) for index, letter in enumerate(b"bxyCde")]
    with client.open_consumer(fork, fork) as consumer:
        assert consumer.read_records(len(expected)) == expected
    assert api.read_values(topic) == list("abcdef")
    assert api.append_values(fork, ["own"])["base_offset"] == 8
    api.append_values(topic, ["later"])
    diff = api.fetch_json("GET", f"/v1/forks/{fork}/diff")
    assert (diff["fork_offset_count"], diff["parent_offset_count"]) == (1, 1)


def test_missing_fields_come_from_the_parent(cluster: Cluster, api: HttpClient, topic: str) -> None:
    headers = [{"key": "source", "value": "gate"}]
    fields = {"key": "k", "value": "v", "headers": headers}
    api.append_records(topic, [{**fields, "timestamp_ms": 10 * index} for index in range(4)])
    edits = [
        create_edit(0, "replace", value=b"\xff"),
        create_edit(1, "replace", key=None, headers={}),
        create_edit(2, "insert", key="new"),
        create_edit(3, "insert", value="last"),
    ]
    with (
        forklog.Client(cluster.bootstrap_servers) as client,
        client.fork(topic, at=25, edits=edits) as fork,
    ):
        records = api.fetch_json("GET", get_records_path(fork.name))["records"]
        assert [(r["timestamp_ms"], r["key"], r["value"], r["headers"]) for r in records] == [
            (0, "k", {"base64": "/w=="}, headers),
            (10, None, "v", []),
            (20, "new", None, []),
            (20, "k", "v", headers),
            (20, None, "last", []),
        ]
        assert [record["offset"] for record in api.search_records(fork.name, key="k")] == [0, 3]


def test_only_equal_edits_repeat_a_creation_and_none_is_promoted(
    confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    api.append_values(name, ["a"])
    body = {"name": fork, "parent": name, "edits": [create_edit(0, "replace", value="b")]}
    assert [api.send_request("POST", "/v1/forks", body).status for _ in range(2)] == [201, 200]
    body["edits"] = [create_edit(0, "replace", key="b")]
    assert api.send_request("POST", "/v1/forks", body).get_error() == (409, "already_exists")
    assert api.read_values(fork) == ["b"]
    assert b"it has edits" in api.send_request("POST", f"/v1/forks/{fork}/promote").body


def test_accepts_edits_up_to_the_limits(api: HttpClient, topic: str, fork: str) -> None:
    def send_edits(count: int, length: int) -> bytes:
        edits = [create_edit(0, "insert", value=f"{index:{length}}") for index in range(count)]
        body = {"name": fork, "parent": topic, "edits": edits}
        return api.send_request("POST", "/v1/forks", body).body

    assert b"edits[1000]: a request has at most 1000 edits" in send_edits(1001, 1)
    assert b"edits[1]: the edited records exceed 1048576 bytes" in send_edits(2, 2**19)
    assert b"error" not in send_edits(1000, 900)
    assert list(map(int, api.read_values(fork))) == list(range(1000))


def test_file_errors_name_the_line_and_create_nothing(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, tmp_path: Path
) -> None:
    def create_fork(last_line: object) -> subprocess.CompletedProcess[bytes]:
        text = last_line if isinstance(last_line, str) else json.dumps(last_line)
        path = tmp_path / "edits.jsonl"
        path.write_bytes(f"\ufeff{json.dumps(create_edit(0, 'omit'))}\r\n \r\n{text}".encode())
        arguments = ["fork", "create", fork, "--parent", topic, "--edits", str(path)]
        return run_command_with_input(cluster, arguments)

    api.append_values(topic, list("abc"))
    for line, expected_message in [
        ('{"partition": 0,', "EOF while parsing"),
        ("[0, 1]", "one JSON object"),
        (create_edit(1, "delete"), "unknown variant `delete`"),
        (create_edit(1, "insert", valu="x"), "unknown field `valu`"),
        (create_edit(0, "replace"), "already replaces or omits offset 0"),
        (create_edit(3, "replace"), "starts at 0 and ends before 3"),
        (create_edit(-1, "insert"), "offset -1 is outside"),
        (create_edit(2**63 - 1, "replace"), "is outside"),
        (create_edit(1, "insert", timestamp_ms=-5), "record.timestamp_ms is negative"),
        ({**create_edit(1, "omit"), "partition": 1}, "partition 1 does not exist"),
        ({**create_edit(1, "omit"), "topic": "other"}, "does not fork other"),
        ({**create_edit(1, "omit"), "record": {}}, "takes no record"),
        ({**create_edit(1, "insert"), "record": None}, "need a record"),
    ]:
        message = create_fork(line).stderr.decode()
        assert "edits.jsonl: line 3: " in message and expected_message in message, message
    arguments = ["fork", "create", fork, "--parent", topic, "--edits=-"]
    assert b"it has no edit" in run_command_with_input(cluster, arguments, b"\n").stderr
    assert create_fork(create_edit(3, "insert", value="é")).returncode == 0
    assert api.read_values(fork) == list("bcé")


@pytest.mark.parametrize("edit", [create_edit(2, "replace", value="x"), create_edit(3, "insert")])
def test_edit_that_needs_a_record_behind_an_open_transaction_is_refused(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, edit: dict[str, Any]
) -> None:
    api.append_values(topic, ["a"])
    producer = start_producer(cluster, topic)
    write_value(producer, topic, b"b")
    api.append_values(topic, ["c"])
    body = {"name": fork, "parent": topic, "edits": [edit]}
    response = api.send_request("POST", "/v1/forks", body)
    assert response.status == 400
    assert "which an open transaction hides" in str(response.parse_json())
    producer.commit_transaction(TIMEOUT_S)
    api.fetch_json("POST", "/v1/forks", body)


def test_close_edits_share_their_reads(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, name: str
) -> None:
    """Each read examines the whole batch of 0.5 MB, so one for each edit would exceed the quota."""
    values = [f"{index:1000}" for index in range(500)]
    api.append_values(topic, values)
    options = ["--role=agent", "--read=*", "--quota=replay_mb_per_second=5"]
    token = cluster.run_command("user", "create", name, *options)["token"]
    agent = HttpClient(api.address, {"Authorization": f"Bearer {token}"})
    nodes = cluster.nodes
    delay_count = sum_metric(nodes, "replay_quota_delays_total")
    edits = [create_edit(offset, "replace", key="k") for offset in range(0, 500, 4)]
    edits += [create_edit(offset, "replace", value="v") for offset in range(1, 500, 4)]
    agent.create_fork(fork, topic, edits=edits)
    assert sum_metric(nodes, "replay_quota_delays_total") == delay_count
    assert api.read_values(fork) == ["v" if i % 4 == 1 else value for i, value in enumerate(values)]
