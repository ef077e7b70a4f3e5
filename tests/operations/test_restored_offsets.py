"""After a restore or a forced recovery, new records take offsets that consumers have passed."""

import contextlib
import itertools
import json
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from confluent_kafka import (
    Consumer,
    ConsumerGroupTopicPartitions,
    KafkaException,
    Message,
    TopicPartition,
)
from confluent_kafka.admin import AdminClient

from support.backups import back_up_cluster, restore_cluster, run_checked_tool
from support.cluster import Cluster, get_binary
from support.java import build_java_command
from support.raw import RawClient
from support.recovery import recover_shards
from support.waiting import wait_until

PARTITIONS = range(3)
PYTHON = [sys.executable, "python/follow_log.py"]
COMMANDS = {
    "librdkafka": [*PYTHON, "confluent-kafka"],
    "java": build_java_command("FollowLog"),
    "kafka-python": [*PYTHON, "kafka-python"],
    "aiokafka": [*PYTHON, "aiokafka"],
}
KNOWN_ISSUE = pytest.mark.xfail(raises=AssertionError, strict=True, reason="docs/known-issues.md")
KNOWN_STALL = pytest.mark.xfail(raises=TimeoutError, strict=True, reason="docs/known-issues.md")
LIMIT = pytest.mark.xfail(raises=AssertionError, strict=True, reason="docs/reference/limits.md")


def list_values(prefix: str, count: int) -> list[str]:
    return [f"{prefix} {partition} {index}" for partition in PARTITIONS for index in range(count)]


def append_values(cluster: Cluster, name: str, prefix: str, count: int) -> None:
    with contextlib.closing(RawClient(cluster)) as raw:
        for partition in PARTITIONS:
            values = [f"{prefix} {partition} {index}".encode() for index in range(count)]
            raw.append_values(name, values, partition=partition)


@contextlib.contextmanager
def run_consumer(command: list[str]) -> Iterator[tuple[subprocess.Popen[str], list[str]]]:
    """Also yields the lines that the process has printed so far."""
    lines: list[str] = []
    with subprocess.Popen(
        command,
        cwd=Path(__file__).parents[1] / "clients",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        reader = threading.Thread(target=lambda: lines.extend(map(str.strip, process.stdout)))
        reader.start()
        try:
            yield process, lines
        finally:
            process.kill()
            reader.join()


def wait_for_values(lines: list[str], values: list[str]) -> None:
    wait_until(lambda: set(values) <= set(lines), f"the values {values}")


@contextlib.contextmanager
def run_backed_up_cluster(
    tmp_path: Path, name: str = "orders", record_count: int = 2, group_offset: int | None = None
) -> Iterator[Cluster]:
    """Backs up `record_count` records in each partition of `name`, a topic or the fork `trial`."""
    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.create_nodes(1)
        cluster.initialize()
        cluster.create_topic("orders", len(PARTITIONS))
        cluster.run_command("fork", "create", "trial", "--parent=orders")
        if record_count > 0:
            append_values(cluster, name, "kept", record_count)
        if group_offset is not None:
            commit_group_offset(cluster, group_offset)
        create_backup(cluster, tmp_path)
        yield cluster


def create_backup(cluster: Cluster, tmp_path: Path) -> None:
    shutil.rmtree(tmp_path / "backup", ignore_errors=True)
    cluster.stop_nodes([1])
    directory = cluster.nodes[1].data_dir
    run_checked_tool("backup", "create", "--data-dir", directory, "--to", tmp_path / "backup")
    cluster.restart_nodes([1])


def restore_backup(cluster: Cluster, tmp_path: Path, plan_name: str = "restore.plan") -> None:
    cluster.stop_nodes([1])
    directory = cluster.nodes[1].data_dir
    arguments = ["--from", tmp_path / "backup", "--plan", tmp_path / plan_name]
    run_checked_tool("restore", "plan", *arguments)
    shutil.rmtree(directory)
    run_checked_tool("restore", "node", *arguments, "--node-id=1", "--data-dir", directory)
    cluster.restart_nodes([1])


@pytest.mark.parametrize(
    ("client", "name", "is_repeated"),
    [
        ("librdkafka", "orders", False),
        ("java", "orders", False),
        ("kafka-python", "orders", False),
        pytest.param("aiokafka", "orders", False, marks=LIMIT),
        ("librdkafka", "trial", False),
        ("java", "trial", False),
        ("kafka-python", "trial", False),
        pytest.param("librdkafka", "orders", True, marks=KNOWN_ISSUE),
    ],
)
def test_assigned_consumer_skips_no_record_after_a_restore(
    tmp_path: Path, client: str, name: str, is_repeated: bool
) -> None:
    with run_backed_up_cluster(tmp_path, name) as cluster:
        if is_repeated:
            restore_backup(cluster, tmp_path, "first.plan")
        append_values(cluster, name, "lost", 2)
        command = [*COMMANDS[client], cluster.bootstrap_servers, name, "assign", "earliest"]
        with run_consumer(command) as (process, lines):
            wait_for_values(lines, list_values("lost", 2))
            process.send_signal(signal.SIGSTOP)
            restore_backup(cluster, tmp_path)
            append_values(cluster, name, "new", 3)
            # The ends of the restore must outlast a checkpoint and a new leader.
            cluster.stop_nodes([1])
            cluster.restart_nodes([1])
            process.send_signal(signal.SIGCONT)
            wait_for_values(lines, [f"new {partition} 2" for partition in PARTITIONS])
            expected = list_values("kept", 2) + list_values("lost", 2) + list_values("new", 3)
            assert sorted(line for line in lines if not line.startswith("error")) == expected


@contextlib.contextmanager
def open_consumer(cluster: Cluster, name: str = "orders") -> Iterator[Consumer]:
    """Reads partition 0 of `name` from its group's offset, and commits nothing by itself."""
    config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": "orders"}
    config |= {"enable.auto.commit": False, "auto.offset.reset": "earliest", "log_level": 0}
    with contextlib.closing(Consumer(config)) as consumer:
        consumer.assign([TopicPartition(name, 0)])
        yield consumer


def poll_message(consumer: Consumer) -> Message:
    return wait_until(lambda: consumer.consume(1, 0.1), "a message")[0]


def test_paused_consumer_skips_no_record_of_a_partition_that_is_empty_in_the_backup(
    tmp_path: Path,
) -> None:
    with run_backed_up_cluster(tmp_path, record_count=0) as cluster:
        append_values(cluster, "orders", "lost", 1)
        with open_consumer(cluster) as consumer:
            assert poll_message(consumer).value() == b"lost 0 0"
            consumer.pause(consumer.assignment())
            restore_backup(cluster, tmp_path)
            append_values(cluster, "orders", "new", 2)
            consumer.resume(consumer.assignment())
            assert poll_message(consumer).value() == b"new 0 0"


def read_first_value(cluster: Cluster, client: str) -> str:
    """Returns the first value of partition 0 that a new consumer of the group `orders` receives."""
    command = [*COMMANDS[client], cluster.bootstrap_servers, "orders", "assign", "earliest"]
    with run_consumer(command) as (_, lines):
        wait_for_values(lines, ["new 0 2"])
        return next(line for line in lines if line.startswith(("kept 0", "new 0")))


@pytest.mark.parametrize("client", COMMANDS)
def test_commit_of_a_lost_record_makes_the_next_consumer_skip_nothing(
    tmp_path: Path, client: str
) -> None:
    with run_backed_up_cluster(tmp_path) as cluster:
        append_values(cluster, "orders", "lost", 2)
        with open_consumer(cluster) as consumer:
            messages = [poll_message(consumer) for _ in range(4)]
            restore_backup(cluster, tmp_path)
            append_values(cluster, "orders", "new", 3)
            consumer.commit(messages[-1], asynchronous=False)
        assert read_first_value(cluster, client) == "new 0 0"


@pytest.mark.parametrize("name", ["orders", "trial"])
def test_group_advances_from_the_end_of_a_restore(tmp_path: Path, name: str) -> None:
    with run_backed_up_cluster(tmp_path, name) as cluster:
        append_values(cluster, name, "lost", 2)
        with open_consumer(cluster, name) as consumer:
            messages = [poll_message(consumer) for _ in range(4)]
        restore_backup(cluster, tmp_path)
        append_values(cluster, name, "new", 3)
        with open_consumer(cluster, name) as consumer:
            consumer.commit(messages[-1], asynchronous=False)
        for index in range(3):
            with open_consumer(cluster, name) as consumer:
                message = poll_message(consumer)
                assert message.value() == f"new 0 {index}".encode()
                consumer.commit(message, asynchronous=False)


def fetch_group_offset(cluster: Cluster, name: str = "orders") -> TopicPartition:
    with open_consumer(cluster, name) as consumer:
        return consumer.committed([TopicPartition(name, 0)], timeout=60)[0]


def commit_group_offset(
    cluster: Cluster, offset: int, leader_epoch: int | None = None, name: str = "orders"
) -> None:
    position = TopicPartition(name, 0, offset, leader_epoch=leader_epoch or -1)
    with open_consumer(cluster, name) as consumer:
        consumer.commit(offsets=[position], asynchronous=False)


@pytest.mark.parametrize("first_written_name", ["orders", "continuous", "nested"])
def test_group_offset_of_each_kind_of_fork_is_lowered_to_its_restored_end(
    tmp_path: Path, first_written_name: str
) -> None:
    arguments = {
        "continuous": ["--parent=orders", "--mode=continuous"],
        "nested": ["--parent=continuous", "--mode=continuous"],
        "unwritten": ["--parent=nested", "--mode=continuous"],
        "timed": ["--parent=orders", "--at=1"],
        "severed": ["--parent=orders"],
        "follower": ["--parent=severed", "--mode=continuous"],
    }
    with run_backed_up_cluster(tmp_path) as cluster:
        for name, options in arguments.items():
            cluster.run_command("fork", "create", name, *options)
            commit_group_offset(cluster, 100, name=name)
        for name in ["continuous", "orders", "nested", "continuous", "follower"]:
            append_values(cluster, name, "kept", 1)
        create_backup(cluster, tmp_path)
        restore_backup(cluster, tmp_path)
        expected = dict(zip(arguments, [5, 6, 6, 0, 2, 3], strict=True))
        assert fetch_group_offset(cluster, "timed").offset == expected["timed"]
        for name in [first_written_name, "orders", *arguments]:
            if name != "unwritten":
                append_values(cluster, name, "new", 2)
        assert {name: fetch_group_offset(cluster, name).offset for name in arguments} == expected


def test_fork_offset_is_lowered_only_by_the_restores_after_its_commit(tmp_path: Path) -> None:
    with run_backed_up_cluster(tmp_path, "trial") as cluster:
        restore_backup(cluster, tmp_path, "first.plan")
        cluster.run_command("fork", "create", "later", "--parent=trial")
        for name in ["trial", "later"]:
            append_values(cluster, name, "new", 3)
            commit_group_offset(cluster, 100, name=name)
            assert fetch_group_offset(cluster, name).offset == 100
        create_backup(cluster, tmp_path)
        restore_backup(cluster, tmp_path)
        for name in ["trial", "later"]:
            append_values(cluster, name, "newer", 3)
            assert fetch_group_offset(cluster, name).offset == 5


@KNOWN_ISSUE
def test_commit_of_a_lost_record_is_lowered_in_a_recreated_topic(tmp_path: Path) -> None:
    with run_backed_up_cluster(tmp_path) as cluster:
        append_values(cluster, "orders", "lost", 2)
        with open_consumer(cluster) as consumer:
            epoch = poll_message(consumer).leader_epoch()
        restore_backup(cluster, tmp_path)
        cluster.run_text_command("topic", "drop", "orders")
        cluster.create_topic("orders", len(PARTITIONS))
        append_values(cluster, "orders", "new", 3)
        commit_group_offset(cluster, 4, epoch)
        assert fetch_group_offset(cluster).offset == 2


def test_commit_with_the_epoch_of_a_topic_dropped_after_the_restore_is_kept(tmp_path: Path) -> None:
    """sarama commits each position with the epoch that OffsetFetch has returned."""
    with run_backed_up_cluster(tmp_path, group_offset=1) as cluster:
        restore_backup(cluster, tmp_path)
        epoch = fetch_group_offset(cluster).leader_epoch
        cluster.run_text_command("topic", "drop", "orders")
        cluster.create_topic("orders", len(PARTITIONS))
        append_values(cluster, "orders", "new", 3)
        commit_group_offset(cluster, 5, epoch)
        assert fetch_group_offset(cluster).offset == 5


@KNOWN_ISSUE
def test_commit_to_a_fork_with_the_epoch_of_its_restored_parent_is_kept(tmp_path: Path) -> None:
    """The fork's ID follows its parent's, so its earlier epoch equals the parent's raised one."""
    with run_backed_up_cluster(tmp_path, group_offset=1) as cluster:
        restore_backup(cluster, tmp_path)
        epoch = fetch_group_offset(cluster).leader_epoch
        append_values(cluster, "trial", "new", 3)
        commit_group_offset(cluster, 3, epoch, "trial")
        assert fetch_group_offset(cluster, "trial").offset == 3


@pytest.mark.parametrize("fetches_offset_again", [True, pytest.param(False, marks=KNOWN_ISSUE)])
def test_new_position_with_the_epoch_of_a_restored_offset_repeats_no_record(
    tmp_path: Path, fetches_offset_again: bool
) -> None:
    """sarama commits each position with the epoch that OffsetFetch has returned."""
    with run_backed_up_cluster(tmp_path) as cluster:
        with open_consumer(cluster) as consumer:
            epoch = poll_message(consumer).leader_epoch()
        restore_backup(cluster, tmp_path)
        append_values(cluster, "orders", "new", 3)
        if fetches_offset_again:
            commit_group_offset(cluster, 1, epoch)
            restored = fetch_group_offset(cluster)
            assert restored.offset == 1
            epoch = restored.leader_epoch
        commit_group_offset(cluster, 4, epoch)
        assert read_first_value(cluster, "java") == "new 0 2"


def test_offset_without_an_epoch_is_lowered_only_if_it_precedes_the_restore(tmp_path: Path) -> None:
    """A rolling backup can have an offset that is later than its partition's end."""
    with run_backed_up_cluster(tmp_path, group_offset=4) as cluster:
        assert fetch_group_offset(cluster).offset == 4
        restore_backup(cluster, tmp_path)
        append_values(cluster, "orders", "new", 3)
        assert fetch_group_offset(cluster).offset == 2
        admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers})
        listing = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("orders")])
        assert [entry.offset for entry in listing["orders"].result().topic_partitions] == [2]
        commit_group_offset(cluster, 4)
        assert fetch_group_offset(cluster).offset == 4


def copy_group_offset(cluster: Cluster, branch_name: str, name: str) -> int:
    """Returns the offset of the group `orders` in partition 0 of `name` in a new branch."""
    arguments = [branch_name, f"--topics={name}", "--copy-groups=orders"]
    config = cluster.run_command("branch", "create", *arguments)["kafka_config"]
    with contextlib.closing(Consumer(config | {"group.id": "orders"})) as consumer:
        return consumer.committed([TopicPartition(name, 0)], timeout=60)[0].offset


@pytest.mark.parametrize("name", ["orders", "trial"])
def test_branch_copies_the_lowered_offset_after_a_restore(tmp_path: Path, name: str) -> None:
    with run_backed_up_cluster(tmp_path, name) as cluster:
        commit_group_offset(cluster, 4, name=name)
        create_backup(cluster, tmp_path)
        restore_backup(cluster, tmp_path)
        append_values(cluster, name, "new", 3)
        assert copy_group_offset(cluster, "earlier", name) == 2
        commit_group_offset(cluster, 4, name=name)
        assert copy_group_offset(cluster, "later", name) == 4


@KNOWN_ISSUE
def test_branch_point_has_the_lowered_offset_after_a_restore(tmp_path: Path) -> None:
    with run_backed_up_cluster(tmp_path, group_offset=4) as cluster:
        restore_backup(cluster, tmp_path)
        append_values(cluster, "orders", "new", 3)
        names = (f"copy-{index}" for index in itertools.count())

        def list_offsets() -> list[int]:
            """Returns none until a branch point has the new records."""
            options = ["--topics=orders", "--copy-groups=orders", "--at=-1ms"]
            result = cluster.attempt_command("branch", "create", next(names), *options, "--json")
            if result.returncode != 0:
                return []
            config = json.loads(result.stdout)["kafka_config"]
            with contextlib.closing(Consumer(config | {"group.id": "orders"})) as consumer:
                partition = TopicPartition("orders", 0)
                if consumer.get_watermark_offsets(partition, timeout=60)[1] < 5:
                    return []
                return [entry.offset for entry in consumer.committed([partition], timeout=60)]

        assert wait_until(list_offsets, "a branch point after the restore", interval_s=1) == [2]


def test_lowered_offset_is_not_below_the_start_of_its_partition(tmp_path: Path) -> None:
    """An offset that is out of range would make a consumer with `latest` skip records."""
    with run_backed_up_cluster(tmp_path, group_offset=4) as cluster:
        restore_backup(cluster, tmp_path)
        append_values(cluster, "orders", "new", 3)
        admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers})
        for deletion in admin.delete_records([TopicPartition("orders", 0, 3)]).values():
            deletion.result()
        assert fetch_group_offset(cluster).offset == 3


@KNOWN_ISSUE
def test_assigned_consumer_skips_no_record_of_a_fork_that_the_backup_lacks(tmp_path: Path) -> None:
    with run_backed_up_cluster(tmp_path, record_count=0) as cluster:
        cluster.run_command("fork", "create", "later", "--parent=orders")
        append_values(cluster, "later", "lost", 2)
        command = [
            *COMMANDS["librdkafka"],
            cluster.bootstrap_servers,
            "later",
            "assign",
            "earliest",
        ]
        with run_consumer(command) as (process, lines):
            wait_for_values(lines, list_values("lost", 2))
            process.send_signal(signal.SIGSTOP)
            restore_backup(cluster, tmp_path)
            cluster.run_command("fork", "create", "later", "--parent=orders")
            append_values(cluster, "later", "new", 3)
            process.send_signal(signal.SIGCONT)
            wait_for_values(lines, [f"new {partition} 2" for partition in PARTITIONS])
            assert set(list_values("new", 3)) <= set(lines)


@pytest.mark.parametrize("client", ["librdkafka", "java", "kafka-python"])
def test_assigned_consumer_skips_no_record_of_a_topic_that_the_backup_lacks(
    tmp_path: Path, client: str
) -> None:
    with run_backed_up_cluster(tmp_path) as cluster:
        cluster.create_topic("refunds", len(PARTITIONS))
        append_values(cluster, "refunds", "lost", 2)
        command = [*COMMANDS[client], cluster.bootstrap_servers, "refunds", "assign", "earliest"]
        with run_consumer(command) as (process, lines):
            wait_for_values(lines, list_values("lost", 2))
            process.send_signal(signal.SIGSTOP)
            restore_backup(cluster, tmp_path)
            cluster.create_topic("refunds", len(PARTITIONS))
            append_values(cluster, "refunds", "new", 3)
            process.send_signal(signal.SIGCONT)
            wait_for_values(lines, [f"new {partition} 2" for partition in PARTITIONS])
            expected = list_values("lost", 2) + list_values("new", 3)
            assert sorted(line for line in lines if not line.startswith("error")) == expected


@pytest.mark.parametrize(
    "client",
    [
        "librdkafka",
        pytest.param("java", marks=LIMIT),
        pytest.param("kafka-python", marks=LIMIT),
    ],
)
def test_consumer_that_has_no_record_of_a_partition_skips_none_after_a_restore(
    tmp_path: Path, client: str
) -> None:
    def append_probe() -> bool:
        with contextlib.closing(RawClient(cluster)) as raw:
            raw.append_values("orders", [b"probe"], partition=0)
        return lines.count("probe") >= 2

    with run_backed_up_cluster(tmp_path) as cluster:
        append_values(cluster, "orders", "lost", 2)
        command = [*COMMANDS[client], cluster.bootstrap_servers, "orders", "assign", "latest"]
        with run_consumer(command) as (process, lines):
            wait_until(append_probe, "the consumer's start", interval_s=0.5)
            process.send_signal(signal.SIGSTOP)
            restore_backup(cluster, tmp_path)
            append_values(cluster, "orders", "new", 3)
            process.send_signal(signal.SIGCONT)
            wait_for_values(lines, ["new 1 2"])
            assert "new 1 0" in lines


@pytest.mark.parametrize("has_lost_records", [False, True])
def test_forklog_consume_starts_again_only_if_a_restore_has_lost_its_position(
    tmp_path: Path, has_lost_records: bool
) -> None:
    with run_backed_up_cluster(tmp_path) as cluster:
        if has_lost_records:
            append_values(cluster, "orders", "lost", 2)
        command = [str(get_binary()), "consume", "orders", "--from=start"]
        command += [f"--bootstrap-server={cluster.bootstrap_servers}"]
        with run_consumer(command) as (process, lines):
            wait_for_values(lines, list_values("lost" if has_lost_records else "kept", 2))
            process.send_signal(signal.SIGSTOP)
            restore_backup(cluster, tmp_path)
            append_values(cluster, "orders", "new", 3)
            process.send_signal(signal.SIGCONT)
            wait_for_values(lines, list_values("new", 3))
            assert lines.count("kept 0 0") == (2 if has_lost_records else 1)


@pytest.mark.parametrize("client", ["librdkafka", "java"])
@pytest.mark.parametrize("name", ["orders", "trial"])
def test_assigned_consumer_skips_no_record_after_a_forced_recovery(
    tmp_path: Path, client: str, name: str
) -> None:
    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.create_nodes(3)
        cluster.initialize()
        cluster.create_topic("orders", len(PARTITIONS))
        cluster.run_command("fork", "create", "trial", "--parent=orders")
        append_values(cluster, name, "kept", 2)
        cluster.wait_until_healthy()
        cluster.stop_nodes([1])
        append_values(cluster, name, "lost", 2)
        command = [*COMMANDS[client], cluster.bootstrap_servers, name, "assign", "earliest"]
        with run_consumer(command) as (process, lines):
            wait_for_values(lines, list_values("lost", 2))
            process.send_signal(signal.SIGSTOP)
            cluster.kill_nodes([2, 3])
            cluster.start_nodes([1])
            recover_shards(cluster, [2, 3], 1)
            append_values(cluster, name, "new", 3)
            process.send_signal(signal.SIGCONT)
            wait_for_values(lines, [f"new {partition} 2" for partition in PARTITIONS])
            assert set(list_values("lost", 2) + list_values("new", 3)) <= set(lines)


def test_group_offset_is_lowered_by_a_coordinator_on_any_node(tmp_path: Path) -> None:
    group_ids = [f"group-{index}" for index in range(12)]
    cluster_directory = tmp_path / "cluster"
    cluster_directory.mkdir()
    with contextlib.closing(Cluster(cluster_directory, {})) as cluster:
        cluster.create_nodes(3)
        cluster.initialize()
        cluster.create_topic("orders", len(PARTITIONS))
        append_values(cluster, "orders", "kept", 2)
        admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers, "log_level": 0})
        positions = [TopicPartition("orders", partition, 4) for partition in PARTITIONS]
        for group_id in group_ids:
            request = [ConsumerGroupTopicPartitions(group_id, positions)]
            admin.alter_consumer_group_offsets(request)[group_id].result()
        cluster.wait_until_healthy()
        cluster.stop_nodes(cluster.nodes)
        restore_cluster(cluster_directory, back_up_cluster(cluster_directory))
        cluster.restart_nodes(cluster.nodes)
        append_values(cluster, "orders", "new", 3)
        for group_id in group_ids:
            config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": group_id}
            with contextlib.closing(Consumer(config)) as consumer:
                offsets = consumer.committed(positions, timeout=60)
            assert [entry.offset for entry in offsets] == [2] * len(PARTITIONS)


@pytest.mark.parametrize(
    ("name", "offset"), [("orders", 0), ("trial", 0), pytest.param("orders", 1, marks=KNOWN_STALL)]
)
def test_restored_group_offset_is_returned_while_its_shard_has_no_leader(
    tmp_path: Path, name: str, offset: int
) -> None:
    group_ids = [f"group-{index}" for index in range(12)]
    cluster_directory = tmp_path / "cluster"
    cluster_directory.mkdir()
    with contextlib.closing(Cluster(cluster_directory, {"initial_shard_count": 5})) as cluster:
        cluster.create_nodes(5)
        cluster.initialize()
        cluster.create_topic("orders", 20)
        cluster.run_command("fork", "create", "trial", "--parent=orders")
        admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers, "log_level": 0})
        positions = [TopicPartition(name, partition, offset) for partition in range(20)]
        for group_id in group_ids:
            request = [ConsumerGroupTopicPartitions(group_id, positions)]
            admin.alter_consumer_group_offsets(request)[group_id].result()
        cluster.wait_until_healthy()
        cluster.stop_nodes(cluster.nodes)
        restore_cluster(cluster_directory, back_up_cluster(cluster_directory))
        cluster.restart_nodes(cluster.nodes)
        cluster.wait_until_healthy()
        status = cluster.get_status()
        with contextlib.closing(RawClient(cluster)) as raw:
            partitions = raw.describe_topic(name).partitions
        lost_ids = next(
            pair
            for entry in partitions
            for pair in map(set, itertools.combinations(entry.replica_nodes, 2))
            if not pair <= set(status["controller_replicas"])
            and sum(pair <= set(shard["replicas"]) for shard in status["shards"]) <= 2
        )
        cluster.kill_nodes(lost_ids)
        servers = cluster.get_bootstrap_servers(set(cluster.nodes) - lost_ids)
        remaining_group_ids = itertools.cycle(group_ids)

        def fetch_offsets() -> list[int]:
            """A group whose coordinator was in a lost shard returns none."""
            config = {"bootstrap.servers": servers, "group.id": next(remaining_group_ids)}
            with (
                contextlib.closing(Consumer(config | {"log_level": 0})) as consumer,
                contextlib.suppress(KafkaException),
            ):
                return [entry.offset for entry in consumer.committed(positions, timeout=3)]
            return []

        wait_until(lambda: fetch_offsets() == [0] * len(positions), "the offsets of a group")
