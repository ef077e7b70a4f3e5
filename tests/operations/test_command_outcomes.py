"""Status 0 of the `forklog` command means that its work is complete."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from kafka.partitioner.default import murmur2
from kafka.protocol.consumer import LeaveGroupRequest
from kafka.protocol.metadata import MetadataRequest

from support.cluster import Cluster, get_binary, run_cluster
from support.http import HttpClient
from support.proxy import run_proxy
from support.raw import RawClient
from support.waiting import TIMEOUT_S, wait_until

StartCommand = Callable[..., subprocess.Popen[bytes]]
# More than the command's buffer of 16 MiB and a pipe hold.
LARGE_RECORD_COUNT, LARGE_RECORD_BYTES = 60, 500_000


@contextlib.contextmanager
def manage_commands(bootstrap_servers: str) -> Iterator[StartCommand]:
    with contextlib.ExitStack() as stack:

        def start_command(arguments: str, **streams: Any) -> subprocess.Popen[bytes]:
            process = subprocess.Popen(
                [get_binary(), *arguments.split()],
                env={"FORKLOG_BOOTSTRAP_SERVER": bootstrap_servers},
                **dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE) | streams,
            )
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process

        yield start_command


@pytest.fixture
def start(cluster: Cluster) -> Iterator[StartCommand]:
    with manage_commands(cluster.bootstrap_servers) as start_command:
        yield start_command


@pytest.fixture
def closed_pipe() -> Iterator[int]:
    reader, writer = os.pipe()
    os.close(reader)
    yield writer
    os.close(writer)


def finish_command(process: subprocess.Popen[bytes], data: bytes = b"") -> tuple[int, str, str]:
    """Returns the exit status, standard output and standard error."""
    output, errors = process.communicate(data, TIMEOUT_S)
    return process.returncode, (output or b"").decode(), errors.decode()


def append_large_records(api: HttpClient, topic: str) -> None:
    for _ in range(LARGE_RECORD_COUNT):
        api.append_values(topic, ["x" * LARGE_RECORD_BYTES])


def list_member_ids(cluster: Cluster, group_id: str) -> list[str]:
    with contextlib.suppress(subprocess.CalledProcessError):
        members = cluster.run_command("group", "describe", group_id)["members"]
        return [member["member_id"] for member in members]
    return []


def evict_member(raw: RawClient, group_id: str, member_id: str) -> None:
    request = LeaveGroupRequest(version=2, group_id=group_id, member_id=member_id)
    assert raw.connect_coordinator(group_id).call(request).error_code == 0


@pytest.mark.parametrize("has_group", [False, True])
def test_consume_reads_added_partitions(
    cluster: Cluster, api: HttpClient, start: StartCommand, topic: str, has_group: bool
) -> None:
    api.append_values(topic, ["first"])
    process = start(f"consume {topic} --count 2" + f" --group {topic}" * has_group)
    assert process.stdout and process.stdout.readline() == b"first\n"
    cluster.run_command("topic", "add-partitions", topic, "--total=2")
    api.append_values(topic, ["added"], partition=1)
    assert finish_command(process)[:2] == (0, "added\n")


def test_group_that_starts_at_the_end_reads_a_whole_added_partition(
    cluster: Cluster, api: HttpClient, start: StartCommand, topic: str
) -> None:
    api.append_values(topic, ["earlier"])
    process = start(f"consume {topic} --from end --count 1 --group {topic}")

    def count_assigned_partitions() -> int:
        members = cluster.run_command("group", "describe", topic)["members"]
        return len(members[0]["partitions"])

    wait_until(lambda: list_member_ids(cluster, topic), "the member")
    wait_until(count_assigned_partitions, "the assignment")
    cluster.run_command("topic", "add-partitions", topic, "--total=2")
    api.append_values(topic, ["added"], partition=1)
    assert finish_command(process)[:2] == (0, "added\n")


def test_produce_uses_added_partitions(
    cluster: Cluster, api: HttpClient, start: StartCommand, topic: str
) -> None:
    key = next(key for key in "abcdefgh" if (murmur2(key.encode()) & 0x7FFFFFFF) % 2 == 1)
    process = start(f"produce {topic} --key {key} --partitioner murmur2", bufsize=0)

    def append_line(partition: int) -> list[Any]:
        assert process.stdin
        process.stdin.write(b"line\n")
        return api.read_values(topic, partition)

    wait_until(lambda: append_line(0), "a record in partition 0")
    cluster.run_command("topic", "add-partitions", topic, "--total=2")
    wait_until(lambda: append_line(1), "a record in partition 1")


@pytest.mark.parametrize(
    ("command", "expected_output"),
    [
        ("consume {} --until-end", "added\n"),
        ("consume {} --until-end --partitions=1", "added\n"),
        ("group reset-offsets billing --topic={} --offsets=1:1", "PARTITION"),
        ("topic delete-records {} --before=1:1", "START"),
        ("produce {} --partition=1", ""),
    ],
)
def test_command_finds_a_partition_that_the_first_metadata_lacks(
    cluster: Cluster, api: HttpClient, topic: str, command: str, expected_output: str
) -> None:
    steps: list[str] = []

    def add_partition_after_metadata(request: bytes) -> None:
        if steps == ["metadata"]:
            steps.append("added")
            cluster.run_command("topic", "add-partitions", topic, "--total=2")
            api.append_values(topic, ["added"], partition=1)
        elif int.from_bytes(request[:2], "big") == MetadataRequest.API_KEY and not steps:
            steps.append("metadata")

    with (
        run_proxy(
            cluster, lambda frame, forward: forward(frame), add_partition_after_metadata
        ) as address,
        manage_commands(address) as start,
    ):
        status, output, errors = finish_command(start(command.format(topic)))
    assert status == 0, errors
    assert output == expected_output if "consume" in command else expected_output in output


@pytest.mark.parametrize("option", ["", "--group=readers"])
def test_until_end_continues_after_deleted_records_and_fails(
    cluster: Cluster, api: HttpClient, start: StartCommand, topic: str, option: str
) -> None:
    append_large_records(api, topic)
    api.append_values(topic, ["last"])
    process = start(f"consume {topic} --until-end {option}")
    assert process.stdout and process.stdout.read(1)
    cluster.run_command("topic", "delete-records", topic, f"--before=0:{LARGE_RECORD_COUNT}")
    status, output, errors = finish_command(process)
    assert (status, output[-5:]) == (1, "last\n")
    assert "continuing at the partition's start" in errors
    assert "the output is incomplete" in errors


def test_group_reports_once_that_all_its_unread_records_are_deleted(
    cluster: Cluster, api: HttpClient, start: StartCommand, topic: str
) -> None:
    api.append_values(topic, ["read", "unread"])
    command = f"consume {topic} --group {topic} --until-end"
    assert finish_command(start(f"{command} --count 1"))[:2] == (0, "read\n")
    cluster.run_command("topic", "delete-records", topic, "--before=0:2")
    status, _, errors = finish_command(start(command))
    assert status == 1 and "the output is incomplete" in errors
    assert finish_command(start(command)) == (0, "", "")


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_group_fails_after_a_recreation_only_if_it_misses_records_of_the_new_topic(
    cluster: Cluster, api: HttpClient, start: StartCommand, name: str, is_trimmed: bool
) -> None:
    cluster.create_topic(name, 2)
    api.append_values(name, ["old"])
    process = start(f"consume {name} --group {name}", bufsize=0)
    assert process.stdout and process.stdout.readline() == b"old\n"
    process.send_signal(signal.SIGSTOP)
    cluster.run_command("topic", "drop", name)
    cluster.create_topic(name, 2)
    end_offset = api.append_records(name, [{"value": "new"}])["base_offset"] + 1
    process.send_signal(signal.SIGCONT)
    assert process.stdout.readline() == b"new\n"

    def is_committed() -> bool:
        offsets = cluster.run_command("group", "describe", name)["offsets"]
        return any(entry["committed_offset"] == end_offset for entry in offsets)

    if is_trimmed:
        wait_until(is_committed, "the commit")
        process.send_signal(signal.SIGSTOP)
        # A pending fetch returns the first of them.
        api.append_values(name, ["fetched"])
        append_large_records(api, name)
        offset = api.append_records(name, [{"value": "last"}])["base_offset"]
        cluster.run_command("topic", "delete-records", name, f"--before=0:{offset}")
        process.send_signal(signal.SIGCONT)
        assert b"last\n" in iter(process.stdout.readline, b"")
    process.terminate()
    status, _, errors = finish_command(process)
    assert (status, "the output is incomplete" in errors) == (is_trimmed, is_trimmed), errors


def test_group_ends_in_a_recreated_topic_without_records(
    cluster: Cluster, api: HttpClient, start: StartCommand, topic: str
) -> None:
    api.append_values(topic, ["old"])
    command = f"consume {topic} --group {topic} --until-end"
    assert finish_command(start(command))[:2] == (0, "old\n")
    cluster.run_command("topic", "drop", topic)
    cluster.create_topic(topic, 1)
    assert finish_command(start(command)) == (0, "", "")


def test_json_has_all_text_as_strings(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    api.append_values(fork, [value := "\x01" * 4000])
    assert cluster.run_command("consume", fork, "--until-end")["value"] == value
    [difference] = cluster.run_command("fork", "diff", fork, "--content")["differences"]
    assert difference["fork"]["value"] == value


def test_evicted_member_does_not_undo_a_reset(
    cluster: Cluster, api: HttpClient, raw: RawClient, start: StartCommand, topic: str
) -> None:
    api.append_values(topic, ["first"])
    process = start(f"consume {topic} --group {topic}", bufsize=0)
    assert process.stdout and process.stdout.readline() == b"first\n"
    api.append_values(topic, ["x" * LARGE_RECORD_BYTES])
    assert process.stdout.read(1)

    def get_offset() -> int | None:
        offsets = cluster.run_command("group", "describe", topic)["offsets"]
        return offsets[0]["committed_offset"] if offsets else None

    process.send_signal(signal.SIGSTOP)
    evict_member(raw, topic, *list_member_ids(cluster, topic))
    cluster.run_command("group", "reset-offsets", topic, f"--topic={topic}", "--to=start")
    process.stdout.close()
    process.send_signal(signal.SIGCONT)
    process.wait(TIMEOUT_S)
    assert get_offset() == 0


def test_count_commits_the_printed_part_of_a_fetch_beside_another_member(
    cluster: Cluster, api: HttpClient, start: StartCommand, topic: str
) -> None:
    idle_topic = f"{topic}-idle"
    cluster.run_command("topic", "create", idle_topic)
    process = start(f"consume {topic} --group {topic} --count 3")
    start(f"consume {idle_topic} --group {topic}")

    def is_stable() -> bool:
        is_complete = len(list_member_ids(cluster, topic)) == 2
        return is_complete and cluster.run_command("group", "describe", topic)["state"] == "Stable"

    wait_until(is_stable, "two members")
    api.append_values(topic, list("abcde"))
    assert finish_command(process)[:2] == (0, "a\nb\nc\n")
    offsets = cluster.run_command("group", "describe", topic)["offsets"]
    assert [entry["committed_offset"] for entry in offsets if entry["topic"] == topic] == [3]


def test_until_end_in_a_group_fails_if_its_fork_is_dropped_while_it_joins(
    cluster: Cluster, api: HttpClient, raw: RawClient, start: StartCommand, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    api.append_values(fork, ["first"])
    earlier = start(f"consume {fork} --group {fork}")
    assert earlier.stdout and earlier.stdout.readline()
    [earlier_id] = list_member_ids(cluster, fork)
    earlier.kill()
    api.append_values(fork, ["unread"])
    process = start(f"consume {fork} --group {fork} --until-end")
    wait_until(lambda: len(list_member_ids(cluster, fork)) == 2, "the second member's join")
    coordinator = raw.connect_coordinator(fork)
    cluster.run_command("fork", "drop", fork)
    coordinator.call(LeaveGroupRequest(version=2, group_id=fork, member_id=earlier_id))
    assert finish_command(process)[:2] == (1, "")


def test_until_end_in_a_group_ends_when_the_cluster_has_stopped(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster, manage_commands(cluster.bootstrap_servers) as start:
        cluster.run_command("topic", "create", "events", "--partitions=1")
        append_large_records(HttpClient(cluster.get_node().http_address), "events")
        process = start("consume events --group billing --until-end --timeout 3s")
        assert process.stdout and process.stdout.read(1)
        cluster.kill_nodes(cluster.nodes)
        status, _, errors = finish_command(process)
        assert status == 1 and "no record arrived within 3s" in errors


def test_produce_stores_a_prefix_of_its_input(
    cluster: Cluster, api: HttpClient, start: StartCommand, topic: str
) -> None:
    cluster.run_command("topic", "alter", topic, "--config=max.message.bytes=1000000")
    lines = [f"{index:0100}" for index in range(50_000)]
    lines[1000] *= 11_000
    status, _, errors = finish_command(start(f"produce {topic}"), "\n".join(lines).encode())
    assert status == 1 and "(1000 records acknowledged)" in errors
    assert api.read_values(topic) == lines[:1000]


def test_produce_keeps_its_batches_below_the_limit_of_the_topic(
    cluster: Cluster, api: HttpClient, start: StartCommand, name: str
) -> None:
    cluster.run_command(
        "topic", "create", name, "--partitions=1", "--config=max.message.bytes=5000"
    )
    lines = [f"{index:0100}" for index in range(2000)]
    assert finish_command(start(f"produce {name}"), "\n".join(lines).encode())[0] == 0
    assert api.read_values(name) == lines


def test_produce_refuses_utf16(api: HttpClient, start: StartCommand, topic: str) -> None:
    status, _, errors = finish_command(start(f"produce {topic}"), "a\nb\n".encode("utf-16"))
    assert status == 1 and "UTF-16" in errors
    assert api.read_values(topic) == []


def test_closed_output_does_not_hide_a_refused_promotion(
    cluster: Cluster, api: HttpClient, start: StartCommand, name: str, fork: str, closed_pipe: int
) -> None:
    cluster.run_command(
        "topic", "create", name, "--partitions=1", "--config=fork.promote.enable=true"
    )
    api.create_fork(fork, name)
    for log_name in name, fork:
        api.append_records(log_name, [{"key": "truck-7", "value": log_name}])
    status, _, errors = finish_command(start(f"fork promote {fork}", stdout=closed_pipe))
    assert status == 1 and "is refused" in errors
    for command in f"consume {name}", "audit --follow":
        assert finish_command(start(command, stdout=closed_pipe))[0] == 0


def test_request_for_several_nodes_changes_all_or_none(tmp_path: Path) -> None:
    with (
        run_cluster(tmp_path, replay_node_count=3) as cluster,
        manage_commands(cluster.storage_bootstrap_servers) as start,
    ):
        first_id, second_id, _ = cluster.replay_nodes
        for other_id in 1, 99:
            assert finish_command(start(f"cluster remove {first_id} {other_id}"))[0] == 1
        replay_nodes = json.loads(finish_command(start("cluster status --json"))[1])["replay_nodes"]
        assert [node["state"] for node in replay_nodes] == ["active"] * 3
        output = finish_command(start(f"cluster drain {first_id} {second_id} --json"))[1]
        assert [node["state"] for node in json.loads(output)] == ["draining"] * 2


def test_status_that_lacks_a_node_does_not_mean_that_it_is_removed(tmp_path: Path) -> None:
    old_statuses: list[bytes] = []

    def hide_node(response: bytes) -> bytes:
        if b'"replay_nodes"' not in response or old_statuses:
            return response
        old_statuses.append(response)
        return response.replace(b'"node_id":4', b'"node_id":9')

    with (
        run_cluster(tmp_path, replay_node_count=3) as cluster,
        run_proxy(
            cluster, lambda frame, forward: forward(frame), lambda _: None, hide_node
        ) as address,
        manage_commands(address) as start,
    ):
        assert finish_command(start("cluster drain 4"))[:2] == (0, "Node 4 is drained.\n")
        assert old_statuses
