"""A cluster of the previous release is upgraded node by node under load, and loses no record."""

import contextlib
import itertools
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.clients import ConfluentClient, Producer, Record
from support.cluster import Cluster, get_binary, run_cluster
from support.releases import get_release_binary
from support.waiting import wait_until

PARTITION_COUNT = 3
# Small segments, so that each release writes segments and checkpoints.
SETTINGS = ["initial_shard_count=3", "segment_size_kb=64"]
RECORDS_PER_STEP = 600


def send_records(producer: Producer, topic: str, stop_event: threading.Event) -> int:
    """Sends distinct records until `stop_event` is set, and returns their count."""
    generator = random.Random(1)
    with contextlib.closing(producer):
        for index in itertools.count():
            if stop_event.wait(0.002):
                break
            value = f"{topic}-{index}-{generator.randbytes(250).hex()}".encode()
            producer.send_value(topic, index % PARTITION_COUNT, value)
            producer.poll_outcomes()
    return index


def get_protocol_version(cluster: Cluster) -> int:
    return cluster.run_command("cluster", "status")["protocol_version"]


@pytest.fixture
def latest_version(cluster: Cluster) -> int:
    """The protocol version of a new cluster of this build."""
    return get_protocol_version(cluster)


def list_values(records: list[Record]) -> list[tuple[int, bytes]]:
    return [(record.partition, record.value) for record in records]


def check_records(stored: list[Record], acknowledged: list[Record]) -> None:
    """`stored` is sorted. Each partition's order is checked, and each offset that was reported."""
    assert list_values(stored) == list_values(sorted(acknowledged, key=lambda item: item.partition))
    # After a failover, librdkafka can report a stored record without its offset.
    assert {record for record in acknowledged if record.offset >= 0} <= set(stored)


def upgrade_under_load(
    cluster: Cluster, topic_configs: dict[str, str], latest_version: int
) -> None:
    """Production uses the storage nodes, and the agent the replay node if there is one."""
    production = ConfluentClient(cluster.storage_bootstrap_servers)
    agent = ConfluentClient(cluster.bootstrap_servers)
    production.create_topic("shipments", PARTITION_COUNT, topic_configs)
    values = {index: [b"inherited-%d" % index] for index in range(PARTITION_COUNT)}
    inherited = production.produce_values("shipments", values)
    production.create_fork("what-if", "shipments")
    with production.open_consumer("shipments", "billing") as consumer:
        assert sorted(consumer.read_records(len(inherited))) == inherited
        consumer.commit_offsets()
    assert get_protocol_version(cluster) < latest_version
    producers = {"shipments": production.open_producer(), "what-if": agent.open_producer()}

    def wait_for_appends() -> None:
        for producer in producers.values():
            count = len(producer.acknowledged) + RECORDS_PER_STEP
            wait_until(lambda p=producer, c=count: len(p.acknowledged) >= c, f"{count} appends")

    stop_event = threading.Event()
    with ThreadPoolExecutor(len(producers)) as executor, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        sent_counts = {
            topic: executor.submit(send_records, producer, topic, stop_event)
            for topic, producer in producers.items()
        }
        wait_for_appends()
        for node_id, node in cluster.get_all_nodes().items():
            cluster.kill_nodes([node_id], signal.SIGTERM)
            node.command[0] = str(get_binary())
            cluster.restart_nodes([node_id])
            wait_for_appends()
        wait_until(
            lambda: get_protocol_version(cluster) == latest_version, "the latest protocol version"
        )
        wait_for_appends()

    for topic, client in (("shipments", production), ("what-if", agent)):
        producer = producers[topic]
        assert producer.errors == []
        assert len(producer.acknowledged) == sent_counts[topic].result()
        check_records(sorted(client.read_topic(topic)), inherited + producer.acknowledged)
    acknowledged = producers["shipments"].acknowledged
    with production.open_consumer("shipments", "billing") as consumer:
        check_records(sorted(consumer.read_records(len(acknowledged))), acknowledged)
    assert all(node.is_running() for node in cluster.get_all_nodes().values())


def test_upgrade_from_release_0_3_with_store_and_replay_node(
    tmp_path: Path, latest_version: int
) -> None:
    binary = get_release_binary("0.3")
    store_directory = tmp_path / "store"
    store_directory.mkdir()
    settings = [*SETTINGS, f"object_store_url=file://{store_directory}", "object_manifest_chunks=2"]
    with run_cluster(tmp_path, settings, binary=binary, replay_node_count=1) as cluster:
        upgrade_under_load(cluster, {"local.retention.ms": "0"}, latest_version)
        assert sum(path.is_file() for path in store_directory.rglob("*")) > 1, (
            "no record is uploaded"
        )
