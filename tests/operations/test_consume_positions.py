"""`consume` and `group reset-offsets` start at the right offsets, and skip no record."""

import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from kafka.protocol.metadata import MetadataRequest

from support.clocks import ShiftedClocks
from support.cluster import Cluster, get_binary
from support.http import HttpClient
from support.links import commit_offsets, fetch_offset
from support.proxy import HookProxy
from support.tcp_proxy import Link
from support.transactions import open_consumer, send_offset, start_producer
from support.waiting import TIMEOUT_S, wait_until

VALUES = [f"order-{index}" for index in range(10)]
LIST_OFFSETS_API_KEY, OFFSET_FETCH_API_KEY = 2, 9
HOUR_NS = 3600 * 10**9


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[HookProxy]:
    with closing(HookProxy(cluster)) as proxy:
        yield proxy


def start_consume(proxy: HookProxy, *arguments: str) -> subprocess.Popen[str]:
    command = [get_binary(), "consume", *arguments, f"--bootstrap-server={proxy.bootstrap_servers}"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def finish_consume(process: subprocess.Popen[str]) -> list[str]:
    try:
        return process.communicate(timeout=TIMEOUT_S)[0].split()
    finally:
        process.kill()


def test_signal_commits_no_unprinted_record(
    cluster: Cluster, api: HttpClient, proxy: HookProxy, topic: str
) -> None:
    is_held, is_released = threading.Event(), threading.Event()

    def hold_request(_: Link, request: bytes) -> bytes:
        # The client's checks of silent nodes name no topic.
        if topic.encode() in request:
            is_held.set()
            is_released.wait(TIMEOUT_S)
        return request

    process = start_consume(proxy, topic, f"--group={topic}")
    wait_until(lambda: fetch_offset(cluster, topic, topic) == 0, "the first commit")
    proxy.hooks[MetadataRequest.API_KEY] = hold_request
    api.append_values(topic, VALUES)
    assert is_held.wait(TIMEOUT_S)
    process.send_signal(signal.SIGINT)
    threading.Timer(0.2, is_released.set).start()
    printed_values = finish_consume(process)
    assert fetch_offset(cluster, topic, topic) <= len(printed_values)


def test_group_waits_for_the_offsets_of_an_open_transaction(
    cluster: Cluster, api: HttpClient, proxy: HookProxy, topic: str
) -> None:
    api.append_values(topic, VALUES)
    producer, requests = start_producer(cluster, topic), []
    producer.begin_transaction()
    with closing(open_consumer(cluster, topic)) as consumer:
        send_offset(producer, consumer, topic, 6)
    proxy.hooks[OFFSET_FETCH_API_KEY] = lambda _, request: requests.append(request) or request
    process = start_consume(proxy, topic, f"--group={topic}", "--until-end")
    wait_until(lambda: len(requests) > 1, "a second OffsetFetch")
    producer.commit_transaction(TIMEOUT_S)
    assert finish_consume(process) == VALUES[6:]


def test_until_end_does_not_accept_an_offset_above_the_end(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    commit_offsets(cluster, topic, topic, {0: 25})
    api.append_values(topic, VALUES)
    result = cluster.attempt_command("consume", topic, f"--group={topic}", "--until-end")
    assert (result.returncode, result.stdout.split()) == (1, VALUES)
    assert fetch_offset(cluster, topic, topic) == len(VALUES)


def test_partition_that_is_added_during_the_start_is_read(
    cluster: Cluster, api: HttpClient, proxy: HookProxy, topic: str
) -> None:
    def add_partition(link: Link, _: bytes) -> None:
        """The retry of the lost request refreshes the command's metadata."""
        del proxy.hooks[LIST_OFFSETS_API_KEY]
        cluster.run_command("topic", "add-partitions", topic, "--total=2")
        api.append_values(topic, ["added"], partition=1)
        link.close()

    proxy.hooks[LIST_OFFSETS_API_KEY] = add_partition
    assert finish_consume(start_consume(proxy, topic, "--count=1")) == ["added"]


@pytest.mark.parametrize("partition_count", [6, 2], ids=["added", "recreated"])
def test_members_continue_after_a_change_of_the_partition_count(
    cluster: Cluster, api: HttpClient, name: str, tmp_path: Path, partition_count: int
) -> None:
    """Each member gets an added partition, and only the leader has refreshed its metadata."""
    initial_count = 2 if partition_count == 6 else 3
    cluster.create_topic(name, initial_count)
    command = [get_binary(), "consume", name, f"--group={name}"]
    command += [f"--bootstrap-server={cluster.bootstrap_servers}"]
    paths = [tmp_path / f"member-{index}" for index in range(2)]
    members = []

    def list_printed_values() -> list[set[str]]:
        assert [member.poll() for member in members] == [None] * len(paths), "a member has exited"
        return [set(path.read_text().split()) for path in paths]

    def has_each_member_printed() -> bool:
        for partition in range(initial_count):
            api.append_values(name, ["first"], partition=partition)
        return all(list_printed_values())

    with ExitStack() as stack:
        for path in paths:
            output = stack.enter_context(path.open("w"))
            members.append(stack.enter_context(subprocess.Popen(command, stdout=output)))
            stack.callback(members[-1].kill)
        wait_until(has_each_member_printed, "a record from each member", interval_s=0.5)
        if partition_count > initial_count:
            cluster.run_command("topic", "add-partitions", name, f"--total={partition_count}")
        else:
            cluster.run_command("topic", "drop", name)
            cluster.create_topic(name, partition_count)
        values = [f"later-{partition}" for partition in range(partition_count)]

        def has_each_member_continued() -> bool:
            for partition, value in enumerate(values):
                api.append_values(name, [value], partition=partition)
            printed = [member_values & set(values) for member_values in list_printed_values()]
            return all(printed) and set.union(*printed) == set(values)

        wait_until(has_each_member_continued, "the later records", interval_s=0.5)


def test_relative_times_follow_the_clock_of_the_cluster(
    cluster: Cluster, api: HttpClient, tmp_path: Path, topic: str
) -> None:
    api.append_values(topic, VALUES)
    clocks = ShiftedClocks(tmp_path, ["REALTIME"])
    clocks.set_lag_ns(-HOUR_NS)
    environment = os.environ | {"LD_PRELOAD": str(clocks.library_path)}

    def run_command(*arguments: str) -> str:
        command = [get_binary(), *arguments, f"--bootstrap-server={cluster.bootstrap_servers}"]
        return subprocess.check_output(command, env=environment, text=True)

    assert run_command("consume", topic, "--since=-10m", "--until-end").split() == VALUES
    run_command("group", "reset-offsets", topic, f"--topic={topic}", "--at=-10m")
    assert fetch_offset(cluster, topic, topic) == 0
