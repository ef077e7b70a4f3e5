"""Retention of a topic whose older records are in a base."""

import json
import random
from collections.abc import Iterator
from functools import partial

import pytest

from support.cluster import Cluster, run_cluster
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until

VALUE_BYTES = 40_000


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("retention")
    with run_cluster(directory, ["initial_shard_count=1", "segment_size_kb=64"]) as cluster:
        yield cluster


def append_keys(cluster: Cluster, name: str, keys: str) -> None:
    for key in keys:
        value = random.randbytes(VALUE_BYTES // 2).hex()
        cluster.open_failover_http().append_records(name, [{"key": key, "value": value}])


def read_keys(cluster: Cluster, name: str) -> str:
    lines = cluster.run_text_command("query", f'SELECT key FROM "{name}" ORDER BY offset', "--json")
    return "".join(key for [key] in json.loads(lines)["rows"])


def wait_for_keys(cluster: Cluster, name: str, expected: str) -> None:
    wait_until(lambda: read_keys(cluster, name) == expected, expected, interval_s=0.3)


def create_compacted_topic(cluster: Cluster, name: str) -> None:
    """Leaves the keys a to h and z in a base of several chunks."""
    cluster.create_topic(name, 1, "cleanup.policy=compact")
    append_keys(cluster, name, "abcdefgh" + "z" * 20)
    cluster.run_command("topic", "alter", name, "--config=max.compaction.lag.ms=100")
    wait_for_keys(cluster, name, "abcdefghz")
    cluster.run_command("topic", "alter", name, "--reset=max.compaction.lag.ms")


def wait_for_retention(cluster: Cluster, name: str) -> None:
    """Waits until a pass of retention has used the configs of this time."""
    for topic in (f"{name}-first", f"{name}-second"):
        cluster.create_topic(topic, 1, "retention.ms=1")
        append_keys(cluster, topic, "a")
        wait_until(lambda t=topic: not cluster.open_failover_http().read_values(t), "retention")


@pytest.mark.parametrize("policy", ["compact,delete", "delete"])
def test_records_of_a_base_stay_until_they_expire(
    small_cluster: Cluster, name: str, policy: str
) -> None:
    create_compacted_topic(small_cluster, name)
    small_cluster.run_command("topic", "alter", name, f"--config=cleanup.policy={policy}")
    append_keys(small_cluster, name, "yy")
    wait_for_retention(small_cluster, name)
    assert read_keys(small_cluster, name) == "abcdefghzyy"
    small_cluster.run_command("topic", "alter", name, "--config=retention.ms=1")
    wait_until(lambda: not small_cluster.open_failover_http().read_values(name), "the expiry")


def test_retention_by_size_counts_the_base_and_not_what_it_replaced(
    small_cluster: Cluster, name: str
) -> None:
    create_compacted_topic(small_cluster, name)
    append_keys(small_cluster, name, "yy")
    options = ["--config=cleanup.policy=compact,delete"]
    for record_count in (11, 6, 1):
        limit = f"--config=retention.bytes={record_count * VALUE_BYTES}"
        small_cluster.run_command("topic", "alter", name, *options, limit)
        wait_for_retention(small_cluster, f"{name}-{record_count}")
        keys = read_keys(small_cluster, name)
        # A chunk has up to two records, and the later one of each log can be in another.
        assert "abcdefghzyy".endswith(keys) and record_count <= len(keys) <= record_count + 3, keys


def test_offsets_of_removed_records_stay_in_range_until_they_expire(
    small_cluster: Cluster, name: str
) -> None:
    """A consumer whose offset is out of range skips to the end by default."""
    api, topics = small_cluster.open_failover_http(), [f"{name}-large", f"{name}-aborted"]
    for topic in topics:
        small_cluster.create_topic(topic, 1)
    append_keys(small_cluster, topics[0], "a")
    api.append_records(topics[0], [{"key": "a", "value": random.randbytes(1_200_000).hex()}])
    producer = start_producer(small_cluster, name)
    write_value(producer, topics[1], b"aborted")
    producer.abort_transaction(TIMEOUT_S)

    def is_compacted(topic: str) -> bool:
        body = {"parent": topic, "offsets": {0: 1}}
        return api.send_request("POST", "/v1/forks", body).status == 400

    def list_starts() -> list[int]:
        descriptions = (api.fetch_json("GET", f"/v1/topics/{topic}") for topic in topics)
        return [item["partitions"][0]["start_offset"] for item in descriptions]

    for topic in topics:
        options = ["--config=cleanup.policy=compact,delete", "--config=max.compaction.lag.ms=100"]
        small_cluster.run_command("topic", "alter", topic, *options)
        wait_until(partial(is_compacted, topic), "a pass", interval_s=0.3)
    wait_for_retention(small_cluster, name)
    assert list_starts() == [0, 0]
    for topic in topics:
        small_cluster.run_command("topic", "alter", topic, "--config=retention.ms=1")
    wait_until(lambda: list_starts() == [2, 2], "the expiry")
