"""The diff by content."""

import time

import forklog
import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until

COUNT_FIELDS = [f"{kind}_record_count" for kind in ("equal", "changed", "added", "removed")]


def create_records(*texts: str) -> list[dict[str, object]]:
    """Each text is KEY=VALUE, and an empty key is null."""
    pairs = (text.split("=") for text in texts)
    return [{"key": key or None, "value": value} for key, value in pairs]


def test_matches_records_by_key_in_any_partition_and_order(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 2)
    api.append_records(name, create_records("a=before"))
    api.create_fork(fork, name)
    api.append_records(name, create_records("a=1", "a=2", "b=1", "b=1", "=x", "=y", "h=1"))
    api.append_records(fork, create_records("=z", "=x", "b=1", "a=1", "a=3"), 1)
    api.append_records(fork, [{"key": "h", "value": "1", "headers": [{"key": "k", "value": None}]}])
    assert cluster.run_text_command("fork", "diff", fork, "--content").splitlines() == [
        f"{fork} against {name}: 2 changed, 1 added, 2 removed, 3 equal",
        "- 0:7  h  1",
        "+ 0:1  h  1",
        "- 0:2  a  2",
        "+ 1:4  a  3",
        "+ 1:0  (null)  z",
        "- 0:4  b  1",
        "- 0:6  (null)  y",
    ]
    with forklog.Client(cluster.bootstrap_servers, client_id="service") as client:
        diff = client.get_fork(fork).get_content_diff(record_limit=2)
    assert (diff.removed_record_count, diff.is_truncated) == (2, True)
    assert [pair.fork.value for pair in diff.differences if pair.fork] == [b"1", b"3"]


def test_lists_only_the_edits_of_a_long_log_within_the_limits(
    confluent: ConfluentClient, api: HttpClient, topic: str, fork: str
) -> None:
    api.append_records(topic, create_records(*(f"k{index}=v" for index in range(20_000))))
    edits = [
        {"offset": 10, "operation": "insert", "record": {"key": "new"}},
        {"offset": 9000, "operation": "replace", "record": {"value": "x" * 100_000}},
        {"offset": 19_999, "operation": "omit"},
    ]
    api.create_fork(fork, topic, edits=[{"partition": 0, **edit} for edit in edits])
    path = f"/v1/forks/{fork}/diff"
    diff = api.fetch_json("GET", path, compare="content")
    assert [diff[field] for field in COUNT_FIELDS] == [19_988, 1, 1, 1]
    keys = [(pair["fork"] or pair["parent"])["key"] for pair in diff["differences"]]
    assert (keys, diff["is_truncated"]) == (["k9000", "new", "k19999"], False)
    diff = api.fetch_json("GET", path, compare="content", max_bytes=1000)
    [pair] = diff["differences"]
    assert diff["is_truncated"] and pair["fork"]["value"] == "x" * 100_000

    assert api.send_request("GET", path, compare="content", own_only=True).status == 400
    confluent.delete_records(topic, 15)
    assert b"offsets 10 to 14" in api.send_request("GET", path, compare="content").body
    confluent.delete_topic(topic)
    assert api.send_request("GET", path, compare="content").get_error() == (403, "refused")


def get_counts(api: HttpClient, fork: str) -> list[int]:
    diff = api.fetch_json("GET", f"/v1/forks/{fork}/diff", compare="content")
    return [diff[field] for field in COUNT_FIELDS]


def test_refuses_offsets_that_the_parent_has_compacted(
    cluster: Cluster, api: HttpClient, name: str, fork: str
) -> None:
    cluster.create_topic(name, 1, "cleanup.policy=compact")
    api.create_fork(fork, name, mode="continuous")
    api.append_records(name, create_records("a=1", "b=1", "a=2"))
    assert get_counts(api, fork) == [3, 0, 0, 0]
    cluster.run_command("topic", "alter", name, "--config=max.compaction.lag.ms=100")
    wait_until(lambda: api.read_values(name) == ["1", "2"], "the pass", interval_s=0.3)
    result = cluster.attempt_command("fork", "diff", fork, "--content")
    assert "the parent has compacted its offsets 0 to 2 of partition 0" in result.stderr, result
    api.create_fork(f"{fork}-later", name)
    api.append_records(f"{fork}-later", create_records("c=1"))
    assert get_counts(api, f"{fork}-later") == [0, 0, 1, 0]


@pytest.mark.parametrize("parent_mode", [None, "severed", "continuous"])
def test_compares_a_transaction_that_the_fork_point_cuts(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, parent_mode: str | None
) -> None:
    api.append_values(topic, ["earlier"] * 3)
    parent = f"{fork}-parent" if parent_mode else topic
    if parent_mode:
        api.create_fork(parent, topic, mode=parent_mode)
        api.append_values(topic, ["earlier"])
    producer = start_producer(cluster, fork)
    write_value(producer, parent, b"cut")
    api.append_values(parent, ["shared"] * 5000)
    api.create_fork(fork, parent)
    assert get_counts(api, fork) == [0, 0, 0, 0]
    producer.commit_transaction(TIMEOUT_S)
    wait_until(lambda: get_counts(api, fork) == [0, 0, 0, 1], "the transaction's marker")
    api.create_fork(f"{fork}-child", fork)
    assert get_counts(api, f"{fork}-child") == [0, 0, 0, 0]
    api.append_values(fork, ["cut"])
    assert get_counts(api, fork) == [1, 0, 0, 0]


@pytest.mark.parametrize("inherited_values", [[], ["shared"], ["shared", "cut 2"]])
def test_compares_the_records_of_a_cut_transaction_below_a_history_limit(
    cluster: Cluster, api: HttpClient, topic: str, fork: str, inherited_values: list[str]
) -> None:
    old_timestamp = int(time.time() - 7200) * 1000
    producer = start_producer(cluster, fork)
    producer.begin_transaction()
    producer.produce(topic, "cut 1", timestamp=old_timestamp)
    assert producer.flush(TIMEOUT_S) == 0
    api.append_records(topic, [{"value": "old", "timestamp_ms": old_timestamp}])
    if "shared" in inherited_values:
        api.append_values(topic, ["shared"])
    if "cut 2" in inherited_values:
        producer.produce(topic, "cut 2")
        assert producer.flush(TIMEOUT_S) == 0
    api.create_fork(fork, topic, history_ms=3_600_000)
    assert api.read_values(fork) == inherited_values[:1]
    producer.commit_transaction(TIMEOUT_S)
    cut_values = ["cut 1", *inherited_values[1:]]
    wait_until(lambda: "cut 1" in api.read_values(topic), "the transaction's marker")
    assert get_counts(api, fork) == [0, 0, 0, len(cut_values)]
    api.append_values(fork, cut_values)
    assert get_counts(api, fork) == [len(cut_values), 0, 0, 0]


@pytest.mark.parametrize("has_merges", [False, True])
def test_deletion_of_a_cut_transaction_is_refused_unless_the_parent_pins_it(
    cluster: Cluster,
    api: HttpClient,
    confluent: ConfluentClient,
    topic: str,
    fork: str,
    has_merges: bool,
) -> None:
    parent = f"{fork}-parent" if has_merges else topic
    if has_merges:
        api.create_fork(parent, topic, mode="continuous")
    api.append_values(parent, ["earlier"])
    producer = start_producer(cluster, fork)
    write_value(producer, topic, b"cut")
    api.append_values(parent, ["shared"])
    api.create_fork(fork, parent)
    producer.commit_transaction(TIMEOUT_S)
    wait_until(lambda: get_counts(api, fork) == [0, 0, 0, 1], "the transaction's marker")
    confluent.delete_records(topic, 2)
    if has_merges:
        assert get_counts(api, fork) == [0, 0, 0, 1]
    else:
        response = api.send_request("GET", f"/v1/forks/{fork}/diff", compare="content")
        assert b"the parent no longer has its offsets 1 to 1" in response.body, response.body


def test_skips_the_open_own_transaction_of_a_continuous_fork(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.append_values(topic, ["inherited"])
    edit = {"partition": 0, "offset": 0, "operation": "insert", "record": {"value": "inserted"}}
    api.create_fork(fork, topic, mode="continuous", edits=[edit])
    api.append_values(fork, ["own"])
    api.append_values(topic, ["earlier"])
    producer = start_producer(cluster, fork)
    write_value(producer, fork, b"pending")
    api.append_values(topic, ["later"])
    assert get_counts(api, fork) == [3, 0, 2, 0]
    producer.commit_transaction(TIMEOUT_S)
    assert get_counts(api, fork) == [3, 0, 3, 0]


def test_skips_the_open_transaction_that_the_fork_point_has_cut(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.append_values(topic, ["omitted"])
    producer = start_producer(cluster, fork)
    write_value(producer, topic, b"pending")
    api.append_values(topic, ["inherited"])
    api.create_fork(fork, topic, edits=[{"partition": 0, "offset": 0, "operation": "omit"}])
    api.create_fork(f"{fork}-unedited", topic)
    assert get_counts(api, f"{fork}-unedited") == [0, 0, 0, 0]
    assert get_counts(api, fork) == [1, 0, 0, 1]
    producer.abort_transaction(TIMEOUT_S)
    assert get_counts(api, fork) == [1, 0, 0, 1]
