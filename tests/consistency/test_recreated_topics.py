"""A topic that continues an earlier one's offsets behaves like a new one."""

import contextlib
import subprocess
import time

import confluent_kafka
import forklog
import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary
from support.commands import run_command_with_input
from support.http import HttpClient
from support.waiting import TIMEOUT_S, wait_until

FIRST_OFFSET = 100
# The interval at which the command and the Python package look for changes, plus a margin.
REFRESH_DELAY_S = 5.1
KEYS = [f"truck-{index}" for index in range(10)]


@pytest.fixture
def recreated(confluent: ConfluentClient, api: HttpClient, topic: str) -> str:
    """An empty topic with two partitions that start at `FIRST_OFFSET`."""
    api.append_values(topic, ["old"] * FIRST_OFFSET)
    confluent.delete_topic(topic)
    confluent.create_topic(topic, 2, {"fork.promote.enable": "true"})
    return topic


def test_diff_counts_no_offset_below_the_first_in_an_added_partition(
    cluster: Cluster, api: HttpClient, recreated: str, fork: str
) -> None:
    api.create_fork(fork, recreated)
    cluster.run_command("topic", "add-partitions", recreated, "--total=4")
    api.append_values(recreated, ["new"], partition=3)
    diff = api.fetch_json("GET", f"/v1/forks/{fork}/diff")
    assert (diff["parent_offset_count"], diff["changed_partition_count"]) == (1, 1)


@pytest.mark.parametrize("partitions", ["0", "0-1"])
def test_fork_description_lists_only_partitions_with_records(
    api: HttpClient, recreated: str, fork: str, partitions: str
) -> None:
    api.create_fork(fork, recreated, partitions=partitions)
    api.append_values(fork, ["own"], partition=1)
    entries = api.fetch_json("GET", f"/v1/forks/{fork}")["partitions"]
    assert [entry["partition"] for entry in entries] == [1]


@pytest.mark.parametrize("is_parent_changed", [False, True])
@pytest.mark.parametrize("cause", ["excluded partition", "added partition"])
def test_check_unchanged_refuses_only_a_changed_parent(
    cluster: Cluster,
    api: HttpClient,
    recreated: str,
    fork: str,
    cause: str,
    is_parent_changed: bool,
) -> None:
    is_excluded = cause == "excluded partition"
    api.create_fork(fork, recreated, partitions="0" if is_excluded else None)
    if not is_excluded:
        cluster.run_command("topic", "add-partitions", recreated, "--total=3")
    api.append_records(fork, [{"key": "truck-7", "value": "own"}], partition=1)
    if is_parent_changed:
        api.append_values(recreated, ["new"], partition=1 if is_excluded else 2)
    response = api.send_request("POST", f"/v1/forks/{fork}/promote", {"check": "unchanged"})
    assert response.status == (409 if is_parent_changed else 200), response.body
    assert api.read_values(recreated, 1).count("own") == (0 if is_parent_changed else 1)


def test_python_replay_starts_below_the_first_offset_until_a_record_is_deleted(
    cluster: Cluster, api: HttpClient, recreated: str
) -> None:
    api.append_values(recreated, ["a", "b"])
    with forklog.Client(cluster.bootstrap_servers) as client:
        handle = client.get_topic(recreated)
        records = handle.replay_records(offsets={0: 0, 1: 7})
        assert [record.value for record in records] == [b"a", b"b"]
        cluster.run_command("topic", "delete-records", recreated, f"--before=0:{FIRST_OFFSET + 1}")
        with pytest.raises(forklog.InvalidArgumentError, match="outside"):
            handle.replay_records(offsets={0: 0})


def test_consume_starts_below_the_first_offset_until_a_record_is_deleted(
    cluster: Cluster, api: HttpClient, recreated: str
) -> None:
    api.append_values(recreated, ["a", "b"])
    arguments = ["consume", recreated, "--from=0", "--until-end"]
    result = run_command_with_input(cluster, arguments)
    assert (result.returncode, result.stdout) == (0, b"a\nb\n"), result.stderr
    cluster.run_command("topic", "delete-records", recreated, f"--before=0:{FIRST_OFFSET + 1}")
    assert b"is outside" in run_command_with_input(cluster, arguments).stderr


@pytest.mark.parametrize(("flag", "expected_distance"), [("--to=0", 0), ("--shift=1", 1)])
def test_offset_reset_takes_a_lower_offset_for_the_first(
    cluster: Cluster, api: HttpClient, recreated: str, flag: str, expected_distance: int
) -> None:
    api.append_values(recreated, ["a", "b"])
    config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": recreated}
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        position = confluent_kafka.TopicPartition(recreated, 0, 7)
        consumer.commit(offsets=[position], asynchronous=False)
    result = cluster.run_command(
        "group", "reset-offsets", recreated, "--topic", recreated, "--partitions=0", flag
    )
    assert result["partitions"][0]["offset"] == FIRST_OFFSET + expected_distance


def recreate_with_murmur2(confluent: ConfluentClient, name: str) -> None:
    confluent.delete_topic(name)
    confluent.create_topic(name, 7, {"partitioner": "murmur2"})
    time.sleep(REFRESH_DELAY_S)


def check_keys_follow_murmur2(api: HttpClient, name: str) -> None:
    found_keys = [key for key in KEYS if api.search_records(name, key=key, partitioner="murmur2")]
    assert found_keys == KEYS


def test_python_handle_follows_the_partitioner_of_the_new_topic(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, 7, {"partitioner": "crc32"})
    with forklog.Client(cluster.bootstrap_servers, client_id="service") as client:
        client.get_topic(name).append_record("old", key="old").result(TIMEOUT_S)
        recreate_with_murmur2(confluent, name)
        with client.get_topic(name) as handle:
            for key in KEYS:
                handle.append_record("new", key=key)
    check_keys_follow_murmur2(api, name)


def test_running_produce_command_follows_the_partitioner_of_the_new_topic(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, 7, {"partitioner": "crc32"})
    command = [get_binary(), "produce", name, "--key-separator", "="]
    command += ["--bootstrap-server", cluster.bootstrap_servers]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        print("old=old", file=process.stdin, flush=True)
        wait_until(lambda: api.search_records(name, key="old"), "the first record")
        recreate_with_murmur2(confluent, name)
        process.communicate("".join(f"{key}=new\n" for key in KEYS), TIMEOUT_S)
    assert process.returncode == 0
    check_keys_follow_murmur2(api, name)
