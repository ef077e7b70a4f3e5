"""A restored topic gives new records the offsets that it had used after the backup."""

import contextlib
import shutil
from pathlib import Path

import confluent_kafka
import pytest

from support.backups import run_checked_tool
from support.cluster import Cluster
from support.waiting import wait_until


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="see docs/known-issues.md")
def test_assigned_consumer_skips_no_record_after_a_restore(tmp_path: Path) -> None:
    def append_values(prefix: str, count: int) -> None:
        records = [{"value": f"{prefix}-{index}"} for index in range(count)]
        cluster.open_failover_http().append_records("orders", records)

    def poll_message() -> confluent_kafka.Message:
        return wait_until(lambda: consumer.consume(1, 0.1), "a message")[0]

    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.create_nodes(1)
        cluster.initialize()
        cluster.create_topic("orders", 1)
        cluster.stop_nodes([1])
        backup, directory = tmp_path / "backup", cluster.nodes[1].data_dir
        run_checked_tool("backup", "create", "--data-dir", directory, "--to", backup)
        cluster.restart_nodes([1])
        append_values("lost", 1)
        config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": "reader"}
        config |= {"enable.auto.commit": False, "auto.offset.reset": "earliest"}
        with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
            partitions = [confluent_kafka.TopicPartition("orders", 0, 0)]
            consumer.assign(partitions)
            poll_message()
            consumer.pause(partitions)
            cluster.stop_nodes([1])

            arguments = ["--from", backup, "--plan", tmp_path / "restore.plan"]
            run_checked_tool("restore", "plan", *arguments)
            shutil.rmtree(directory)
            run_checked_tool("restore", "node", *arguments, "--node-id=1", "--data-dir", directory)
            cluster.restart_nodes([1])
            append_values("new", 2)
            consumer.resume(partitions)
            message = poll_message()
            assert message.error() or message.value() == b"new-0"
