"""A promotion's checks and counts beside compaction, transactions and offsets without records."""

import contextlib
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import confluent_kafka
import pytest

from support.clients import ConfluentClient
from support.clocks import get_time_ms
from support.cluster import Cluster, run_cluster
from support.http import HttpClient, get_records_path
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until

PROMOTABLE = {"fork.promote.enable": "true"}
COMPACTED = PROMOTABLE | {"cleanup.policy": "compact"}


def append_pair(api: HttpClient, name: str, key: str, value: str, partition: int = 0) -> None:
    api.append_records(name, [{"key": key, "value": value}], partition)


def promote_fork(api: HttpClient, fork: str, **fields: object) -> Any:
    return api.send_request("POST", f"/v1/forks/{fork}/promote", fields).parse_json()


def open_transaction(
    cluster: Cluster, name: str, *records: tuple[int, str, str | None], **options: Any
) -> confluent_kafka.Producer:
    producer = start_producer(cluster, name)
    producer.begin_transaction()
    for partition, key, value in records:
        producer.produce(name, value, key, partition, **options)
    assert producer.flush(TIMEOUT_S) == 0
    return producer


def end_transaction(api: HttpClient, name: str, finish: Callable[[float], None]) -> None:
    """Also waits for the marker of partition 0."""
    finish(TIMEOUT_S)

    def is_stable() -> bool:
        end_offset = api.fetch_json("GET", f"/v1/topics/{name}")["partitions"][0]["end_offset"]
        return api.fetch_json("GET", get_records_path(name))["end_offset"] == end_offset

    wait_until(is_stable, "the marker")


@pytest.mark.parametrize("is_last_write_own", [False, True])
def test_check_compares_each_record_of_a_compacted_batch(
    cluster: Cluster,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
    fork: str,
    is_last_write_own: bool,
) -> None:
    confluent.create_topic(name, 1, COMPACTED)
    api.create_fork(fork, name)
    # The base's only batch starts with the first of these records.
    steps = [(fork, "a"), (fork, "k"), (name, "k")]
    if is_last_write_own:
        steps = [(name, "a"), (fork, "k"), (name, "b"), (name, "b")]
    for target, key in steps:
        append_pair(api, target, key, target)
        assert promote_fork(api, fork)["status"] == "promoted"
    cluster.run_text_command("topic", "alter", name, "--config=max.compaction.lag.ms=100")
    wait_until(lambda: len(api.read_values(name)) < len(steps), "compaction", interval_s=0.2)
    # A new key restarts the scan.
    for key in ("k", "new"):
        append_pair(api, fork, key, "second")
    assert promote_fork(api, fork)["status"] == ("promoted" if is_last_write_own else "refused")


@pytest.mark.parametrize("partition", [0, 1])
@pytest.mark.parametrize("is_committed", [False, True])
def test_continuous_fork_has_not_seen_records_behind_an_open_transaction(
    cluster: Cluster,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
    fork: str,
    partition: int,
    is_committed: bool,
) -> None:
    confluent.create_topic(name, 2, PROMOTABLE)
    append_pair(api, name, "seen", "parent", partition)
    producer = open_transaction(cluster, name, (partition, "transactional", "parent"))
    append_pair(api, name, "plain", "parent", partition)
    for key in ("seen", "transactional", "plain"):
        api.create_fork(f"{fork}-{key}", name, mode="continuous")
        append_pair(api, f"{fork}-{key}", key, "fork")
    if is_committed:
        producer.commit_transaction(TIMEOUT_S)
    expected_statuses = {"seen": "ready", "transactional": "refused", "plain": "refused"}
    for key, expected in expected_statuses.items():
        assert promote_fork(api, f"{fork}-{key}", dry_run=True)["status"] == expected, key
    if partition == 0:
        assert promote_fork(api, f"{fork}-seen", check="unchanged")["status"] == "refused"
        if is_committed:
            wait_until(lambda: len(api.read_values(f"{fork}-plain")) == 4, "the marker")
            append_pair(api, f"{fork}-plain", "plain", "after the read")
            assert promote_fork(api, f"{fork}-plain")["status"] == "promoted"


def test_continuous_fork_has_not_seen_records_behind_its_own_transaction(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, PROMOTABLE)
    api.create_fork(fork, name, mode="continuous")
    producer = open_transaction(cluster, fork, (0, "other", "fork"))
    append_pair(api, name, "key", "parent")
    producer.produce(fork, "fork", "key")
    end_transaction(api, fork, producer.commit_transaction)
    assert promote_fork(api, fork)["conflict_count"] == 1


def test_fork_without_the_records_of_an_open_transaction_conflicts_with_it(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 2, PROMOTABLE)
    records = [(0, "first", "parent"), (1, "second", "parent")]
    producer = open_transaction(cluster, name, *records)
    for partition in range(2):
        append_pair(api, name, f"plain-{partition}", "parent", partition)
    # The search of an excluded partition starts 1 s before the fork's creation.
    time.sleep(2)
    cases = {
        "first": ({"history_ms": 100}, "refused"),
        "second": ({"partitions": "0"}, "refused"),
        "plain-0": ({"history_ms": 100}, "ready"),
        "plain-1": ({"partitions": "0"}, "ready"),
    }
    for key, (fields, _) in cases.items():
        api.create_fork(f"{fork}-{key}", name, **fields)
    producer.commit_transaction(TIMEOUT_S)
    for key, (_, expected) in cases.items():
        append_pair(api, f"{fork}-{key}", key, "fork")
        assert promote_fork(api, f"{fork}-{key}", dry_run=True)["status"] == expected, key


def test_purged_tombstone_below_the_fork_point_refuses_the_promotion(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    configs = {"max.compaction.lag.ms": "1000", "delete.retention.ms": "1000"}
    confluent.create_topic(name, 1, COMPACTED | configs)
    append_pair(api, name, "key", "parent")
    producer = open_transaction(cluster, name, (0, "key", None))
    api.create_fork(fork, name)
    append_pair(api, fork, "key", "fork")
    # The first pass then ends below the marker.
    time.sleep(3)
    producer.commit_transaction(TIMEOUT_S)

    def is_purged() -> bool:
        append_pair(api, name, "other", "other")
        return set(api.read_values(name)) == {"other"}

    wait_until(is_purged, "the removal of the tombstone", interval_s=1)
    assert promote_fork(api, fork)["status"] == "refused"


def test_check_unchanged_ignores_an_aborted_transaction(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, PROMOTABLE)
    api.create_fork(fork, name)
    append_pair(api, fork, "key", "fork")
    producer = open_transaction(cluster, name, (0, "key", "aborted"))
    assert promote_fork(api, fork, check="unchanged")["status"] == "refused"
    end_transaction(api, name, producer.abort_transaction)
    assert promote_fork(api, fork, check="unchanged")["status"] == "promoted"


def test_report_counts_only_offsets_with_records(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, PROMOTABLE)
    api.create_fork(fork, name, configs=PROMOTABLE)
    api.create_fork(f"{fork}-child", fork)
    append_pair(api, fork, "key", "fork")
    append_pair(api, f"{fork}-child", "key", "skipped")
    assert promote_fork(api, f"{fork}-child", skip_conflicts=True)["skipped_record_count"] == 1
    end_transaction(api, fork, open_transaction(cluster, fork, (0, "a", "a")).abort_transaction)
    report = promote_fork(api, fork, dry_run=True)
    assert (report["pending_record_count"], report["pending_hole_count"]) == (1, 3)
    for report in (promote_fork(api, fork), promote_fork(api, fork)):
        assert (report["promoted_record_count"], report["skipped_record_count"]) == (1, 3)
    assert api.read_values(name) == ["fork"]


def test_skip_conflicts_takes_no_part_of_a_transaction(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, PROMOTABLE)
    api.create_fork(fork, name)
    producer = open_transaction(cluster, fork, (0, "a", "debit"), (0, "b", "credit"))
    end_transaction(api, fork, producer.commit_transaction)
    append_pair(api, name, "a", "deposit")
    report = promote_fork(api, fork, skip_conflicts=True)
    assert (report["status"], report["conflict_count"]) == ("refused", 1)
    assert api.read_values(name) == ["deposit"]


@pytest.mark.parametrize("key", ["key", "key" * 100], ids=["short", "truncated"])
def test_skip_conflicts_promotes_no_skipped_key_in_another_partition(
    confluent: ConfluentClient, api: HttpClient, name: str, fork: str, key: str
) -> None:
    confluent.create_topic(name, 2, PROMOTABLE)
    api.create_fork(fork, name)
    for partition in range(2):
        append_pair(api, fork, key, "fork", partition)
    assert promote_fork(api, fork, skip_conflicts=True, dry_run=True)["status"] == "ready"
    append_pair(api, name, key, "parent", 1)
    assert promote_fork(api, fork, skip_conflicts=True)["status"] == "refused"
    assert [record["value"] for record in api.search_records(name, key=key)] == ["parent"]


def test_skip_conflicts_accepts_shared_keys_that_are_resolved_or_skipped_everywhere(
    confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 2, PROMOTABLE)
    api.create_fork(fork, name, mode="continuous")
    append_pair(api, fork, "resolved", "fork", 0)
    append_pair(api, name, "resolved", "parent", 1)
    append_pair(api, fork, "resolved", "fork", 1)
    for partition in range(2):
        append_pair(api, fork, "skipped", "fork", partition)
        append_pair(api, name, "skipped", "parent", partition)
    report = promote_fork(api, fork, skip_conflicts=True)
    assert (report["status"], report["promoted_record_count"]) == ("promoted", 2)
    assert [record["value"] for record in api.search_records(name, key="skipped")] == ["parent"] * 2


def test_late_conflict_splits_no_transaction(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, 2, PROMOTABLE)
    producer = start_producer(cluster, name)
    for delay_ms in range(0, 40, 2):
        api.create_fork(fork := f"{name}-{delay_ms}", name)
        producer.list_topics(fork, TIMEOUT_S)
        producer.begin_transaction()
        for partition in range(2):
            producer.produce(fork, fork, f"{fork}-{partition}", partition)
        end_transaction(api, fork, producer.commit_transaction)
        writer = threading.Timer(delay_ms / 1000, append_pair, [api, name, f"{fork}-1", "late", 1])
        writer.start()
        status = promote_fork(api, fork)["status"]
        writer.join()
        values = [api.read_values(name, partition) for partition in range(2)]
        assert [fork in partition_values for partition_values in values] == [
            status != "refused"
        ] * 2
        if fork in values[1] and values[1][-1] == fork:
            assert status == "promoted_with_conflict"


def test_transaction_of_an_earlier_promotion_excuses_no_conflict(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, 2, PROMOTABLE)
    for delay_ms in range(0, 40, 2):
        api.create_fork(fork := f"{name}-{delay_ms}", name)
        producer = open_transaction(cluster, fork, *[(i, f"{fork}-old-{i}", "") for i in range(2)])
        producer.commit_transaction(TIMEOUT_S)
        wait_until(lambda f=fork: promote_fork(api, f)["status"] == "promoted", "the promotion")
        for partition in range(2):
            append_pair(api, fork, f"{fork}-{partition}", fork, partition)
        writer = threading.Timer(delay_ms / 1000, append_pair, [api, name, f"{fork}-1", "late", 1])
        writer.start()
        report = promote_fork(api, fork)
        writer.join()
        assert api.read_values(name, 1)[-1] == "late"
        assert not any(partition["has_transactions"] for partition in report["partitions"])


@pytest.mark.parametrize("mode", ["severed", "continuous"])
@pytest.mark.parametrize("is_open", [False, True])
def test_deleted_transaction_refuses_a_narrow_fork_only_if_it_was_open(
    cluster: Cluster,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
    fork: str,
    mode: str,
    is_open: bool,
) -> None:
    confluent.create_topic(name, 1, PROMOTABLE)
    producer = open_transaction(cluster, name, (0, "key", "deleted"), timestamp=1000)
    if not is_open:
        end_transaction(api, name, producer.commit_transaction)
    append_pair(api, name, "plain", "retained")
    api.create_fork(fork, name, mode=mode, history_ms=3_600_000)
    append_pair(api, fork, "key", "fork")
    if is_open:
        end_transaction(api, name, producer.commit_transaction)
    producer = open_transaction(cluster, name, (0, "unrelated", "later"))
    end_transaction(api, name, producer.commit_transaction)
    cluster.run_command("topic", "delete-records", name, "--before=0:1")
    assert promote_fork(api, fork)["status"] == ("refused" if is_open else "promoted")


def test_continuous_fork_equals_its_busy_parent_after_a_promotion(
    confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, PROMOTABLE)
    api.create_fork(fork, name, mode="continuous")
    api.append_values(fork, [f"own-{index}" for index in range(100)])
    assert promote_fork(api, fork)["status"] == "promoted"

    def append_values() -> None:
        for index in range(300):
            api.append_values(name, [str(index)])

    writer = threading.Thread(target=append_values)
    writer.start()
    while writer.is_alive():
        diff = api.fetch_json("GET", f"/v1/forks/{fork}/diff", compare="content")
        assert diff["differences"] == []


def test_insertion_after_offsets_without_records_gets_the_previous_timestamp(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    time_ms = get_time_ms() - 3_600_000
    api.append_records(topic, [{"value": "", "timestamp_ms": time_ms + i} for i in range(-9, 1)])
    producer = open_transaction(cluster, topic, *[(0, "key", "aborted")] * 8)
    end_transaction(api, topic, producer.abort_transaction)
    edit = {"partition": 0, "offset": 19, "operation": "insert", "record": {"value": "inserted"}}
    api.create_fork(fork, topic, edits=[edit])
    assert api.fetch_json("GET", get_records_path(fork))["records"][-1]["timestamp_ms"] == time_ms


def test_promotion_that_waits_in_a_paused_node_takes_no_later_record(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=1"]) as cluster:
        cluster.create_topic("orders", 1, "fork.promote.enable=true")
        api, paused = cluster.open_failover_http([2, 3]), cluster.nodes[1]
        api.create_fork("plan", "orders")
        api.append_values("plan", ["reviewed"])
        with contextlib.closing(HttpClient(paused.http_address).open_connection()) as connection:
            paused.pause()
            try:
                connection.request("POST", "/v1/forks/plan/promote", "{}")
                time.sleep(2)
                api.append_values("plan", ["later"])
            finally:
                paused.resume()
            assert connection.getresponse().status == 503
        assert api.read_values("orders") == []


def test_conflict_of_a_dry_run_ends_with_its_abort(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, PROMOTABLE)
    api.create_fork(fork, name)
    for target, key in [(fork, "aborted"), (fork, "committed"), (name, "committed")]:
        append_pair(api, target, key, target)
    producer = open_transaction(cluster, name, (0, "aborted", "aborted"))
    assert promote_fork(api, fork, skip_conflicts=True, dry_run=True)["conflict_count"] == 2
    end_transaction(api, name, producer.abort_transaction)
    assert promote_fork(api, fork, skip_conflicts=True)["conflict_count"] == 1
    assert api.read_values(name) == [name, fork]


def test_inherited_record_behind_a_cut_is_no_conflict_after_a_pass(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, COMPACTED)
    append_pair(api, name, "counter", "first")
    producer = open_transaction(cluster, name, (0, "cut", "parent"))
    append_pair(api, name, "inherited", "parent")
    api.create_fork(fork, name)
    end_transaction(api, name, producer.commit_transaction)
    append_pair(api, name, "counter", "second")
    cluster.run_text_command("topic", "alter", name, "--config=max.compaction.lag.ms=100")
    wait_until(lambda: "first" not in api.read_values(name), "compaction", interval_s=0.2)
    for key in ("cut", "inherited"):
        append_pair(api, fork, key, "fork")
    [partition] = promote_fork(api, fork)["partitions"]
    assert [conflict["key"] for conflict in partition["conflicts"]] == ["cut"]


def test_earlier_transaction_of_a_cut_producer_is_no_conflict_in_an_edited_parent(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    producer = start_producer(cluster, topic)
    for key in ("inherited", "cut"):
        producer.begin_transaction()
        producer.produce(topic, "parent", key)
        end_transaction(api, topic, producer.commit_transaction)
    edit = {"partition": 0, "offset": 0, "operation": "insert", "record": {"value": "inserted"}}
    api.create_fork(f"{fork}-parent", topic, edits=[edit] * 2, configs=PROMOTABLE)
    api.create_fork(fork, f"{fork}-parent", offsets={"0": 5})
    for key in ("cut", "inherited"):
        append_pair(api, fork, key, "fork")
    [partition] = promote_fork(api, fork)["partitions"]
    assert [conflict["key"] for conflict in partition["conflicts"]] == ["cut"]
