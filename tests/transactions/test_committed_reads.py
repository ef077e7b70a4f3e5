"""Each interface shows the same committed records of a topic and of its forks."""

import asyncio
import contextlib
import json
from collections.abc import Sequence
from typing import Any

import confluent_kafka
import forklog
import kafka
import mcp
import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient
from support.transactions import read_committed, start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until


def read_with_kafka_python(cluster: Cluster, name: str, isolation_level: str) -> list[bytes]:
    consumer = kafka.KafkaConsumer(
        bootstrap_servers=cluster.bootstrap_servers, isolation_level=isolation_level
    )
    with contextlib.closing(consumer):
        partition, values = kafka.TopicPartition(name, 0), []
        consumer.assign([partition])
        consumer.seek(partition, 0)
        end_offset = consumer.end_offsets([partition])[partition]

        def has_reached_end() -> bool:
            values.extend(record.value for record in consumer.poll(100).get(partition, []))
            return bool(consumer.position(partition) >= end_offset)

        wait_until(has_reached_end, f"offset {end_offset}", interval_s=0)
        return values


def call_tool(api: HttpClient, tool: str, **arguments: object) -> Any:
    async def send_call() -> Any:
        async with mcp.Client(f"http://{api.address}/mcp") as client:
            return (await client.call_tool(tool, arguments)).structured_content

    return asyncio.run(send_call())


def check_interfaces(cluster: Cluster, api: HttpClient, name: str, expected: list[str]) -> None:
    """`name` must have no open transaction."""
    check_bounded_interfaces(cluster, api, name, expected)
    lines = cluster.run_text_command("consume", name, "--until-end", "--json").splitlines()
    assert [json.loads(line)["value"] for line in lines] == expected
    with forklog.Client(cluster.bootstrap_servers) as client:
        values = [record.value for record in client.get_topic(name).replay_records()]
    assert values == [value.encode() for value in expected]


def check_bounded_interfaces(
    cluster: Cluster, api: HttpClient, name: str, expected: list[str], later: Sequence[str] = ()
) -> None:
    """Only searches and queries have the `later` records, which follow the last stable offset."""
    encoded = [value.encode() for value in expected]
    assert read_committed(cluster, name) == encoded
    assert read_with_kafka_python(cluster, name, "read_committed") == encoded
    assert api.read_values(name) == expected
    page = call_tool(api, "read_records", name=name, partition=0, offset=0)
    assert [record["value"] for record in page["records"]] == expected
    expected = [*expected, *later]
    assert [record["value"] for record in api.search_records(name, since=1)] == expected
    page = call_tool(api, "search_records", name=name, since=1)
    assert [record["value"] for record in page["records"]] == expected
    for columns, rows in [("value", [[v] for v in expected]), ("count(*)", [[len(expected)]])]:
        query = {"sql": f'SELECT {columns} FROM "{name}"'}
        assert api.fetch_json("POST", "/v1/query", query)["rows"] == rows


def write_history(cluster: Cluster, topic: str) -> confluent_kafka.Producer:
    """Leaves a transaction open at offset 4."""
    producer = start_producer(cluster, topic)
    write_value(producer, topic, b"committed")
    producer.commit_transaction()
    write_value(producer, topic, b"aborted")
    producer.abort_transaction()
    write_value(producer, topic, b"open")
    return producer


def test_open_transaction_delays_later_records(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    producer = write_history(cluster, topic)
    api.append_values(topic, ["plain"])
    check_bounded_interfaces(cluster, api, topic, ["committed"], ["plain"])
    uncommitted = read_with_kafka_python(cluster, topic, "read_uncommitted")
    assert uncommitted == [b"committed", b"aborted", b"open", b"plain"]
    producer.commit_transaction()
    write_value(producer, topic, b"last")
    producer.abort_transaction()
    check_interfaces(cluster, api, topic, ["committed", "open", "plain"])


@pytest.mark.parametrize("point", ["end", "offset"])
def test_fork_point_aborts_a_transaction_in_the_fork_only(
    cluster: Cluster, api: HttpClient, confluent: ConfluentClient, topic: str, fork: str, point: str
) -> None:
    """A client that applied a list of aborts would also drop the producer's next transaction."""
    producer = write_history(cluster, topic)
    if point == "end":
        confluent.create_fork(fork, topic)
    producer.commit_transaction()
    if point == "offset":
        confluent.create_fork(fork, topic, offsets="0:5")
    write_value(producer, fork, b"own")
    producer.commit_transaction(TIMEOUT_S)
    check_interfaces(cluster, api, fork, ["committed", "own"])
    assert api.read_values(topic) == ["committed", "open"]


def test_diff_has_committed_records_only(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    producers = [write_history(cluster, name) for name in [topic, fork]]
    path = f"/v1/forks/{fork}/diff"
    for diff in [api.fetch_json("GET", path), call_tool(api, "diff_fork", name=fork)]:
        [change] = diff["partitions"]
        for side in ["fork", "parent"]:
            assert [record["value"] for record in change[side]["records"]] == ["committed"]
    assert api.fetch_json("GET", path, compare="content")["differences"] == []
    producers[0].abort_transaction()
    producers[1].commit_transaction()
    [difference] = api.fetch_json("GET", path, compare="content")["differences"]
    assert (difference["fork"]["value"], difference["parent"]) == ("open", None)


def test_promotion_appends_committed_records(
    cluster: Cluster, api: HttpClient, name: str, fork: str
) -> None:
    cluster.create_topic(topic := name, 1, "fork.promote.enable=true")
    producer = write_history(cluster, topic)
    producer.commit_transaction()
    api.create_fork(fork, topic, mode="continuous")
    write_value(producer, fork, b"discarded")
    producer.abort_transaction()
    write_value(producer, fork, b"promoted")
    path = f"/v1/forks/{fork}/promote"
    assert b"open transaction" in api.send_request("POST", path).body
    producer.commit_transaction()
    assert api.fetch_json("POST", path)["status"] == "promoted"
    check_interfaces(cluster, api, topic, ["committed", "open", "promoted"])
