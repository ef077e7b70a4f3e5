"""Forks by time and promotion checks beside records that a trim or a pass has removed."""

import time
from pathlib import Path

import pytest

from support.clients import ConfluentClient
from support.clocks import get_time_ms
from support.cluster import Cluster, run_cluster
from support.http import HttpClient, Response, create_random_value, get_records_path
from support.releases import get_release_binary, upgrade_nodes
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until

COLLECTION_DELAY_S = 6


def attempt_fork(api: HttpClient, parent: str, time_ms: int) -> Response:
    return api.send_request("POST", "/v1/forks", {"parent": parent, "timestamp": str(time_ms)})


@pytest.mark.parametrize("mode", ["severed", "continuous"])
def test_fork_of_a_fork_at_a_time_among_deleted_records_is_refused(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, mode: str
) -> None:
    now_ms = get_time_ms()
    api.append_records(
        topic, [{"value": "v", "timestamp_ms": now_ms - t} for t in (9000, 7000, 5000)]
    )
    cluster.run_command("topic", "delete-records", topic, "--before=0:2")
    api.create_fork(fork, topic, mode=mode)
    response = attempt_fork(api, fork, now_ms - 8000)
    assert response.status == 400 and b"deleted its records" in response.body, response.body
    assert api.read_values(attempt_fork(api, fork, now_ms - 4000).parse_json()["name"]) == ["v"]


def test_later_trim_refuses_no_fork_of_an_empty_fork(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.append_values(topic, ["earlier"])
    cluster.run_command("topic", "delete-records", topic, "--before=0:1")
    api.create_fork(fork, topic)
    time_ms = get_time_ms() + 1500
    wait_until(lambda: get_time_ms() > time_ms + 100, "a later time")
    api.append_values(topic, ["later"])
    cluster.run_command("topic", "delete-records", topic, "--before=0:2")
    assert attempt_fork(api, fork, time_ms).status == 201


@pytest.mark.parametrize("mode", ["severed", "continuous"])
def test_later_trim_refuses_no_fork_before_the_first_record_of_a_fork(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, mode: str
) -> None:
    api.append_values(topic, ["earlier"])
    cluster.run_command("topic", "delete-records", topic, "--before=0:1")
    time_ms = get_time_ms() + 1500
    wait_until(lambda: get_time_ms() > time_ms + 100, "a later time")
    api.append_records(topic, [{"value": "later", "timestamp_ms": time_ms + 1}])
    api.create_fork(fork, topic, mode=mode)
    child = api.fetch_json("POST", "/v1/forks", {"parent": fork})["name"]
    assert attempt_fork(api, fork, time_ms).status == 201
    cluster.run_command("topic", "delete-records", topic, "--before=0:2")
    for parent in (fork, child):
        assert api.read_values(attempt_fork(api, parent, time_ms).parse_json()["name"]) == []


def test_fork_at_the_time_of_a_compacted_record_that_is_out_of_order_is_refused(
    confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, 1, {"cleanup.policy": "compact", "max.compaction.lag.ms": "100"})
    now_ms = get_time_ms()
    records = [("other", 9000), ("key", 5000), ("key", 8000)]
    api.append_records(
        name, [{"key": key, "value": "v", "timestamp_ms": now_ms - age} for key, age in records]
    )
    wait_until(
        lambda: len(api.fetch_json("GET", get_records_path(name))["records"]) == 2, "the pass"
    )
    response = attempt_fork(api, name, now_ms - 6000)
    assert response.status == 400 and b"is compacted" in response.body, response.body
    assert attempt_fork(api, name, now_ms - 4000).status == 201


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("later_start_offset", [None, 5])
def test_continuous_fork_has_not_seen_records_behind_a_deleted_open_transaction(
    cluster: Cluster,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
    fork: str,
    is_open: bool,
    later_start_offset: int | None,
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    producer = start_producer(cluster, name)
    producer.begin_transaction()
    producer.produce(name, "deleted", "other")
    assert producer.flush(TIMEOUT_S) == 0

    def commit_transaction() -> None:
        def get_end_offset() -> int:
            return api.fetch_json("GET", f"/v1/topics/{name}")["partitions"][0]["end_offset"]

        end_offset = get_end_offset()
        producer.commit_transaction(TIMEOUT_S)
        wait_until(lambda: get_end_offset() > end_offset, "the marker")

    if not is_open:
        commit_transaction()
    api.append_records(name, [{"key": "key", "value": "production"}])
    cluster.run_command("topic", "delete-records", name, "--before=0:1")
    api.create_fork(fork, name, mode="continuous")
    assert api.read_values(fork) == ([] if is_open else ["production"])
    api.append_records(fork, [{"key": "key", "value": "fork"}])
    if is_open:
        commit_transaction()
    api.append_values(name, ["later"] * 2)
    if later_start_offset:
        cluster.run_command("topic", "delete-records", name, f"--before=0:{later_start_offset}")
    report = api.send_request("POST", f"/v1/forks/{fork}/promote", {}).parse_json()
    assert report["status"] == ("refused" if is_open else "promoted"), report


@pytest.mark.parametrize("mode", ["severed", "continuous"])
@pytest.mark.parametrize("removal", ["trim", "pass", "drop"])
def test_removal_of_finished_transactions_does_not_affect_a_narrow_fork(
    tmp_path: Path, mode: str, removal: str
) -> None:
    with run_cluster(tmp_path, ["segment_size_kb=64"], node_count=1) as cluster:
        policy = "compact" if removal == "pass" else "delete"
        cluster.create_topic("state", 1, f"cleanup.policy={policy}", "fork.promote.enable=true")
        api, producer = cluster.open_failover_http(), start_producer(cluster, "service")

        def write_records(timestamp_ms: int) -> None:
            producer.begin_transaction()
            producer.produce("state", "value", "transactional", timestamp=timestamp_ms)
            producer.commit_transaction(TIMEOUT_S)
            for _ in range(12):
                value = create_random_value(20_000)
                record = {"key": "large", "value": value, "timestamp_ms": timestamp_ms}
                api.append_records("state", [record])
            wait_until(lambda: api.read_values("state")[-1:] == [value], "the marker")

        write_records(1000)
        api.append_records("state", [{"key": "price", "value": "old"}])
        parent = "parent" if removal == "drop" else "state"
        options = {"mode": mode, "history_ms": 3_600_000}
        if removal == "drop":
            api.create_fork(parent, "state", configs={"fork.promote.enable": "true"}, **options)
        api.create_fork("draft", parent, **options)
        api.append_records("draft", [{"key": "price", "value": "new"}])
        write_records(get_time_ms())
        if removal == "trim":
            cluster.run_command("topic", "delete-records", "state", "--before=0:2")
        elif removal == "drop":
            cluster.run_text_command("topic", "drop", "state")
        else:
            cluster.run_text_command(
                "topic", "alter", "state", "--config=max.compaction.lag.ms=100"
            )
            wait_until(lambda: len(api.read_values("state")) == 3, "the pass")
        report = api.send_request("POST", "/v1/forks/draft/promote", {}).parse_json()
        assert report["status"] == "promoted", report


def test_continuous_fork_has_not_seen_records_behind_a_transaction_before_its_parents_history(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    producer = start_producer(cluster, topic)
    producer.begin_transaction()
    producer.produce(topic, "open", partition=0, timestamp=1000)
    assert producer.flush(TIMEOUT_S) == 0
    configs = {"fork.promote.enable": "true"}
    api.create_fork(fork, topic, mode="continuous", configs=configs, history_ms=3_600_000)
    api.create_fork(child := f"{fork}-child", fork, mode="continuous")
    api.append_records(topic, [{"key": "price", "value": "unseen"}])
    assert api.read_values(child) == []
    api.append_records(child, [{"key": "price", "value": "own"}])
    producer.commit_transaction(TIMEOUT_S)
    report = api.send_request("POST", f"/v1/forks/{child}/promote", {}).parse_json()
    assert (report["status"], report["conflict_count"]) == ("refused", 1), report


def test_narrow_fork_conflicts_with_an_open_transaction_after_a_pass(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["segment_size_kb=64"], node_count=1) as cluster:
        cluster.create_topic("state", 1, "cleanup.policy=compact", "fork.promote.enable=true")
        api, producer = cluster.open_failover_http(), start_producer(cluster, "service")
        producer.begin_transaction()
        producer.produce("state", "unseen", "price", timestamp=1000)
        assert producer.flush(TIMEOUT_S) == 0
        api.create_fork("draft", "state", history_ms=3_600_000)
        api.append_records("draft", [{"key": "price", "value": "own"}])
        producer.commit_transaction(TIMEOUT_S)
        # A section of the index of transactions ends after 2 MiB.
        for _ in range(6):
            producer.begin_transaction()
            producer.produce("state", create_random_value(600_000), "large")
            producer.commit_transaction(TIMEOUT_S)
        cluster.run_text_command("topic", "alter", "state", "--config=max.compaction.lag.ms=100")

        def is_compacted() -> bool:
            return api.fetch_json("GET", "/v1/topics/state")["partitions"][0]["compaction_horizon"]

        wait_until(is_compacted, "the pass")
        # The result is the same before the collection that deletes the transaction's section.
        time.sleep(COLLECTION_DELAY_S)
        report = api.send_request("POST", "/v1/forks/draft/promote", {}).parse_json()
        assert (report["status"], report["conflict_count"]) == ("refused", 1), report


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_later_trim_refuses_no_fork_of_a_fork_of_release_0_4(tmp_path: Path) -> None:
    with run_cluster(tmp_path, binary=get_release_binary("0.4"), node_count=1) as cluster:
        cluster.create_topic("orders", 1)
        api = cluster.open_failover_http()
        api.append_values("orders", ["earlier"])
        cluster.run_command("topic", "delete-records", "orders", "--before=0:1")
        time_ms = get_time_ms() + 1500
        wait_until(lambda: get_time_ms() > time_ms + 100, "a later time")
        api.append_records("orders", [{"value": "later", "timestamp_ms": time_ms + 1}])
        api.create_fork("draft", "orders")
        upgrade_nodes(cluster)
        cluster.run_command("topic", "delete-records", "orders", "--before=0:2")
        assert attempt_fork(cluster.open_failover_http(), "draft", time_ms).status == 201
