"""`forklog backup` and `forklog restore` on real files, and clients that run across a restore."""

import asyncio
import contextlib
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import aiokafka
import confluent_kafka
import pytest

from support.backups import back_up_cluster, restore_cluster, run_checked_tool, run_tool
from support.clients import ConfluentClient, make_values
from support.cluster import Cluster, run_cluster
from support.waiting import TIMEOUT_S, wait_until


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, ["initial_shard_count=1", "wal_file_size_kb=256"]) as cluster:
        yield cluster


def expect_error(expected: str, *arguments: object) -> None:
    result = run_tool(*arguments)
    assert (result.returncode, expected in result.stderr) == (1, True), result.stderr


def test_commands_overwrite_nothing_and_use_a_plan_once(cluster: Cluster, tmp_path: Path) -> None:
    data_dir, copy_dir = Path(cluster.nodes[1].data_dir), tmp_path / "copy"
    create = ["backup", "create", "--data-dir"]
    expect_error("in use by another process", *create, data_dir, "--to", tmp_path / "early")
    cluster.kill_nodes(cluster.nodes, signal.SIGTERM)
    expect_error("must be outside", *create, data_dir, "--to", data_dir / "backup")
    expect_error("not the data directory", *create, data_dir / "shards", "--to", tmp_path / "wrong")
    subprocess.run(["cp", "-al", data_dir, copy_dir], check=True)
    change_times = {path: path.stat().st_ctime_ns for path in data_dir.rglob("*")}
    backup = back_up_cluster(cluster.directory)
    assert {path: path.stat().st_ctime_ns for path in data_dir.rglob("*")} == change_times
    cluster.restart_nodes(cluster.nodes)
    cluster.kill_nodes(cluster.nodes)
    run_checked_tool(*create, copy_dir, "--to", backup)
    expect_error("has another backup of node 1", *create, data_dir, "--to", backup)
    assert "has 3 nodes" in run_checked_tool("backup", "verify", "--from", backup)
    expect_error("is a backup", *cluster.nodes[1].command[1:], "--data-dir", backup)

    selection = ["--from", backup, "--plan", tmp_path / "plan"]
    restore = ["restore", "node", *selection, "--node-id=1", "--data-dir", data_dir]
    expect_error("does not exist", *restore)
    run_checked_tool("restore", "plan", *selection)
    expect_error("is not empty", *restore)
    shutil.rmtree(data_dir)
    assert "Restored node 1" in run_checked_tool(*restore)
    assert "already restored" in run_checked_tool(*restore)
    shutil.rmtree(data_dir)
    expect_error("make a new plan", *restore)
    expect_error("is already a plan", "restore", "plan", *selection)


def test_node_that_stopped_while_creating_a_controller_replica_is_restored(tmp_path: Path) -> None:
    settings = ["initial_shard_count=1", "wal_file_size_kb=256"]
    with run_cluster(tmp_path, settings, node_count=4) as cluster:
        cluster.create_topic("orders", 1)
        cluster.kill_nodes(cluster.nodes)
        Path(cluster.nodes[4].data_dir, "controller/checkpoints").mkdir(parents=True)
        restore_cluster(cluster.directory, back_up_cluster(cluster.directory))
        cluster.restart_nodes(cluster.nodes)
        topics = cluster.run_command("topic", "list", node_ids=[4])
        assert [topic["name"] for topic in topics] == ["orders"]


@pytest.mark.parametrize("protocol", ["classic", "consumer"])
def test_running_group_member_continues_from_the_restored_offset(
    cluster: Cluster, confluent: ConfluentClient, topic: str, protocol: str
) -> None:
    config = {"bootstrap.servers": cluster.bootstrap_servers, "auto.offset.reset": "earliest"}
    config |= {"group.id": "billing", "group.protocol": protocol}
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:

        def produce_and_consume(prefix: str, count: int, old_index: int = 0) -> None:
            expected = make_values(prefix, count)
            confluent.produce_values(topic, {0: expected})
            values = []

            def has_last_value() -> bool:
                values.extend(m.value() for m in consumer.consume(100, 0.1) if not m.error())
                return values[-count:] == expected

            wait_until(has_last_value, "all records")
            # A fetch from the old position can precede the rejoin.
            early_values = values[:-count]
            assert early_values == (expected[old_index:][: len(early_values)] if old_index else [])

        consumer.subscribe([topic])
        produce_and_consume("early", 5)
        consumer.commit(asynchronous=False)
        cluster.kill_nodes(cluster.nodes)
        backup = back_up_cluster(cluster.directory)
        cluster.restart_nodes(cluster.nodes)
        produce_and_consume("abandoned", 5)
        cluster.kill_nodes(cluster.nodes)
        restore_cluster(cluster.directory, backup)
        cluster.restart_nodes(cluster.nodes)
        produce_and_consume("restored", 20, old_index=5)


def test_running_aiokafka_member_continues_from_the_restored_offset(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    cluster.kill_nodes(cluster.nodes)
    backup = back_up_cluster(cluster.directory)
    cluster.restart_nodes(cluster.nodes)
    confluent.produce_values(topic, {0: [b"abandoned"]})

    async def fetch_offset_after_rejoin() -> int | None:
        assignment_event = asyncio.Event()

        class Listener(aiokafka.ConsumerRebalanceListener):
            def on_partitions_revoked(self, revoked: object) -> None:
                pass

            def on_partitions_assigned(self, assigned: object) -> None:
                assignment_event.set()

        async with aiokafka.AIOKafkaConsumer(
            bootstrap_servers=cluster.bootstrap_servers,
            group_id="billing",
            auto_offset_reset="earliest",
        ) as consumer:
            consumer.subscribe([topic], listener=Listener())
            await consumer.getone()
            assignment_event.clear()
            # These calls block the event loop, and so pause the consumer.
            cluster.kill_nodes(cluster.nodes)
            restore_cluster(cluster.directory, backup)
            cluster.restart_nodes(cluster.nodes)
            confluent.produce_values(topic, {0: [b"restored"]})
            await assignment_event.wait()
            return await consumer.committed(aiokafka.TopicPartition(topic, 0))

    assert asyncio.run(asyncio.wait_for(fetch_offset_after_rejoin(), 3 * TIMEOUT_S)) in (None, 0)


def test_running_producer_stores_nothing_in_the_restored_cluster(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    producer = confluent_kafka.Producer(config)
    producer.produce(topic, b"early", partition=0)
    assert producer.flush(TIMEOUT_S) == 0
    cluster.kill_nodes(cluster.nodes)
    restore_cluster(cluster.directory, back_up_cluster(cluster.directory))
    cluster.restart_nodes(cluster.nodes)
    producer.produce(topic, b"late", partition=0)
    log_paths = list(cluster.directory.glob("restarted-node-*.log"))
    wait_until(
        lambda: any("producer ID from another cluster" in path.read_text() for path in log_paths),
        "the refusal of the producer",
    )
    assert producer.flush(0) == 1
    producer.purge()
    assert [record.value for record in confluent.read_topic(topic)] == [b"early"]
