"""A replay node merges small batches, and every client reads the leader's records from them."""

import contextlib
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import confluent_kafka
import kafka
import pytest

from fault_matrix.clients import SOURCE_DIRECTORY, build_debian_sarama_driver
from support.clients import CODECS, ConfluentClient
from support.cluster import Cluster, run_cluster
from support.java import build_java_command
from support.raw import ErrorCode, RawClient, build_batch, retry_request, split_batches
from support.usage import sum_metric
from support.waiting import TIMEOUT_S, wait_until

RECORD_COUNT = 2000
FIRST_TIMESTAMP = int(time.time() * 1000) - 600_000
# Offset, timestamp, key, value and headers.
FullRecord = tuple[int, int, bytes | None, bytes, list[Any]]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    settings = ["initial_shard_count=1", "segment_size_kb=256"]
    with run_cluster(tmp_path_factory.mktemp("merged"), settings, replay_node_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def sarama_driver(tmp_path_factory: pytest.TempPathFactory) -> str:
    return build_debian_sarama_driver(tmp_path_factory.mktemp("sarama"), "follow_log.go")


@pytest.fixture
def storage(cluster: Cluster) -> ConfluentClient:
    return ConfluentClient(cluster.storage_bootstrap_servers)


def produce_single_records(cluster: Cluster, names: list[str]) -> None:
    """Appends a batch of one record to partition 0 of each of `names`, in that order."""
    config = {"enable.idempotence": True, "batch.num.messages": 1, "linger.ms": 0}
    producer = confluent_kafka.Producer(
        config | {"bootstrap.servers": cluster.storage_bootstrap_servers}
    )
    generator, errors = random.Random(1), []
    for index, name in enumerate(names):
        if name != names[index - 1]:
            assert producer.flush(TIMEOUT_S) == 0
        producer.produce(
            name,
            f"{name} {index} {generator.randbytes(50).hex()} {'x' * 500}".encode(),
            f"key-{index % 7}" if index % 5 else None,
            0,
            timestamp=FIRST_TIMESTAMP + 10 * index + generator.randrange(50),
            headers=[("trace", b"%d" % index), ("empty", None)][: index % 3],
            on_delivery=lambda error, _: errors.append(error),
        )
    assert producer.flush(TIMEOUT_S) == 0
    assert not any(errors)


def read_with_librdkafka(servers: str, name: str) -> list[FullRecord]:
    config = {"bootstrap.servers": servers, "group.id": "unused", "enable.partition.eof": True}
    records = []
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.assign([confluent_kafka.TopicPartition(name, 0, confluent_kafka.OFFSET_BEGINNING)])
        while not (item := consumer.poll(2 * TIMEOUT_S)).error():
            fields = item.offset(), item.timestamp()[1], item.key(), item.value()
            records.append((*fields, item.headers() or []))
    assert item.error().code() == confluent_kafka.KafkaError._PARTITION_EOF
    return records


def read_with_kafka_python(servers: str, name: str, count: int) -> list[FullRecord]:
    consumer = kafka.KafkaConsumer(bootstrap_servers=servers, auto_offset_reset="earliest")
    with contextlib.closing(consumer):
        consumer.assign([kafka.TopicPartition(name, 0)])
        items = (next(consumer) for _ in range(count))
        return [(item.offset, item.timestamp, item.key, item.value, item.headers) for item in items]


def read_with_program(command: list[str], servers: str, name: str, count: int) -> list[bytes]:
    """Returns the values. The program is killed, so that it commits no offset for the next one."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    command = [*command, servers, name, "assign", "earliest"]
    with subprocess.Popen(command, cwd=SOURCE_DIRECTORY, **pipes) as process:
        timer = threading.Timer(2 * TIMEOUT_S, process.kill)
        timer.start()
        values = [process.stdout.readline().strip() for _ in range(count)]
        timer.cancel()
        process.kill()
    return values


def wait_for_merged_batch(raw: RawClient, name: str, offset: int) -> Any:
    def fetch_merged_batch() -> Any:
        response = retry_request(lambda: raw.connect_leader(name).fetch_partition(name, offset))
        batch = split_batches(response.records)[0]
        return batch.producer_id == -1 and batch

    return wait_until(fetch_merged_batch, f"a merged batch at offset {offset}")


@pytest.mark.parametrize("codec", CODECS)
def test_clients_read_the_records_of_the_leader(
    cluster: Cluster,
    storage: ConfluentClient,
    raw: RawClient,
    sarama_driver: str,
    name: str,
    codec: str,
) -> None:
    storage.create_topic(name, 3, {} if codec == "none" else {"compression.type": codec})
    continuous, severed = f"{name}-continuous", f"{name}-severed"
    storage.create_fork(continuous, name, mode="continuous")
    produce_single_records(
        cluster, [name if index % 150 else continuous for index in range(1, RECORD_COUNT)]
    )
    storage.delete_records(name, 17)
    storage.create_fork(severed, name, offsets="0:777,1:0,2:0")
    batch = wait_for_merged_batch(raw, name, 17)
    assert (batch.base_offset, batch.compression_type) == (17, CODECS.index(codec))
    wait_for_merged_batch(raw, name, 1200)
    batches = split_batches(raw.connect_leader(name).fetch_partition(name, 17).records)
    assert max(batch.last_offset_delta for batch in batches) > 100

    servers = cluster.bootstrap_servers
    for log_name, count in [(name, 1969), (severed, 760), (continuous, RECORD_COUNT - 1)]:
        expected = read_with_librdkafka(storage.bootstrap_servers, log_name)
        assert len(expected) == count
        assert read_with_librdkafka(servers, log_name) == expected
        assert read_with_kafka_python(servers, log_name, count) == expected
        for timestamp in range(FIRST_TIMESTAMP, FIRST_TIMESTAMP + 7000, 990):
            offset = next(record[0] for record in expected if record[1] >= timestamp)
            assert raw.find_offset(log_name, timestamp) == offset

    commands = [build_java_command("FollowLog"), [sarama_driver]]
    # These two need further packages for the other codecs.
    if codec in {"none", "gzip"}:
        commands += [
            [sys.executable, "python/follow_log.py", "aiokafka"],
            ["node", "kafkajs/follow_log.mjs"],
        ]

    def check_program(index: int) -> None:
        """Its fork ends inside a merged batch, and then has a record of its own."""
        fork = f"{name}-{index}"
        storage.create_fork(fork, continuous, offsets="0:1111,1:0,2:0")
        storage.produce_values(fork, {0: [b"own"]})
        values = read_with_program(commands[index], servers, fork, 1112)
        assert values == [*(record[3] for record in expected[:1111]), b"own"], commands[index]

    with ThreadPoolExecutor() as executor:
        list(executor.map(check_program, range(len(commands))))


def test_node_that_is_killed_while_merging_serves_the_same_records(
    cluster: Cluster, storage: ConfluentClient, name: str
) -> None:
    storage.create_topic(name, 1, {"compression.type": "gzip"})
    produce_single_records(cluster, [name] * 3 * RECORD_COUNT)
    expected, node = read_with_librdkafka(storage.bootstrap_servers, name), cluster.get_node()
    cluster.kill_nodes([node.node_id])
    shutil.rmtree(Path(node.data_dir) / "chunk-cache")

    def has_started_merging() -> bool:
        metrics = [
            "replay_cache_hit_bytes",
            "replay_cache_miss_bytes",
            "replay_cache_prefetched_bytes",
        ]
        return any(sum_metric(cluster.replay_nodes, metric) for metric in metrics)

    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(read_with_librdkafka, cluster.bootstrap_servers, name)
        for delay_s in [0, 0.02, 0.12]:
            cluster.restart_nodes([node.node_id])
            wait_until(has_started_merging, "the first fill", interval_s=0.002)
            time.sleep(delay_s)
            cluster.kill_nodes([node.node_id])
        cluster.restart_nodes([node.node_id])
        assert read.result() == expected
    assert read_with_librdkafka(cluster.bootstrap_servers, name) == expected


def test_new_epoch_is_compared_with_the_batch_before_merging(
    cluster: Cluster, storage: ConfluentClient, raw: RawClient, name: str
) -> None:
    storage.create_topic(name)
    producer_id, values = raw.allocate_producer_id(), [b"value %d" % index for index in range(9)]
    stored = build_batch(
        values, producer_id, timestamps=range(FIRST_TIMESTAMP, FIRST_TIMESTAMP + 9)
    )
    assert (
        retry_request(lambda: raw.connect_leader(name).produce_batch(name, stored)).base_offset == 0
    )
    produce_single_records(cluster, [name] * 500)
    wait_for_merged_batch(raw, name, 0)
    resent = build_batch(values[4:5], producer_id, epoch=1, timestamps=[FIRST_TIMESTAMP + 4])
    assert (
        raw.connect_leader(name).produce_batch(name, resent).error_code == ErrorCode.INVALID_RECORD
    )
