"""A consumer that outlives its topic or fork skips no record of the next one of that name.

A program in clients/ takes BOOTSTRAP_SERVERS NAME MODE RESET_POLICY. It consumes the 3 partitions
of NAME in the group NAME, and prints each value. MODE is a group protocol, or `assign`.
"""

import contextlib
import json
import signal
import struct
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import confluent_kafka
import forklog
import pytest
from kafka.protocol.consumer import (
    JoinGroupRequest,
    OffsetCommitRequest,
    OffsetFetchRequest,
    OffsetForLeaderEpochRequest,
    SyncGroupRequest,
)

from fault_matrix.clients import build_debian_sarama_driver
from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary, run_cluster
from support.http import HttpClient, get_records_path
from support.java import build_java_command
from support.raw import (
    ErrorCode,
    RawClient,
    decode_records,
    encode_string,
    is_retriable,
    retry_request,
    split_batches,
)
from support.waiting import TIMEOUT_S, wait_until

PARTITIONS = range(3)
OLD_RECORD_COUNT = 5
NEW_RECORD_COUNT = 6
# Every client fetches at least once in this time, except kafkajs.
GAP_S = 2
# Above the default interval of automatic commits.
IDLE_S = 7
PYTHON = [sys.executable, "python/follow_log.py"]
MODES = ["classic", "consumer", "assign"]
# These validate the leader epoch of their position.
EPOCH_CONSUMERS = [
    (command, mode)
    for command in [[*PYTHON, "confluent-kafka"], build_java_command("FollowLog")]
    for mode in MODES
]
CONSUMERS = [
    *EPOCH_CONSUMERS,
    *(([*PYTHON, "kafka-python"], mode) for mode in ["classic", "assign"]),
    *(([*PYTHON, "aiokafka"], mode) for mode in ["classic", "assign"]),
    (["node", "kafkajs/follow_log.mjs"], "classic"),
]


def list_values(prefix: str, partition: int, count: int) -> list[str]:
    return [f"{prefix} {partition} {offset}" for offset in range(count)]


class ReusedName:
    def __init__(self, cluster: Cluster, is_fork: bool) -> None:
        self.cluster = cluster
        self.is_fork = is_fork
        self.admin = ConfluentClient(cluster.bootstrap_servers)
        self.name = f"reused-{uuid.uuid4().hex[:12]}"
        self.lines: list[str] = []

    def create_log(self, prefix: str, record_count: int) -> None:
        """Each fork has `name.reuse`, and another parent, so that its leaders can differ too."""
        topic = f"{self.name}-{prefix}" if self.is_fork else self.name
        self.admin.create_topic(f"{topic}-{prefix}-shifts-the-leaders")
        self.admin.create_topic(topic, len(PARTITIONS))
        if record_count:
            self.append_values(topic, prefix, record_count)
        if self.is_fork:
            self.admin.create_fork(self.name, topic, reuse_name=True)

    def append_values(self, topic: str, prefix: str, record_count: int) -> None:
        with contextlib.closing(RawClient(self.cluster)) as raw:
            for index in PARTITIONS:
                values = [value.encode() for value in list_values(prefix, index, record_count)]
                raw.append_values(topic, values, partition=index)

    @contextlib.contextmanager
    def run_consumer(
        self, command: list[str], mode: str, reset_policy: str = "earliest"
    ) -> Iterator[subprocess.Popen[str]]:
        with subprocess.Popen(
            [*command, self.cluster.bootstrap_servers, self.name, mode, reset_policy],
            cwd=Path(__file__).parents[1] / "clients",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as process:

            def read_lines() -> None:
                for line in process.stdout:
                    self.lines.append(line.strip())

            reader = threading.Thread(target=read_lines)
            reader.start()
            try:
                yield process
                process.stdin.close()
                process.wait(TIMEOUT_S)
            except TimeoutError as error:
                raise AssertionError(f"{command} {mode} printed {self.lines}") from error
            finally:
                process.kill()
                reader.join()

    def wait_for_values(self, prefix: str, count: int) -> None:
        expected = {value for index in PARTITIONS for value in list_values(prefix, index, count)}
        wait_until(lambda: expected <= set(self.lines), f"all {prefix} records")

    def check_committed_offsets(self) -> None:
        config = {"bootstrap.servers": self.cluster.bootstrap_servers, "group.id": self.name}
        partitions = [confluent_kafka.TopicPartition(self.name, index) for index in PARTITIONS]
        with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
            for entry in consumer.committed(partitions, TIMEOUT_S):
                count = entry.offset - (0 if self.is_fork else OLD_RECORD_COUNT + 1)
                assert count != OLD_RECORD_COUNT
                assert set(list_values("new", entry.partition, count)) <= set(self.lines)

    def check_consumer(self, command: list[str], mode: str, timing: str) -> None:
        self.create_log("old", OLD_RECORD_COUNT)
        # The positions in the other partitions are then below a recreated topic's first offset.
        self.admin.produce_values(self.name, {0: [b"old last"]})
        with self.run_consumer(command, mode) as process:
            self.wait_for_values("old", OLD_RECORD_COUNT)
            if timing != "sees the drop":
                process.send_signal(signal.SIGSTOP)
            self.admin.delete_topic(self.name)
            if timing == "sees the drop":
                time.sleep(GAP_S)
                # The new log must pass the consumer's position before the next fetch.
                process.send_signal(signal.SIGSTOP)
            self.create_log("new", 0 if timing == "is idle" else NEW_RECORD_COUNT)
            if timing == "closes":
                process.stdin.close()
            process.send_signal(signal.SIGCONT)
            if timing == "is idle":
                time.sleep(IDLE_S)
                self.append_values(self.name, "new", NEW_RECORD_COUNT)
            if timing != "closes":
                self.wait_for_values("new", NEW_RECORD_COUNT)
        self.check_committed_offsets()
        if not self.is_fork:
            values = [line for line in self.lines if line.startswith("new")]
            assert len(values) == len(set(values)), (command, mode, self.lines)
            assert not any("range" in line.lower() for line in self.lines), (
                command,
                mode,
                self.lines,
            )


def check_consumers(
    cluster: Cluster, consumers: list[tuple[list[str], str]], is_fork: bool, timing: str
) -> None:
    with ThreadPoolExecutor(len(consumers)) as executor:
        checks = [
            executor.submit(ReusedName(cluster, is_fork).check_consumer, command, mode, timing)
            for command, mode in consumers
        ]
    errors = [repr(error) for check in checks if (error := check.exception())]
    assert not errors, "\n".join(errors)


@pytest.fixture(scope="module")
def sarama_driver(tmp_path_factory: pytest.TempPathFactory) -> str:
    return build_debian_sarama_driver(tmp_path_factory.mktemp("sarama"), "follow_log.go")


@pytest.mark.parametrize("timing", ["closes", "sees the drop", "misses the drop", "is idle"])
def test_consumer_reads_each_record_of_a_recreated_topic_once(
    cluster: Cluster, sarama_driver: str, timing: str
) -> None:
    check_consumers(cluster, [*CONSUMERS, ([sarama_driver], "classic")], False, timing)


@pytest.mark.parametrize("timing", ["closes", "sees the drop"])
def test_consumer_with_epochs_skips_no_record_under_name_reuse(
    cluster: Cluster, timing: str
) -> None:
    check_consumers(cluster, EPOCH_CONSUMERS, True, timing)


def recreate_fork(api: HttpClient, topic: str, fork: str) -> None:
    api.send_request("DELETE", f"/v1/forks/{fork}")
    api.append_values(topic, ["new"] * NEW_RECORD_COUNT)
    api.create_fork(fork, topic, reuse_name=True)


@pytest.fixture
def old_fork(api: HttpClient, topic: str, fork: str) -> str:
    api.create_fork(fork, topic)
    api.append_values(fork, ["old"])
    return fork


@pytest.mark.parametrize("suffix", ["", "/stream"])
def test_http_read_continues_only_in_its_log(
    api: HttpClient, topic: str, old_fork: str, suffix: str
) -> None:
    page = api.fetch_json("GET", get_records_path(old_fork))
    path = get_records_path(old_fork) + suffix
    query = {"offset": page["next_offset"], "topic_id": page["topic_id"]}
    assert api.send_request("GET", path, **query).status == 200
    recreate_fork(api, topic, old_fork)
    assert api.send_request("GET", path, **query).status == 404


@pytest.mark.parametrize("has_started", [False, True])
def test_python_replay_ends_with_its_log(
    cluster: Cluster, api: HttpClient, topic: str, old_fork: str, has_started: bool
) -> None:
    with forklog.Client(cluster.bootstrap_servers) as client:
        records = client.get_topic(old_fork).replay_records(follow=True)
        if has_started:
            assert next(records).value == b"old"
        recreate_fork(api, topic, old_fork)
        with pytest.raises(forklog.NotFoundError):
            next(records)


@pytest.mark.parametrize("is_in_group", [False, True])
def test_consume_command_skips_no_record(
    cluster: Cluster, api: HttpClient, topic: str, old_fork: str, is_in_group: bool
) -> None:
    command = [get_binary(), "consume", old_fork, "--bootstrap-server", cluster.bootstrap_servers]
    command += ["--json", "--count=2", *(["--group", topic] if is_in_group else [])]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen(command, text=True, **pipes) as process:
        assert json.loads(process.stdout.readline())["value"] == "old"
        process.send_signal(signal.SIGSTOP)
        recreate_fork(api, topic, old_fork)
        process.send_signal(signal.SIGCONT)
        output, errors = process.communicate(timeout=TIMEOUT_S)
    assert "dropped and created again" in errors
    assert [json.loads(line)["offset"] for line in output.splitlines()] == [0] * is_in_group


def wait_for_error_code(send_request: Callable[[], Any]) -> int:
    def attempt_request() -> list[int]:
        error_code = send_request().error_code
        return [] if is_retriable(error_code) else [error_code]

    return wait_until(attempt_request, "a response without a retriable error")[0]


def test_retired_names_and_end_offsets_outlive_a_crash_of_all_nodes(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster, contextlib.closing(RawClient(cluster)) as raw:
        admin = ConfluentClient(cluster.bootstrap_servers)
        admin.create_topic("orders")
        raw.append_values("orders", [b"old"] * OLD_RECORD_COUNT)
        admin.create_fork("what-if", "orders")
        for name in ["what-if", "orders"]:
            admin.delete_topic(name)
        cluster.kill_nodes(list(cluster.nodes))
        cluster.restart_nodes(list(cluster.nodes))
        cluster.run_command("topic", "create", "orders")
        expected = raw.append_values("orders", [b"new"] * NEW_RECORD_COUNT)
        assert expected[0].offset == OLD_RECORD_COUNT
        response = retry_request(lambda: raw.connect_leader("orders").fetch_partition("orders", 3))
        assert decode_records(response.records) == expected
        with pytest.raises(confluent_kafka.KafkaException, match="retired"):
            ConfluentClient(cluster.bootstrap_servers).create_fork("what-if", "orders")


@pytest.mark.parametrize("is_new_connection", [False, True])
def test_seek_is_served_under_name_reuse_wherever_the_last_read_ended(
    api: HttpClient, raw: RawClient, topic: str, old_fork: str, is_new_connection: bool
) -> None:
    connection = raw.connect_leader(old_fork)
    assert connection.fetch_partition(old_fork, 0).records
    recreate_fork(api, topic, old_fork)
    if is_new_connection:
        connection = raw.connect_leader(old_fork)
    assert wait_for_error_code(lambda: connection.fetch_partition(old_fork, 1)) == ErrorCode.NONE


@pytest.mark.parametrize(
    ("is_name_reused", "is_grandparent_dropped"), [(False, False), (False, True), (True, False)]
)
def test_position_with_an_earlier_epoch_is_refused_only_under_a_reused_name(
    api: HttpClient,
    raw: RawClient,
    topic: str,
    fork: str,
    is_name_reused: bool,
    is_grandparent_dropped: bool,
) -> None:
    api.append_values(topic, ["inherited"] * OLD_RECORD_COUNT)
    grandparent, parent, epochs = f"{fork}-grandparent", f"{fork}-parent", []
    for name, source in [(f"{fork}-Aa", topic), (grandparent, topic), (parent, grandparent)]:
        api.create_fork(name, source)
        records = raw.connect_leader(name).fetch_partition(name, 0).records
        epochs.append(split_batches(records)[0].leader_epoch)
    api.fetch_json("DELETE", f"/v1/forks/{fork}-Aa")
    # This name has the epoch bucket of the dropped one.
    fork = f"{fork}-Aa" if is_name_reused else f"{fork}-BB"
    api.create_fork(fork, parent, reuse_name=True)
    if is_grandparent_dropped:
        api.fetch_json("DELETE", f"/v1/forks/{grandparent}")
    leader, coordinator = raw.connect_leader(fork), raw.connect_coordinator(fork)

    def find_epoch_end(epoch: int) -> int:
        entry_type = OffsetForLeaderEpochRequest.OffsetForLeaderTopic
        partition = entry_type.OffsetForLeaderPartition(leader_epoch=epoch)
        entries = [entry_type(topic=fork, partitions=[partition])]
        request = OffsetForLeaderEpochRequest(version=3, replica_id=-1, topics=entries)
        return retry_request(lambda: leader.call(request).topics[0].partitions[0]).end_offset

    def commit_position(epoch: int) -> int:
        entry_type = OffsetCommitRequest.OffsetCommitRequestTopic
        partition = entry_type.OffsetCommitRequestPartition(
            committed_offset=3, committed_leader_epoch=epoch
        )
        entries = [entry_type(name=fork, partitions=[partition])]
        request = OffsetCommitRequest(version=7, group_id=fork, topics=entries)
        return wait_for_error_code(lambda: coordinator.call(request).topics[0].partitions[0])

    if is_name_reused:
        assert [find_epoch_end(epochs[0]), commit_position(epochs[0])] == [
            0,
            ErrorCode.OFFSET_OUT_OF_RANGE,
        ]
    for epoch in epochs[2:] if is_name_reused else epochs:
        assert [find_epoch_end(epoch), commit_position(epoch)] == [OLD_RECORD_COUNT, 0]


@pytest.mark.parametrize("is_fork", [False, True])
def test_member_commits_and_reads_a_position_of_a_dropped_log_with_another_name(
    cluster: Cluster, api: HttpClient, raw: RawClient, old_fork: str, is_fork: bool
) -> None:
    records = raw.connect_leader(old_fork).fetch_partition(old_fork, 0).records
    epoch = split_batches(records)[0].leader_epoch
    api.fetch_json("DELETE", f"/v1/forks/{old_fork}")
    log = ReusedName(cluster, is_fork)
    if not is_fork:
        log.create_log("old", OLD_RECORD_COUNT)
        log.admin.delete_topic(log.name)
    log.create_log("new", NEW_RECORD_COUNT)
    offset = 1 if is_fork else OLD_RECORD_COUNT + 1
    positions = [confluent_kafka.TopicPartition(log.name, 0, offset, leader_epoch=epoch)]
    config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": log.name}
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.subscribe([log.name], on_assign=lambda member, _: member.assign(positions))
        assert consumer.poll(TIMEOUT_S).offset() == offset
        assert consumer.commit(offsets=positions, asynchronous=False)[0].error is None


def join_group(raw: RawClient, name: str) -> Callable[..., Any]:
    """Subscribes to `name` in the group `name`. Returns a function that commits one partition."""
    coordinator = raw.connect_coordinator(name)
    # Version 0 of a subscription, without user data.
    subscription = struct.pack(">hi", 0, 1) + encode_string(name.encode()) + b"\xff" * 4
    join = JoinGroupRequest(
        version=3,
        group_id=name,
        session_timeout_ms=300_000,
        rebalance_timeout_ms=300_000,
        member_id="",
        protocol_type="consumer",
        protocols=[JoinGroupRequest.JoinGroupRequestProtocol(name="range", metadata=subscription)],
    )
    joined = retry_request(lambda: coordinator.call(join))
    member = {"group_id": name, "member_id": joined.member_id}
    sync = SyncGroupRequest(version=2, generation_id=joined.generation_id, assignments=[], **member)
    assert coordinator.call(sync).error_code == ErrorCode.NONE

    def commit_partition(**fields: Any) -> Any:
        entry_type = OffsetCommitRequest.OffsetCommitRequestTopic
        partition = entry_type.OffsetCommitRequestPartition(**fields)
        commit = OffsetCommitRequest(
            version=5,
            generation_id_or_member_epoch=joined.generation_id,
            topics=[entry_type(name=name, partitions=[partition])],
            **member,
        )
        return coordinator.call(commit).topics[0].partitions[0]

    return commit_partition


@pytest.mark.parametrize("is_fork", [False, True])
def test_first_commit_of_a_member_is_refused_only_if_the_new_log_repeats_offsets(
    cluster: Cluster, raw: RawClient, is_fork: bool
) -> None:
    log = ReusedName(cluster, is_fork)
    log.create_log("old", OLD_RECORD_COUNT)
    commit_partition = join_group(raw, log.name)
    log.admin.delete_topic(log.name)
    log.create_log("new", NEW_RECORD_COUNT)
    error_code = commit_partition(committed_offset=NEW_RECORD_COUNT).error_code
    assert is_retriable(error_code) if is_fork else error_code == ErrorCode.NONE


@pytest.mark.parametrize("record_count", [0, OLD_RECORD_COUNT])
def test_commit_in_a_partition_that_the_recreated_topic_lacks_succeeds_and_stores_nothing(
    cluster: Cluster, raw: RawClient, record_count: int
) -> None:
    log = ReusedName(cluster, is_fork=False)
    log.create_log("old", record_count)
    commit_partition = join_group(raw, log.name)
    result = commit_partition(partition_index=len(PARTITIONS), committed_offset=0)
    assert is_retriable(result.error_code)
    log.admin.delete_topic(log.name)
    log.admin.create_topic(log.name, 1)
    position = {"partition_index": 1, "committed_offset": record_count, "committed_metadata": "old"}
    retry_request(lambda: commit_partition(**position))
    cluster.run_command("topic", "add-partitions", log.name, "--total=2")
    topics = [OffsetFetchRequest.OffsetFetchRequestTopic(name=log.name, partition_indexes=[1])]
    fetch = OffsetFetchRequest(version=7, group_id=log.name, topics=topics)
    response = retry_request(lambda: raw.connect_coordinator(log.name).call(fetch))
    assert not response.topics[0].partitions[0].metadata
