"""A promotion's check without a stored list of the open transactions at the fork point."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import Producer

from support.clocks import get_time_ms
from support.cluster import Cluster, run_cluster
from support.http import create_random_value
from support.releases import get_release_binary, upgrade_nodes
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until

COLLECTION_DELAY_S = 6
SETTINGS = ["segment_size_kb=64"]
CONFIGS = ["cleanup.policy=compact", "fork.promote.enable=true"]
UNKNOWN_CAUSE = "which of the parent's transactions were open"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, SETTINGS, node_count=1) as cluster:
        yield cluster


@pytest.fixture
def old_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, SETTINGS, binary=get_release_binary("0.4"), node_count=1) as cluster:
        yield cluster


def open_transaction(producer: Producer, key: str) -> None:
    producer.begin_transaction()
    producer.produce("state", "production", key, 0, timestamp=1000)
    assert producer.flush(TIMEOUT_S) == 0


def describe_partition(cluster: Cluster) -> Any:
    return cluster.open_failover_http().fetch_json("GET", "/v1/topics/state")["partitions"][0]


def commit_transaction(cluster: Cluster, producer: Producer) -> None:
    assert producer.flush(TIMEOUT_S) == 0
    end_offset = describe_partition(cluster)["end_offset"]
    producer.commit_transaction(TIMEOUT_S)
    wait_until(lambda: describe_partition(cluster)["end_offset"] > end_offset, "the marker")


def run_pass(cluster: Cluster) -> None:
    offset = describe_partition(cluster)["end_offset"] - 1
    cluster.run_text_command("topic", "alter", "state", "--config=max.compaction.lag.ms=100")
    wait_until(lambda: describe_partition(cluster)["compaction_horizon"] >= offset, "the pass")
    cluster.run_text_command("topic", "alter", "state", "--config=max.compaction.lag.ms=3600000")


def write_sections(cluster: Cluster, producer: Producer) -> None:
    """A section of the index of transactions ends after 2 MiB."""
    for _ in range(6):
        producer.begin_transaction()
        producer.produce("state", create_random_value(600_000), "large", 0)
        commit_transaction(cluster, producer)


def remove_first_section(cluster: Cluster) -> None:
    run_pass(cluster)
    # The result is the same before the collection that deletes the section.
    time.sleep(COLLECTION_DELAY_S)


def promote_key(cluster: Cluster, fork: str, key: str, partition: int = 0, **fields: Any) -> Any:
    api = cluster.open_failover_http()
    api.append_records(fork, [{"key": key, "value": "fork"}], partition)
    fields["expected_record_count"] = 1
    return api.send_request("POST", f"/v1/forks/{fork}/promote", fields).parse_json()


def test_excluded_partition_hides_no_conflict_after_a_pass(cluster: Cluster) -> None:
    cluster.create_topic("state", 2, *CONFIGS)
    api, producer = cluster.open_failover_http(), start_producer(cluster, "service")
    open_transaction(producer, "price")
    # The search starts at the chunk that the partition was writing 1 s before the fork's creation.
    for index in range(12):
        api.append_records("state", [{"key": str(index), "value": create_random_value(100_000)}])
    time.sleep(3)
    for fork in ("draft", "unrelated"):
        api.create_fork(fork, "state", partitions="1")
    commit_transaction(cluster, producer)
    write_sections(cluster, producer)
    remove_first_section(cluster)
    assert promote_key(cluster, "draft", "price", 1)["status"] == "refused"
    assert promote_key(cluster, "unrelated", "other", 1)["status"] == "promoted"


@pytest.mark.parametrize(
    "is_compacted",
    [
        False,
        # It is not strict, since the collection of the section can be late.
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=False, raises=AssertionError, reason="docs/known-issues.md"
            ),
        ),
    ],
)
def test_earlier_transaction_in_an_excluded_partition_refuses_no_promotion(
    cluster: Cluster, is_compacted: bool
) -> None:
    cluster.create_topic("state", 2, *CONFIGS)
    api, producer = cluster.open_failover_http(), start_producer(cluster, "service")
    open_transaction(producer, "price")
    commit_transaction(cluster, producer)
    # The search starts at the chunk that the partition was writing 1 s before the fork's creation.
    for index in range(12):
        api.append_records("state", [{"key": str(index), "value": create_random_value(100_000)}])
    time.sleep(3)
    api.create_fork("draft", "state", partitions="1")
    write_sections(cluster, producer)
    if is_compacted:
        remove_first_section(cluster)
    report = promote_key(cluster, "draft", "price", 1)
    assert report["status"] == "promoted", report


def test_fork_point_in_a_compacted_section_hides_no_conflict_after_a_pass(cluster: Cluster) -> None:
    cluster.create_topic("state", 1, *CONFIGS)
    api, producer = cluster.open_failover_http(), start_producer(cluster, "service")
    open_transaction(producer, "earlier")
    commit_transaction(cluster, producer)
    run_pass(cluster)
    open_transaction(producer, "price")
    api.append_records("state", [{"key": "later", "value": "v", "timestamp_ms": get_time_ms()}])
    commit_transaction(cluster, producer)
    for fork in ("draft", "skipping", "unrelated"):
        api.create_fork(fork, "state", offsets={"0": 3}, history_ms=0)
    write_sections(cluster, producer)
    remove_first_section(cluster)
    for fork, fields in (("draft", {}), ("skipping", {"skip_conflicts": True})):
        report = promote_key(cluster, fork, "price", **fields)
        assert report["status"] == "refused" and UNKNOWN_CAUSE in report["message"], report
    assert promote_key(cluster, "unrelated", "other")["status"] == "promoted"


def create_forks_within_a_compacted_transaction(cluster: Cluster) -> None:
    cluster.create_topic("state", 1, *CONFIGS)
    api, producer = cluster.open_failover_http(), start_producer(cluster, "service")
    open_transaction(producer, "other")
    api.append_records("state", [{"key": "price", "value": "production", "timestamp_ms": 1000}])
    for fork in ("draft", "unrelated"):
        api.create_fork(fork, "state", history_ms=0)
    commit_transaction(cluster, producer)
    run_pass(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_record_within_another_transaction_refuses_no_promotion_after_a_pass(
    cluster: Cluster,
) -> None:
    create_forks_within_a_compacted_transaction(cluster)
    assert promote_key(cluster, "draft", "price")["status"] == "promoted"


def test_pass_makes_no_certain_conflict_of_a_record_within_another_transaction(
    cluster: Cluster,
) -> None:
    create_forks_within_a_compacted_transaction(cluster)
    report = promote_key(cluster, "draft", "price", skip_conflicts=True)
    assert report["skipped_record_count"] == 0 and UNKNOWN_CAUSE in report["message"], report
    assert promote_key(cluster, "unrelated", "unrelated")["status"] == "promoted"


def test_narrow_fork_of_release_0_4_hides_no_conflict_after_a_pass(old_cluster: Cluster) -> None:
    cluster = old_cluster
    cluster.create_topic("state", 1, *CONFIGS)
    producer = start_producer(cluster, "service")
    open_transaction(producer, "price")
    cluster.open_failover_http().create_fork("draft", "state", history_ms=3_600_000)
    commit_transaction(cluster, producer)
    write_sections(cluster, producer)
    upgrade_nodes(cluster)
    remove_first_section(cluster)
    report = promote_key(cluster, "draft", "price")
    assert report["status"] == "refused" and UNKNOWN_CAUSE in report["message"], report


@pytest.mark.parametrize("is_open", [False, True])
def test_continuous_fork_of_release_0_4_hides_no_conflict_after_a_trim(
    old_cluster: Cluster, is_open: bool
) -> None:
    cluster = old_cluster
    cluster.create_topic("state", 1, "fork.promote.enable=true")
    api, producer = cluster.open_failover_http(), start_producer(cluster, "service")
    open_transaction(producer, "deleted")
    if not is_open:
        commit_transaction(cluster, producer)
    api.append_records("state", [{"key": "price", "value": "production"}])
    cluster.run_command("topic", "delete-records", "state", "--before=0:1")
    api.create_fork("draft", "state", mode="continuous")
    assert api.read_values("draft") == ([] if is_open else ["production"])
    api.append_records("draft", [{"key": "price", "value": "fork"}])
    if is_open:
        commit_transaction(cluster, producer)
    upgrade_nodes(cluster)
    api, fields = cluster.open_failover_http(), {"expected_record_count": 1}
    report = api.send_request("POST", "/v1/forks/draft/promote", fields).parse_json()
    assert report["status"] == ("refused" if is_open else "promoted"), report
