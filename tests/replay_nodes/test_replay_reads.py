"""Reads through a replay node: its cache, its traffic from the storage nodes, and freshness."""

import contextlib
import random
import re
import shutil
import signal
import urllib.request
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest

from support.clients import Client, ConfluentClient, Record, make_values
from support.cluster import Cluster, Node, run_cluster
from support.raw import LATEST_TIMESTAMP, ErrorCode, RawClient, decode_records, is_retriable
from support.waiting import wait_until

HISTORY_BYTES = 6_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("replay-reads")
    with run_cluster(directory, ["segment_size_kb=1024"], replay_node_count=1) as cluster:
        yield cluster


@pytest.fixture
def production(cluster: Cluster) -> ConfluentClient:
    """Its appends do not pass the replay node."""
    return ConfluentClient(cluster.storage_bootstrap_servers)


def sum_metric(nodes: Iterable[Node], name: str) -> float:
    total = 0.0
    for node in nodes:
        with urllib.request.urlopen(f"http://{node.http_address}/metrics", timeout=5) as response:
            (value,) = re.findall(rf"^forklog_{name} (\S+)$", response.read().decode(), re.M)
        total += float(value)
    return total


def get_sent_bytes(cluster: Cluster) -> float:
    return sum_metric(cluster.storage_nodes.values(), "replay_sent_bytes_total")


def produce_history(production: ConfluentClient, topic: str) -> list[Record]:
    """Appends about HISTORY_BYTES, in batches of at most 20 KB."""
    generator = random.Random(1)
    with contextlib.closing(production.open_producer(linger_ms=1)) as producer:
        for count in range(1, HISTORY_BYTES // 2000 + 1):
            producer.send_value(topic, 0, generator.randbytes(2000))
            if count % 10 == 0:
                producer.close()  # It only flushes.
    return sorted(producer.acknowledged)


def test_storage_nodes_send_each_byte_about_once(
    cluster: Cluster, production: ConfluentClient, client: Client, topic: str
) -> None:
    sent_bytes = get_sent_bytes(cluster)
    with contextlib.ExitStack() as stack:
        consumers = []
        for index in range(3):
            name = f"{topic}-continuous-{index}"
            client.create_fork(name, topic, mode="continuous")
            agent = ConfluentClient(cluster.bootstrap_servers)
            consumers.append(stack.enter_context(agent.open_consumer(name, name)))
        first_records = production.produce_values(topic, {0: [b"first"]})
        assert all(consumer.read_records(1) == first_records for consumer in consumers)
        history = produce_history(production, topic)
        assert all(consumer.read_records(len(history)) == history for consumer in consumers)
    for index in range(3):
        client.create_fork(f"{topic}-severed-{index}", topic)
        assert client.read_topic(f"{topic}-severed-{index}") == first_records + history
    assert HISTORY_BYTES <= get_sent_bytes(cluster) - sent_bytes <= 1.2 * HISTORY_BYTES


@pytest.mark.parametrize("damage", ["none", "corrupt", "erase"])
def test_cache_survives_a_restart_and_refetches_what_is_damaged(
    cluster: Cluster,
    production: ConfluentClient,
    confluent: ConfluentClient,
    topic: str,
    damage: str,
) -> None:
    node = cluster.get_node()
    directory = Path(node.data_dir) / "chunk-cache"

    def count_persistent_bytes() -> int:
        return sum(path.with_suffix(".data").stat().st_size for path in directory.glob("*.table"))

    expected_bytes = count_persistent_bytes() + 5_000_000
    history = produce_history(production, topic)
    wait_until(lambda: count_persistent_bytes() >= expected_bytes, "sealed chunks to be cached")
    cluster.kill_nodes([node.node_id])
    # Otherwise the controller can act on the failure after the node is ready again.
    wait_until(
        lambda: sum_metric(cluster.storage_nodes.values(), "serving_replay_nodes") == 0,
        "the replay node to leave the routing",
    )
    cluster.restart_nodes([node.node_id])
    if damage == "erase":
        shutil.rmtree(directory, ignore_errors=True)
    for path in directory.glob("*.data") if damage == "corrupt" else []:
        content = bytearray(path.read_bytes())
        content[100::5000] = bytes(byte ^ 1 for byte in content[100::5000])
        path.write_bytes(content)

    assert confluent.read_topic(topic) == history
    missed_share = sum_metric([node], "replay_cache_miss_bytes_total") / HISTORY_BYTES
    error_count = sum_metric([node], "replay_cache_disk_errors_total")
    assert (missed_share < 0.3 and error_count == 0) if damage == "none" else error_count > 0


def test_answers_at_the_end_include_every_acknowledged_append(
    production: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    production.create_fork(fork, topic, mode="continuous")
    fetcher, lister = raw.connect_leader(fork), raw.connect_leader(fork)
    with contextlib.closing(production.open_producer(linger_ms=0)) as producer:
        for offset, value in enumerate(make_values("a", 60)):
            assert fetcher.fetch_partition(fork, offset, max_wait_ms=0).high_watermark == offset
            producer.send_value(topic, 0, value)
            producer.close()
            if offset % 2:
                assert lister.list_offset(fork, LATEST_TIMESTAMP).offset == offset + 1
            result = fetcher.fetch_partition(fork, offset, max_wait_ms=0)
            assert decode_records(result.records) == [Record(0, offset, value)]
    assert fetcher.fetch_partition(fork, 61).error_code == ErrorCode.OFFSET_OUT_OF_RANGE


def count_starts(cluster: Cluster, node: Node) -> int:
    log_paths = cluster.directory.glob(f"*node-{node.node_id}.log")
    return sum(path.read_text().count("started forklog") for path in log_paths)


def test_no_end_is_reported_without_a_leader(cluster: Cluster, raw: RawClient, topic: str) -> None:
    records = raw.append_values(topic, make_values("a", 3))
    connection = raw.connect_leader(topic)
    assert decode_records(connection.fetch_partition(topic, 0).records) == records
    assert connection.fetch_partition(topic, 3).high_watermark == 3
    node = cluster.get_node()
    start_count = count_starts(cluster, node)
    cluster.kill_nodes(cluster.storage_nodes, signal.SIGKILL)
    try:
        assert is_retriable(connection.fetch_partition(topic, 3, max_wait_ms=0).error_code)
        assert is_retriable(connection.fetch_partition(topic, 4).error_code)
        assert is_retriable(connection.list_offset(topic, LATEST_TIMESTAMP).error_code)
    finally:
        cluster.restart_nodes(cluster.storage_nodes)
        # A replay node restarts itself once all storage processes are new, which closes its ports.
        wait_until(lambda: count_starts(cluster, node) > start_count, "the replay node's restart")
        cluster.wait_until_ready(cluster.replay_nodes)
    assert decode_records(raw.connect_leader(topic).fetch_partition(topic, 0).records) == records


@pytest.mark.parametrize("mode", ["severed", "continuous"])
def test_high_watermark_of_a_fast_replay_covers_an_append_through_another_node(
    production: ConfluentClient, raw: RawClient, topic: str, fork: str, mode: str
) -> None:
    end_offset = len(produce_history(production, topic))
    production.create_fork(fork, topic, mode=mode)
    with contextlib.closing(production.open_producer(linger_ms=0)) as producer:
        producer.send_value(fork, 0, b"connects the producer")
        producer.close()
        connection, offset = raw.connect_leader(fork), 0
        for fetch_index in range(200):
            if fetch_index == 150:
                producer.send_value(fork, 0, b"during the replay")
                producer.close()
            result = connection.fetch_partition(fork, offset, max_bytes=1)
            assert result.high_watermark == end_offset + len(producer.acknowledged)
            offset = decode_records(result.records)[-1].offset + 1
    assert len(producer.acknowledged) == 2
