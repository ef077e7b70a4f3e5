"""Clusters of earlier releases are upgraded, and lose no record."""

import contextlib
import itertools
import json
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import confluent_kafka
import pytest

from support.clients import ConfluentClient, Producer, Record, make_values
from support.cluster import Cluster, Node, get_binary, run_cluster
from support.loads import run_loads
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
    command = [str(get_binary()), "cluster", "status", "--json"]
    environment = {"FORKLOG_BOOTSTRAP_SERVER": cluster.storage_bootstrap_servers}
    # The exit status is nonzero while the cluster has a problem, such as a node that is down.
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=False)
    return json.loads(result.stdout)["protocol_version"]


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


def consume_records(
    bootstrap_servers: str, records: list[Record], stop_event: threading.Event
) -> None:
    """Appends to `records` what a group member with automatic commits receives."""
    config = {"group.id": "tracking", "auto.offset.reset": "earliest"}
    consumer = confluent_kafka.Consumer(config | {"bootstrap.servers": bootstrap_servers})
    with contextlib.closing(consumer):
        consumer.subscribe(["shipments"])
        while not stop_event.is_set():
            for message in consumer.consume(1000, 0.1):
                assert message.error() is None
                records.append(Record(message.partition(), message.offset(), message.value()))


def check_operations(node: Node, name: str) -> None:
    """Sends many kinds of requests through `node`, with the command of release 0.3.

    An old node stops or drops its connection if a new one sends it what it cannot decode.
    """

    def run_command(arguments: str, standard_input: str = "") -> str:
        command = [str(get_release_binary("0.3")), *arguments.split()]
        environment = {"FORKLOG_BOOTSTRAP_SERVER": node.kafka_address}
        return subprocess.check_output(command, env=environment, input=standard_input, text=True)

    run_command(f"fork create {name}-base --parent=routes --accept-promotions")
    run_command(f"fork create {name}-shadow --parent={name}-base --mode=continuous")
    run_command(f"fork create {name}-draft --parent={name}-base")
    run_command(f"fork create {name}-past --parent=shipments --at=-1s")
    run_command(f"produce {name}-draft", "own\n")
    run_command(f"fork promote {name}-draft")
    for fork in ("base", "shadow", "draft"):
        assert run_command(f"consume {name}-{fork} --until-end").split() == ["inherited", "own"]
    run_command(f"fork renew {name}-draft --lease=2h")
    run_command(f"fork describe {name}-past")
    run_command(f"fork drop {name}-base {name}-shadow {name}-draft {name}-past")
    run_command(f"branch create {name} --topics=shipments,routes --copy-groups=billing")
    run_command(f"branch drop {name}")
    for arguments in ("fork list", "fork usage", "cluster status"):
        run_command(arguments)


def check_topic_lifecycle(node: Node, name: str) -> None:
    client = ConfluentClient(node.kafka_address)
    client.create_topic(name)
    records = client.produce_values(name, {0: [b"deleted", b"retained"]})
    assert client.delete_records(name, 1) == 1
    assert client.read_topic(name) == records[1:]
    client.delete_topic(name)


def list_store_settings(directory: Path) -> list[str]:
    directory.mkdir()
    return [*SETTINGS, f"object_store_url=file://{directory}", "object_manifest_chunks=2"]


def upgrade_under_load(cluster: Cluster, node_ids: list[int], latest_version: int) -> None:
    """Production uses the storage nodes, and the agent the replay node."""
    production = ConfluentClient(cluster.storage_bootstrap_servers)
    agent = ConfluentClient(cluster.bootstrap_servers)
    production.create_topic("routes")
    production.produce_values("routes", {0: [b"inherited"]})
    production.create_topic("shipments", PARTITION_COUNT, {"local.retention.ms": "0"})
    values = {index: [b"inherited-%d" % index] for index in range(PARTITION_COUNT)}
    inherited = production.produce_values("shipments", values)
    production.create_fork("what-if", "shipments")
    production.create_fork("shadow", "shipments", mode="continuous")
    with production.open_consumer("shipments", "billing") as consumer:
        assert sorted(consumer.read_records(len(inherited))) == inherited
        consumer.commit_offsets()
    producers = {"shipments": production.open_producer(), "what-if": agent.open_producer()}
    nodes = cluster.get_all_nodes()
    consumed: list[Record] = []

    def wait_for_appends() -> None:
        for producer in producers.values():
            count = len(producer.acknowledged) + RECORDS_PER_STEP
            wait_until(lambda p=producer, c=count: len(p.acknowledged) >= c, f"{count} appends")

    producer_stop_event, consumer_stop_event = threading.Event(), threading.Event()
    with ThreadPoolExecutor(len(producers) + 1) as executor, contextlib.ExitStack() as stack:
        stack.callback(producer_stop_event.set)
        stack.callback(consumer_stop_event.set)
        sent_counts = {
            topic: executor.submit(send_records, producer, topic, producer_stop_event)
            for topic, producer in producers.items()
        }
        consumption = executor.submit(
            consume_records, production.bootstrap_servers, consumed, consumer_stop_event
        )
        wait_until(lambda: consumed, "the group's first record")
        wait_for_appends()
        for node_id in node_ids:
            assert get_protocol_version(cluster) < latest_version
            cluster.kill_nodes([node_id], signal.SIGTERM)
            nodes[node_id].command[0] = str(get_binary())
            cluster.restart_nodes([node_id])
            old_ids = cluster.storage_nodes.keys() & node_ids[node_ids.index(node_id) + 1 :]
            if len(old_ids) == 1:
                # The controller then gets a new leader, whose entries the old node must apply.
                cluster.kill_nodes(old_ids, signal.SIGTERM)
                check_operations(nodes[node_id], "new-leaders")
                check_topic_lifecycle(nodes[node_id], "new-leaders")
                cluster.restart_nodes(old_ids)
            wait_for_appends()
            # The first is new, and the last is old until the final step.
            for contact_id in {node_ids[0], node_ids[-1]}:
                name = f"step-{node_id}-node-{contact_id}"
                check_operations(nodes[contact_id], name)
                if contact_id in cluster.storage_nodes:
                    check_topic_lifecycle(nodes[contact_id], name)
        wait_until(
            lambda: get_protocol_version(cluster) == latest_version, "the latest protocol version"
        )
        wait_for_appends()
        producer_stop_event.set()
        record_count = len(inherited) + sent_counts["shipments"].result()
        wait_until(
            lambda: len(set(consumed)) >= record_count or consumption.done(), "the group's records"
        )

    consumption.result()
    for topic, client in (("shipments", production), ("what-if", agent)):
        producer = producers[topic]
        assert producer.errors == []
        assert len(producer.acknowledged) == sent_counts[topic].result()
        check_records(sorted(client.read_topic(topic)), inherited + producer.acknowledged)
    acknowledged = producers["shipments"].acknowledged
    check_records(sorted(agent.read_topic("shadow")), inherited + acknowledged)
    # A rebalance repeats the records after the last automatic commit.
    check_records(sorted(set(consumed)), inherited + acknowledged)
    with production.open_consumer("shipments", "billing") as consumer:
        check_records(sorted(consumer.read_records(len(acknowledged))), acknowledged)
    assert all(node.is_running() for node in nodes.values())
    # A restart would hide the crash of an old node.
    for log_path in cluster.directory.glob("*.log"):
        assert "panicked" not in log_path.read_text(), log_path


@pytest.mark.parametrize("node_ids", [[1, 2, 3, 4], [4, 3, 2, 1]], ids=["storage", "replay"])
@pytest.mark.parametrize("release", ["0.3", "0.4"])
def test_rolling_upgrade_starts_with_either_role(
    tmp_path: Path, release: str, node_ids: list[int], latest_version: int
) -> None:
    binary, settings = get_release_binary(release), list_store_settings(tmp_path / "store")
    with run_cluster(tmp_path, settings, binary=binary, replay_node_count=1) as cluster:
        upgrade_under_load(cluster, node_ids, latest_version)
        assert any(tmp_path.glob("store/*/*/*")), "no record is uploaded"


def test_shards_of_release_0_3_split_under_load(tmp_path: Path, latest_version: int) -> None:
    binary, settings = get_release_binary("0.3"), list_store_settings(tmp_path / "store")
    with run_cluster(tmp_path, settings, binary=binary) as cluster:
        client = ConfluentClient(cluster.bootstrap_servers)
        with run_loads(client, "shipments", "what-if") as loads:
            cluster.run_text_command("topic", "alter", "shipments", "--config=local.retention.ms=0")
            wait_until(lambda: any(tmp_path.glob("store/*/*/*")), "an upload")
            for node_id, node in cluster.nodes.items():
                cluster.stop_nodes([node_id])
                node.command[0] = str(get_binary())
                cluster.restart_nodes([node_id])
            wait_until(lambda: get_protocol_version(cluster) == latest_version, "the upgrade")
            cluster.binary = get_binary()
            for shard_id in "012":
                cluster.run_text_command("cluster", "split-shard", shard_id, "--first-partition=3")
            wait_until(lambda: not cluster.get_status()["moves"], "the end of the splits")
            result = cluster.attempt_command("cluster", "split-shard", "0", "--first-partition=3")
            assert "shard 0 was already split at partition 3" in result.stderr
        for load in loads:
            load.check_records(client.read_topic(load.topic))


def test_stopped_cluster_at_protocol_version_4_starts_on_this_release(
    tmp_path: Path, latest_version: int
) -> None:
    binary = get_release_binary("0.3")
    settings = [*list_store_settings(tmp_path / "store"), "max_protocol_version=4"]
    with run_cluster(tmp_path, settings, binary=binary, replay_node_count=1) as cluster:
        client = ConfluentClient(cluster.storage_bootstrap_servers)
        client.create_topic("shipments", 1, {"local.retention.ms": "0"})
        records = client.produce_values("shipments", {0: make_values("old", 3000)})
        client.create_fork("shadow", "shipments", mode="continuous")
        wait_until(lambda: any(tmp_path.glob("store/*/*/*")), "an upload")
        cluster.kill_nodes(cluster.get_all_nodes(), signal.SIGTERM)

        def start_upgraded_nodes(node_ids: list[int]) -> None:
            for node_id in node_ids:
                command = cluster.get_all_nodes()[node_id].command
                command[0] = str(get_binary())
                command.append(f"--set=max_protocol_version={latest_version}")
            cluster.restart_nodes(node_ids)

        start_upgraded_nodes([1, 2, 4])
        wait_until(lambda: get_protocol_version(cluster) == 5, "version 5 without node 3")
        records += client.produce_values("shipments", {0: make_values("new", 3000)})
        start_upgraded_nodes([3])
        wait_until(lambda: get_protocol_version(cluster) == latest_version, "the latest version")
        assert ConfluentClient(cluster.bootstrap_servers).read_topic("shadow") == records
