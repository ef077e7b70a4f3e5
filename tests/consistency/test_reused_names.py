"""A stock consumer's position in a dropped topic or fork never reaches the next one of that name.

A program in clients/ takes BOOTSTRAP_SERVERS NAME MODE RESET_POLICY. It consumes the 3 partitions
of NAME in the group NAME, and prints each value. MODE is a group protocol, or `assign`.
"""

import contextlib
import functools
import json
import signal
import socket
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
    OffsetCommitRequest,
    OffsetFetchRequest,
    OffsetForLeaderEpochRequest,
)
from kafka.protocol.metadata import ApiVersionsRequest

from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary, run_cluster
from support.http import HttpClient, get_records_path
from support.raw import (
    ErrorCode,
    RawClient,
    build_fetch,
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
KAFKAJS_RETRY_DELAY_S = 0.3
MAX_REFUSAL_COUNT = 8
PYTHON = [sys.executable, "python/follow_log.py"]
CONSUMERS = [
    *(([*PYTHON, "confluent-kafka"], mode) for mode in ["classic", "consumer", "assign"]),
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
        """Each fork has another parent, so that its leaders can differ too."""
        topic = f"{self.name}-{prefix}" if self.is_fork else self.name
        self.admin.create_topic(f"{topic}-{prefix}-shifts-the-leaders")
        self.admin.create_topic(topic, len(PARTITIONS))
        with contextlib.closing(RawClient(self.cluster)) as raw:
            for index in PARTITIONS:
                values = [value.encode() for value in list_values(prefix, index, record_count)]
                raw.append_values(topic, values, partition=index)
        if self.is_fork:
            self.admin.create_fork(self.name, topic)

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
                assert entry.offset != OLD_RECORD_COUNT
                assert set(list_values("new", entry.partition, entry.offset)) <= set(self.lines)

    def check_consumer(self, command: list[str], mode: str, timing: str) -> None:
        self.create_log("old", OLD_RECORD_COUNT)
        with self.run_consumer(command, mode) as process:
            self.wait_for_values("old", OLD_RECORD_COUNT)
            if timing != "sees the drop":
                process.send_signal(signal.SIGSTOP)
            self.admin.delete_topic(self.name)
            if timing == "sees the drop":
                time.sleep(GAP_S)
                # The new log must pass the consumer's position before the next fetch.
                process.send_signal(signal.SIGSTOP)
            self.create_log("new", NEW_RECORD_COUNT)
            if timing == "closes":
                process.stdin.close()
            process.send_signal(signal.SIGCONT)
            if timing != "closes":
                self.wait_for_values("new", NEW_RECORD_COUNT)
        self.check_committed_offsets()


@pytest.mark.parametrize(
    ("is_fork", "timing"),
    [(True, "closes"), (True, "sees the drop"), (False, "misses the drop")],
)
def test_consumer_skips_no_record_of_the_next_log(
    cluster: Cluster, is_fork: bool, timing: str
) -> None:
    with ThreadPoolExecutor(len(CONSUMERS)) as executor:
        checks = [
            executor.submit(ReusedName(cluster, is_fork).check_consumer, command, mode, timing)
            for command, mode in CONSUMERS
        ]
    for check in checks:
        check.result()


def test_kafkajs_is_refused_until_it_has_reset_its_position(
    cluster: Cluster, api: HttpClient, name: str
) -> None:
    """The leaders stay. The first commit that resets a position gets a retriable error."""
    log = ReusedName(cluster, is_fork=True)
    log.admin.create_topic(name, len(PARTITIONS))

    def create_fork(prefix: str, record_count: int) -> None:
        api.create_fork(log.name, name)
        for index in PARTITIONS:
            api.append_values(log.name, list_values(prefix, index, record_count), index)

    create_fork("old", OLD_RECORD_COUNT)
    with log.run_consumer(["node", "kafkajs/follow_log.mjs"], "classic") as process:
        log.wait_for_values("old", OLD_RECORD_COUNT)
        time.sleep(GAP_S)
        process.send_signal(signal.SIGSTOP)
        api.fetch_json("DELETE", f"/v1/forks/{log.name}")
        create_fork("new", NEW_RECORD_COUNT)
        process.send_signal(signal.SIGCONT)
        log.wait_for_values("new", NEW_RECORD_COUNT)
    for index in PARTITIONS:
        expected = list_values("new", index, NEW_RECORD_COUNT)
        assert [line for line in dict.fromkeys(log.lines) if line in expected] == expected


def recreate_fork(api: HttpClient, topic: str, fork: str) -> None:
    api.send_request("DELETE", f"/v1/forks/{fork}")
    api.append_values(topic, ["new"] * NEW_RECORD_COUNT)
    api.create_fork(fork, topic)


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


def test_position_outlives_its_connection_and_a_restart_of_each_node(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster, contextlib.closing(RawClient(cluster)) as raw:
        admin, topics = ConfluentClient(cluster.bootstrap_servers), ["interrupted", "closed"]
        for topic in topics:
            admin.create_topic(topic)
            raw.append_values(topic, [b"old"] * OLD_RECORD_COUNT)
            connection = raw.connect_leader(topic)
            assert connection.fetch_partition(topic, 0).records
        time.sleep(1.5)
        connection.close()
        for node_id in cluster.nodes:
            time.sleep(1)
            cluster.kill_nodes([node_id])
            cluster.restart_nodes([node_id])
        admin = ConfluentClient(cluster.bootstrap_servers)
        for topic in topics:
            admin.delete_topic(topic)
            admin.create_topic(topic)
            raw.append_values(topic, [b"new"] * NEW_RECORD_COUNT)

        def commit_position(topic: str) -> int:
            entry_type = OffsetCommitRequest.OffsetCommitRequestTopic
            partition = entry_type.OffsetCommitRequestPartition(committed_offset=OLD_RECORD_COUNT)
            entries = [entry_type(name=topic, partitions=[partition])]
            request = OffsetCommitRequest(version=3, group_id="billing", topics=entries)
            return wait_for_error_code(
                lambda: raw.connect_coordinator("billing").call(request).topics[0].partitions[0]
            )

        def fetch_position(topic: str) -> int:
            return wait_for_error_code(
                lambda: raw.connect_leader(topic).fetch_partition(topic, OLD_RECORD_COUNT)
            )

        for use_position in (commit_position, fetch_position):
            assert list(map(use_position, topics)) == [ErrorCode.OFFSET_OUT_OF_RANGE, 0]
        assert fetch_position(topics[0]) == ErrorCode.NONE


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_position_outlives_an_immediate_stop_of_all_nodes(
    tmp_path: Path, signal_number: int
) -> None:
    with run_cluster(tmp_path) as cluster, contextlib.closing(RawClient(cluster)) as raw:
        ConfluentClient(cluster.bootstrap_servers).create_topic("orders")
        # A node that stops cleanly also stores the position after a later response.
        first_count = 1 if signal_number == signal.SIGTERM else OLD_RECORD_COUNT
        raw.append_values("orders", [b"old"] * first_count)
        connection = raw.connect_leader("orders")
        assert connection.fetch_partition("orders", 0).records
        if first_count < OLD_RECORD_COUNT:
            raw.append_values("orders", [b"old"] * (OLD_RECORD_COUNT - first_count))
            assert connection.fetch_partition("orders", first_count).records
        # A response waits for a slow disk only up to a timeout.
        wait_until(lambda: list(tmp_path.glob("**/reader-positions")), "a stored position")
        cluster.kill_nodes(list(cluster.nodes), signal_number)
        cluster.restart_nodes(list(cluster.nodes))
        admin = ConfluentClient(cluster.bootstrap_servers)
        admin.delete_topic("orders")
        admin.create_topic("orders")
        raw.append_values("orders", [b"new"] * NEW_RECORD_COUNT)
        for expected_code in (ErrorCode.OFFSET_OUT_OF_RANGE, ErrorCode.NONE):
            assert expected_code == wait_for_error_code(
                lambda: raw.connect_leader("orders").fetch_partition("orders", 3)
            )


def recreate_fork_under_idle_reader(api: HttpClient, raw: RawClient, topic: str, fork: str) -> None:
    api.create_fork(fork, topic)
    api.append_values(fork, ["old"] * OLD_RECORD_COUNT)
    assert raw.connect_leader(fork).fetch_partition(fork, 0).records
    time.sleep(1.5)
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic)
    api.append_values(fork, ["new"] * NEW_RECORD_COUNT)


def test_reader_of_the_next_log_continues_on_a_new_connection(
    api: HttpClient, raw: RawClient, topic: str, fork: str
) -> None:
    recreate_fork_under_idle_reader(api, raw, topic, fork)
    connections = [raw.connect_leader(fork) for _ in range(2)]
    for offset, connection in enumerate(connections):
        fetch_offset = functools.partial(connection.fetch_partition, fork, offset)
        assert wait_for_error_code(fetch_offset) == ErrorCode.NONE
        time.sleep(0.5)
    # The idle reader reconnects.
    fetch_offset = functools.partial(
        raw.connect_leader(fork).fetch_partition, fork, OLD_RECORD_COUNT
    )
    for connection in connections:
        fetch_end = functools.partial(connection.fetch_partition, fork, NEW_RECORD_COUNT)
        assert wait_for_error_code(fetch_end) == ErrorCode.NONE
    # A loaded node can miss the query for these positions, so their copies must be current.
    time.sleep(1.5)
    assert wait_for_error_code(fetch_offset) == ErrorCode.OFFSET_OUT_OF_RANGE


def test_commit_in_the_next_log_is_not_taken_for_another_readers_position(
    api: HttpClient, raw: RawClient, topic: str, fork: str
) -> None:
    recreate_fork_under_idle_reader(api, raw, topic, fork)
    coordinator = raw.connect_coordinator(fork)

    def fetch_commit() -> Any:
        entry = OffsetFetchRequest.OffsetFetchRequestTopic(name=fork, partition_indexes=[0])
        response = coordinator.call(OffsetFetchRequest(version=3, group_id=fork, topics=[entry]))
        return response if response.error_code else response.topics[0].partitions[0]

    assert wait_for_error_code(fetch_commit) == ErrorCode.NONE
    entry_type = OffsetCommitRequest.OffsetCommitRequestTopic
    partitions = [entry_type.OffsetCommitRequestPartition(committed_offset=1)]
    entries = [entry_type(name=fork, partitions=partitions)]
    commit = OffsetCommitRequest(version=3, group_id=fork, topics=entries)
    assert wait_for_error_code(lambda: coordinator.call(commit).topics[0].partitions[0]) == 0
    assert fetch_commit().committed_offset == 1
    fetch_offset = functools.partial(raw.connect_leader(fork).fetch_partition, fork, 1)
    assert wait_for_error_code(fetch_offset) == ErrorCode.NONE


@pytest.mark.parametrize("fetches_commit", [False, True])
def test_repeated_refusal_ends_with_an_offset_fetch_or_at_its_maximum_count(
    api: HttpClient, raw: RawClient, topic: str, fork: str, fetches_commit: bool
) -> None:
    """The connection sends only Fetch 11, like that of kafkajs."""
    recreate_fork_under_idle_reader(api, raw, topic, fork)
    leader, coordinator = raw.connect_leader(fork), raw.connect_coordinator(fork)
    fetch_offset = functools.partial(leader.fetch_partition, fork, OLD_RECORD_COUNT, version=11)
    for _ in range(2 if fetches_commit else MAX_REFUSAL_COUNT):
        assert wait_for_error_code(fetch_offset) == ErrorCode.OFFSET_OUT_OF_RANGE
        time.sleep(KAFKAJS_RETRY_DELAY_S)
    if fetches_commit:
        # A response waits for a loaded peer only up to a timeout.
        time.sleep(1.5)
        entry = OffsetFetchRequest.OffsetFetchRequestTopic(name=fork, partition_indexes=[0])
        request = OffsetFetchRequest(version=3, group_id=fork, topics=[entry])
        assert wait_for_error_code(lambda: coordinator.call(request)) == ErrorCode.NONE
        time.sleep(1.5)
    assert wait_for_error_code(fetch_offset) == ErrorCode.NONE


def test_refusal_does_not_repeat_after_api_versions_0(
    api: HttpClient, raw: RawClient, topic: str, fork: str
) -> None:
    """The connection sends the same requests as one of aiokafka."""
    recreate_fork_under_idle_reader(api, raw, topic, fork)
    leader = raw.connect_leader(fork)
    leader.call(ApiVersionsRequest(version=0))
    fetch_offset = functools.partial(leader.fetch_partition, fork, OLD_RECORD_COUNT, version=11)
    assert wait_for_error_code(fetch_offset) == ErrorCode.OFFSET_OUT_OF_RANGE
    time.sleep(KAFKAJS_RETRY_DELAY_S)
    assert wait_for_error_code(fetch_offset) == ErrorCode.NONE


@pytest.mark.parametrize("is_new_connection", [False, True])
def test_offset_inside_the_last_response_continues_only_in_inherited_records(
    api: HttpClient, raw: RawClient, topic: str, fork: str, is_new_connection: bool
) -> None:
    """A paused aiokafka consumer discards the rest of a response, and keeps its connection."""
    api.append_values(topic, ["inherited"] * 2)
    for offset, expected_code in [
        (2, ErrorCode.NONE),
        (3, ErrorCode.NONE if is_new_connection else ErrorCode.OFFSET_OUT_OF_RANGE),
        (2 + OLD_RECORD_COUNT, ErrorCode.OFFSET_OUT_OF_RANGE),
    ]:
        name = f"{fork}-{offset}"
        api.create_fork(name, topic)
        api.append_values(name, ["old"] * OLD_RECORD_COUNT)
        connection = raw.connect_leader(name)
        assert connection.fetch_partition(name, 2).records
        api.fetch_json("DELETE", f"/v1/forks/{name}")
        api.create_fork(name, topic)
        api.append_values(name, ["new"] * NEW_RECORD_COUNT)
        if is_new_connection:
            time.sleep(1.5)
            connection = raw.connect_leader(name)
        fetch_offset = functools.partial(connection.fetch_partition, name, offset)
        assert wait_for_error_code(fetch_offset) == expected_code


def test_reader_that_closes_during_a_long_poll_leaves_no_position(
    api: HttpClient, raw: RawClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic)
    api.append_values(fork, ["old"] * OLD_RECORD_COUNT)
    connection = raw.connect_leader(fork)
    assert connection.fetch_partition(fork, 0).records
    connection.send_requests(build_fetch(fork, OLD_RECORD_COUNT, max_wait_ms=20_000))
    connection.socket.shutdown(socket.SHUT_WR)
    assert connection.receive_frame() is None
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic)
    api.append_values(fork, ["new"] * NEW_RECORD_COUNT)
    connection = raw.connect_leader(fork)
    fetch_offset = functools.partial(connection.fetch_partition, fork, OLD_RECORD_COUNT)
    assert wait_for_error_code(fetch_offset) == ErrorCode.NONE


@pytest.mark.parametrize("is_grandparent_dropped", [False, True])
def test_position_of_a_grandparent_is_not_taken_for_that_of_a_dropped_fork(
    api: HttpClient, raw: RawClient, topic: str, fork: str, is_grandparent_dropped: bool
) -> None:
    api.append_values(topic, ["inherited"] * OLD_RECORD_COUNT)
    grandparent, parent, epochs = f"{fork}-grandparent", f"{fork}-parent", []
    for name, source in [(fork, topic), (grandparent, topic), (parent, grandparent)]:
        api.create_fork(name, source)
        records = raw.connect_leader(name).fetch_partition(name, 0).records
        epochs.append(split_batches(records)[0].leader_epoch)
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, parent)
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

    assert list(map(find_epoch_end, epochs[:2])) == [0, OLD_RECORD_COUNT]
    assert list(map(commit_position, epochs[:2])) == [ErrorCode.OFFSET_OUT_OF_RANGE, 0]


@pytest.mark.parametrize("is_fork", [False, True])
def test_member_commits_and_reads_a_position_of_a_dropped_log_with_another_name(
    cluster: Cluster, api: HttpClient, raw: RawClient, old_fork: str, is_fork: bool
) -> None:
    records = raw.connect_leader(old_fork).fetch_partition(old_fork, 0).records
    epoch = split_batches(records)[0].leader_epoch
    api.fetch_json("DELETE", f"/v1/forks/{old_fork}")
    log = ReusedName(cluster, is_fork)
    log.create_log("old", OLD_RECORD_COUNT)
    log.admin.delete_topic(log.name)
    log.create_log("new", NEW_RECORD_COUNT)
    positions = [confluent_kafka.TopicPartition(log.name, 0, 1, leader_epoch=epoch)]
    config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": log.name}
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.subscribe([log.name], on_assign=lambda member, _: member.assign(positions))
        assert consumer.poll(TIMEOUT_S).offset() == 1
        assert consumer.commit(offsets=positions, asynchronous=False)[0].error is None


@pytest.mark.parametrize("reader_offset", [OLD_RECORD_COUNT - 1, NEW_RECORD_COUNT])
def test_other_readers_position_does_not_decide_a_members_commit(
    cluster: Cluster, raw: RawClient, reader_offset: int
) -> None:
    """The reader has the member's client ID, and is below or above the member's old position."""
    log = ReusedName(cluster, is_fork=False)
    log.create_log("old", OLD_RECORD_COUNT)
    config = {
        "bootstrap.servers": cluster.bootstrap_servers,
        "client.id": raw.connect_node().client_id,
        "group.id": log.name,
        "auto.offset.reset": "earliest",
        "enable.auto.commit": False,
    }
    with contextlib.closing(confluent_kafka.Consumer(config)) as member:
        member.subscribe([log.name])
        old_count = OLD_RECORD_COUNT * len(PARTITIONS)
        assert len(member.consume(old_count, TIMEOUT_S)) == old_count
        log.admin.delete_topic(log.name)
        log.create_log("new", NEW_RECORD_COUNT)
        reader = raw.connect_leader(log.name)
        wait_until(
            lambda: reader.fetch_partition(log.name, reader_offset).error_code == ErrorCode.NONE,
            "a position in the new log",
        )
        old_position = confluent_kafka.TopicPartition(log.name, 0, OLD_RECORD_COUNT)
        with pytest.raises(confluent_kafka.KafkaException):
            member.commit(offsets=[old_position], asynchronous=False)
        committed = member.committed([confluent_kafka.TopicPartition(log.name, 0)], TIMEOUT_S)
        assert committed[0].offset == confluent_kafka.OFFSET_INVALID
