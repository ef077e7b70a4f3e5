"""Positions in logs that a forced recovery has lost entirely, or has kept whole."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition

from support.backups import run_checked_tool
from support.cluster import Cluster
from support.links import fetch_offset
from support.recovery import recover_shards
from support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.create_nodes(3)
        cluster.initialize()
        yield cluster


def append_values(cluster: Cluster, name: str, prefix: str, count: int) -> list[str]:
    values = [f"{prefix}-{index}" for index in range(count)]
    cluster.run_text_command("produce", name, input_text="\n".join(values))
    return values


def read_values(consumer: Consumer, last_value: str) -> list[str]:
    values: list[str] = []

    def has_last_value() -> bool:
        messages = consumer.consume(100, 0.2)
        values.extend(message.value().decode() for message in messages if not message.error())
        return last_value in values

    wait_until(has_last_value, last_value, interval_s=0)
    return values


def test_consumer_skips_no_record_of_a_topic_that_the_survivor_lacks(cluster: Cluster) -> None:
    cluster.wait_until_healthy()
    cluster.stop_nodes([1])
    cluster.create_topic("refunds", 1)
    lost_values = append_values(cluster, "refunds", "lost", 3)
    config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": "billing", "log_level": 0}
    config |= {"auto.offset.reset": "earliest", "enable.auto.commit": False}
    with contextlib.closing(Consumer(config)) as consumer:
        consumer.assign([TopicPartition("refunds", 0, OFFSET_BEGINNING)])
        assert read_values(consumer, lost_values[-1]) == lost_values
        # Otherwise, a fetch that precedes the new records would be out of range.
        consumer.pause(consumer.assignment())
        cluster.kill_nodes([2, 3])
        cluster.start_nodes([1])
        recover_shards(cluster, [2, 3], 1)
        cluster.create_topic("refunds", 1)
        new_values = append_values(cluster, "refunds", "new", 5)
        consumer.resume(consumer.assignment())
        assert read_values(consumer, new_values[-1]) == new_values


def test_restore_keeps_a_fork_offset_from_after_a_recovery(cluster: Cluster) -> None:
    names = [f"trial-{index}" for index in range(2)]
    # The forks are in different shards, so at least one is not in the last recovered one.
    for name in names:
        cluster.create_topic(f"{name}-parent", 1)
        cluster.run_command("fork", "create", name, f"--parent={name}-parent")
        append_values(cluster, name, "old", 2)
    cluster.wait_until_healthy()
    cluster.kill_nodes([2, 3])
    recover_shards(cluster, [2, 3], 1)
    # Each shard records its end offsets at an election.
    cluster.stop_nodes([1])
    cluster.restart_nodes([1])
    for name in names:
        append_values(cluster, name, "new", 3)
        cluster.run_text_command("consume", name, "--group=billing", "--until-end")
    offsets = [fetch_offset(cluster, "billing", name) for name in names]
    assert offsets == [5, 5]

    directory, backup = cluster.nodes[1].data_dir, cluster.directory / "backup"
    cluster.stop_nodes([1])
    run_checked_tool("backup", "create", "--data-dir", directory, "--to", backup)
    arguments = ["--from", backup, "--plan", backup / "restore.plan"]
    run_checked_tool("restore", "plan", *arguments)
    shutil.rmtree(directory)
    run_checked_tool("restore", "node", *arguments, "--node-id=1", "--data-dir", directory)
    cluster.restart_nodes([1])
    assert [fetch_offset(cluster, "billing", name) for name in names] == offsets
