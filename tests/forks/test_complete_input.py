"""A branch, a rerun or a fork by time has all its input, or is refused."""

import contextlib
import time
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import Consumer, TopicPartition

from support.clients import ConfluentClient
from support.clocks import get_time_ms
from support.cluster import Cluster, run_cluster
from support.http import HttpClient, Response, get_records_path
from support.transactions import open_consumer, start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until


def commit_offset(cluster: Cluster, topic: str, offset: int, metadata: str = "") -> None:
    """The group has the topic's name."""
    with contextlib.closing(open_consumer(cluster, topic)) as consumer:
        consumer.commit(offsets=[TopicPartition(topic, 0, offset, metadata)], asynchronous=False)


def fetch_commit(branch: Any, group_id: str, topic: str, partition: int = 0) -> TopicPartition:
    config = branch["kafka_config"] | {"group.id": group_id}
    with contextlib.closing(Consumer(config)) as consumer:
        return consumer.committed([TopicPartition(topic, partition)], TIMEOUT_S)[0]


def create_branch(api: HttpClient, topic: str, **fields: object) -> Response:
    body = {"topics": [topic], "copy_groups": [topic], **fields}
    return api.send_request("POST", "/v1/branches", body)


def wait_for_branch_point(api: HttpClient, topic: str) -> str:
    """Call it after the group's first commit. Returns the time of a point that has it."""
    replies = []

    def has_group() -> bool:
        replies.append(create_branch(api, topic, timestamp="-1ms").parse_json())
        return bool(replies[-1].get("copied_group_count"))

    wait_until(has_group, "a branch point", interval_s=0.5)
    return str(replies[-1]["point_time_ms"])


def assert_refusal(response: Response, expected_text: str) -> None:
    assert response.status == 400 and expected_text in response.body.decode(), response.body


def test_branch_point_is_refused_once_its_input_is_compacted(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, 1, {"cleanup.policy": "compact"})
    api.append_records(name, [{"key": "key", "value": str(index)} for index in range(10)])
    commit_offset(cluster, name, 1)
    timestamp = wait_for_branch_point(api, name)
    cluster.run_text_command("topic", "alter", name, "--config=max.compaction.lag.ms=100")
    wait_until(lambda: api.read_values(name) == ["9"], "compaction", interval_s=0.2)
    for rerun_topics in ([], [name]):
        response = create_branch(api, name, timestamp=timestamp, rerun_topics=rerun_topics)
        assert_refusal(response, "is compacted up to 10")
    assert create_branch(api, name).status == 201


def test_rerun_reads_each_partition_without_an_offset_from_its_start(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    topics = [name, f"{name}-input", f"{name}-intermediate"]
    for topic in topics:
        confluent.create_topic(topic, 2)
    api.append_values(name, ["early"])
    commit_offset(cluster, name, 1)
    fields = {"timestamp": wait_for_branch_point(api, name), "rerun_topics": topics[:2]}
    api.append_values(name, ["first", "second"], 1)
    branch = create_branch(api, name, topics=topics, **fields).parse_json()
    offsets = [fetch_commit(branch, name, topic, i).offset for topic in topics for i in range(2)]
    assert offsets == [1, 0, 0, 0, 0, 0]
    assert fetch_commit(branch, "not-copied", name).offset < 0
    for _ in range(2):
        branch = create_branch(api, name, topics=topics, parent=branch["name"]).parse_json()
        assert [fetch_commit(branch, name, topic).offset for topic in topics] == [1, 0, 0]
    response = create_branch(api, name, copy_groups=[name, "missing"], **fields)
    assert_refusal(response, "no group that matches missing")
    cluster.run_command("topic", "delete-records", name, "--before=1:1")
    assert_refusal(create_branch(api, name, **fields), "partition 1 ended at offset 0")


def test_copied_offset_keeps_its_metadata(cluster: Cluster, api: HttpClient, topic: str) -> None:
    api.append_values(topic, ["first", "second"])
    commit_offset(cluster, topic, 1, "at the point")
    timestamp = wait_for_branch_point(api, topic)
    producer = start_producer(cluster, topic)
    with contextlib.closing(open_consumer(cluster, topic)) as consumer:
        producer.begin_transaction()
        producer.produce(topic, b"output")
        offsets = [TopicPartition(topic, 0, 2, "in a transaction")]
        producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata(), TIMEOUT_S)
        producer.commit_transaction(TIMEOUT_S)
    latest = create_branch(api, topic).parse_json()
    branches = [
        create_branch(api, topic, timestamp=timestamp).parse_json(),
        latest,
        create_branch(api, topic, parent=latest["name"]).parse_json(),
    ]
    commits = [fetch_commit(branch, topic, topic) for branch in branches]
    expected = [(1, "at the point"), (2, "in a transaction"), (2, "in a transaction")]
    assert [(commit.offset, commit.metadata) for commit in commits] == expected


def test_large_metadata_of_one_group_stops_no_branch_point(tmp_path: Path) -> None:
    with run_cluster(tmp_path, node_count=1) as cluster:
        api, client = cluster.open_http(1), ConfluentClient(cluster.bootstrap_servers)
        client.create_topic("wide", 1100)
        client.create_topic("orders", 1)
        with contextlib.closing(open_consumer(cluster, "wide")) as consumer:
            for first in range(0, 1100, 100):
                offsets = [TopicPartition("wide", first + i, 0, "x" * 4000) for i in range(100)]
                consumer.commit(offsets=offsets, asynchronous=False)
        commit_offset(cluster, "orders", 0, "small")
        timestamp = wait_for_branch_point(api, "orders")
        branch = create_branch(api, "orders", timestamp=timestamp).parse_json()
        assert fetch_commit(branch, "orders", "orders").metadata == "small"
        assert b"too much metadata" in create_branch(api, "wide", timestamp=timestamp).body


def attempt_fork(api: HttpClient, topic: str, time_ms: int) -> Response:
    return api.send_request("POST", "/v1/forks", {"parent": topic, "timestamp": str(time_ms)})


def get_separating_time_ms() -> int:
    """Returns a time between the earlier and the later appends."""
    time.sleep(0.3)
    time_ms = get_time_ms()
    time.sleep(0.3)
    return time_ms


def test_fork_at_a_time_before_a_retained_marker_is_refused(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    producer, times_ms = start_producer(cluster, topic), []
    for value in (b"before", b"after", b"retained"):
        times_ms.append(get_separating_time_ms())
        write_value(producer, topic, value)
        producer.commit_transaction(TIMEOUT_S)
    # The offset 3 is the second marker.
    cluster.run_command("topic", "delete-records", topic, "--before=0:3")
    assert_refusal(attempt_fork(api, topic, times_ms[1]), "has deleted its records")
    assert attempt_fork(api, topic, get_separating_time_ms()).status == 201


@pytest.mark.parametrize("start_offset", [3, 4])
def test_fork_at_a_time_among_deleted_records_is_refused(
    cluster: Cluster, api: HttpClient, topic: str, start_offset: int
) -> None:
    api.append_values(topic, ["before"] * 2)
    time_ms = get_separating_time_ms()
    api.append_values(topic, ["after"] * 2)
    cluster.run_command("topic", "delete-records", topic, f"--before=0:{start_offset}")
    assert_refusal(attempt_fork(api, topic, time_ms), f"can be below {start_offset}")
    assert attempt_fork(api, topic, get_separating_time_ms()).status == 201


def test_fork_at_a_time_before_a_transactional_tombstone_is_refused(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    configs = {"max.compaction.lag.ms": "100", "delete.retention.ms": "100"}
    confluent.create_topic(name, 1, {"cleanup.policy": "compact"})
    producer, time_ms = start_producer(cluster, name), 0
    for records in ({"a": "1", "b": "2", "c": "3"}, {"c": None, "b": None}):
        time_ms = get_separating_time_ms()
        producer.begin_transaction()
        for key, value in records.items():
            producer.produce(name, value, key)
        producer.commit_transaction(TIMEOUT_S)
    # The pass must cover the marker.
    time.sleep(2)
    cluster.run_text_command(
        "topic", "alter", name, *(f"--config={k}={v}" for k, v in configs.items())
    )

    def is_purged() -> bool:
        records = api.fetch_json("GET", get_records_path(name))["records"]
        return all(record["key"] != "c" for record in records)

    wait_until(is_purged, "the removal of a tombstone", interval_s=0.2)
    assert_refusal(attempt_fork(api, name, time_ms), "the parent is compacted")


def test_one_fast_clock_does_not_set_the_log_append_time(tmp_path: Path) -> None:
    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.create_nodes(3)
        cluster.nodes[2].update_settings(clock_offset_ms=300_000)
        cluster.initialize()
        cluster.create_topic("orders", 12, "message.timestamp.type=LogAppendTime")
        api = cluster.open_failover_http([2])
        for partition in range(12):
            api.append_values("orders", ["order"], partition)
        timestamps = [record["timestamp_ms"] for record in api.search_records("orders")]
        assert len(timestamps) == 12 and max(timestamps) < get_time_ms() + 10_000


def test_fork_at_the_start_of_a_compacted_partition_takes_an_insertion(
    confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, {"cleanup.policy": "compact", "max.compaction.lag.ms": "100"})
    api.append_records(name, [{"key": "key", "value": str(index)} for index in range(10)])
    wait_until(lambda: api.read_values(name) == ["9"], "compaction", interval_s=0.2)
    # The base's fence is committed within 2 s.
    time.sleep(3)
    record = {"key": "key", "value": "inserted"}
    edit = {"partition": 0, "offset": 0, "operation": "insert", "record": record}
    api.create_fork(fork, name, offsets={"0": 0}, edits=[edit])
    api.append_records(fork, [{"key": "key", "value": "own"}])
    assert api.read_values(fork) == ["inserted", "own"]
