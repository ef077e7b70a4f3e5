"""A command that starts at the end of a partition starts before its open transactions."""

import subprocess

import pytest

from support.cluster import Cluster, get_binary
from support.http import HttpClient
from support.proxy import run_proxy
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until

FETCH_API_KEY = (1).to_bytes(2, "big")


@pytest.mark.parametrize("is_in_group", [False, True])
def test_consume_prints_the_whole_transaction(
    cluster: Cluster, api: HttpClient, topic: str, is_in_group: bool
) -> None:
    api.append_values(topic, ["earlier"])
    producer, requests = start_producer(cluster, topic), []
    write_value(producer, topic, b"debit")
    with run_proxy(cluster, lambda frame, forward: forward(frame), requests.append) as address:
        command = [get_binary(), "consume", topic, "--from=end", "--count=1"]
        command += [f"--bootstrap-server={address}", *[f"--group={topic}"] * is_in_group]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                wait_until(lambda: FETCH_API_KEY in [item[:2] for item in requests], "a Fetch")
                producer.produce(topic, b"credit")
                producer.commit_transaction(TIMEOUT_S)
                assert process.communicate(timeout=TIMEOUT_S)[0] == b"debit\n"
            finally:
                process.kill()


@pytest.mark.parametrize("option", ["--to=end", "--at=2100-01-01T00:00:00Z"])
def test_reset_to_the_end_keeps_the_whole_transaction(
    cluster: Cluster, api: HttpClient, topic: str, option: str
) -> None:
    api.append_values(topic, ["earlier"])
    producer = start_producer(cluster, topic)
    write_value(producer, topic, b"debit")
    result = cluster.run_command("group", "reset-offsets", topic, f"--topic={topic}", option)
    producer.commit_transaction(TIMEOUT_S)
    assert [item["offset"] for item in result["partitions"]] == [1]
