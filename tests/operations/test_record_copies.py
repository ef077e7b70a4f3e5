"""The input formats of `forklog produce`."""

import codecs
from typing import Any

import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.commands import run_command_with_input
from support.http import HttpClient

BINARY = {"base64": "/wANCg=="}
CONTENTS = [None, "", "null", "\ufeffa\r\nb\0\u2028", '{"base64": "AA=="}', BINARY]
HEADERS = [{"key": name, "value": value} for name in ("trace", "") for value in CONTENTS]


def test_consume_into_produce_copies_records_exactly(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    copy = f"{name}-copy"
    for topic in (name, copy):
        confluent.create_topic(topic, 3)
    records: list[Any] = [{"key": key, "value": value} for key in CONTENTS for value in CONTENTS]
    records += [{"headers": HEADERS, "timestamp_ms": time_ms} for time_ms in (7, 0)]
    for partition in (0, 2):
        api.append_records(name, records, partition)
    lines = run_command_with_input(cluster, ["consume", name, "--until-end", "--json"]).stdout
    arguments = ["produce", copy, "--input-format=json"]
    run_command_with_input(cluster, arguments, lines).check_returncode()
    copied = api.search_records(copy)
    assert len(copied) == 2 * len(records) and copied == api.search_records(name)


@pytest.mark.parametrize("ending", [b"\n", b"\r\n", b"\r"])
def test_line_endings_and_a_byte_order_mark_change_no_record(
    cluster: Cluster, api: HttpClient, topic: str, ending: bytes
) -> None:
    inputs = {"text": [b"a", b"", b"b"], "json": [b'{"value": "c"}', b" ", b'{"value": null}', b""]}
    for input_format, lines in inputs.items():
        arguments = ["produce", topic, "--input-format", input_format]
        run_command_with_input(cluster, arguments, codecs.BOM_UTF8 + ending.join(lines))
    assert api.read_values(topic) == ["a", "", "b", "c", None]


@pytest.mark.parametrize(
    ("line", "message"),
    [
        (b'{"key": "a"}', b"missing field `value`"),
        (b'{"value": "a", "lane": 1}', b"unknown field `lane`"),
        (b'{"value": {"lane": 1}}', b"as a string"),
        (b'{"value": "a", "partition": 1}', b"partition 1"),
        (b'{"value": "a", "partition": -1}', b"partition -1"),
        (b"[0, 0, 0, null, null, []]", b"one JSON object"),
    ],
)
def test_invalid_record_ends_the_input_and_is_named(
    cluster: Cluster, api: HttpClient, topic: str, line: bytes, message: bytes
) -> None:
    content = b"\n".join([b'{"value": "first"}', line, b'{"value": "last"}'])
    result = run_command_with_input(cluster, ["produce", topic, "--input-format=json"], content)
    assert result.returncode == 1 and b"line 2" in result.stderr and message in result.stderr
    assert api.read_values(topic) == ["first"]
