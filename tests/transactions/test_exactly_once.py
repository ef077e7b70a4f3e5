"""Stock clients copy a topic exactly once, while nodes and the copier itself are killed.

A copier takes the bootstrap servers, the source, the destination and the partition count. It aborts
about every third transaction, and then repeats it. It handles no error.
"""

import contextlib
import itertools
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import confluent_kafka
import pytest

from support.cluster import run_cluster
from support.java import build_java_command
from support.raw import RawClient, split_batches
from support.waiting import TIMEOUT_S, wait_until

PARTITION_COUNT = 6
CLIENT_DIRECTORY = Path(__file__).parents[1] / "clients"
COPIERS = {
    "librdkafka": lambda: [sys.executable, CLIENT_DIRECTORY / "python/transactional_copier.py"],
    "java": lambda: build_java_command("TransactionalCopier"),
}


@contextlib.contextmanager
def send_numbers(bootstrap_servers: str, numbers: Iterator[int]) -> Iterator[None]:
    """Sends about 200 a second. A number's partition is its remainder."""
    config = {"bootstrap.servers": bootstrap_servers, "enable.idempotence": True}
    producer, stop_event = confluent_kafka.Producer(config), threading.Event()

    def send_until_stopped() -> None:
        while not stop_event.wait(0.005):
            number = next(numbers)
            producer.produce("source", str(number), partition=number % PARTITION_COUNT)

    thread = threading.Thread(target=send_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
    assert producer.flush(TIMEOUT_S) == 0


@pytest.mark.timeout(300)
@pytest.mark.parametrize("library", COPIERS)
def test_copy_is_exact_after_kills(library: str, tmp_path: Path) -> None:
    numbers = itertools.count()
    next_numbers = list(range(PARTITION_COUNT))

    def wait_for_copy(end_number: int) -> None:
        def has_numbers() -> bool:
            assert copier.poll() is None, "the copier has failed"
            for message in consumer.consume(10_000, 0.1):
                if not message.error():
                    assert int(message.value()) == next_numbers[message.partition()]
                    next_numbers[message.partition()] += PARTITION_COUNT
            return min(next_numbers) >= end_number

        wait_until(has_numbers, f"a copy of {end_number} numbers", 2 * TIMEOUT_S)

    with run_cluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        for topic in ["source", "destination"]:
            cluster.create_topic(topic, PARTITION_COUNT)
        servers = cluster.bootstrap_servers
        consumer = confluent_kafka.Consumer({"bootstrap.servers": servers, "group.id": "observer"})
        stack.callback(consumer.close)
        indexes = range(PARTITION_COUNT)
        consumer.assign([confluent_kafka.TopicPartition("destination", i, 0) for i in indexes])
        command = [*COPIERS[library](), servers, "source", "destination", str(PARTITION_COUNT)]

        def start_copier() -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
            return process

        with send_numbers(servers, numbers):
            copier = start_copier()
            for node_id in cluster.nodes:
                wait_for_copy(max(next_numbers) + 200)
                cluster.kill_nodes([node_id])
                wait_for_copy(max(next_numbers) + 200)
                copier.kill()
                copier = start_copier()
                cluster.restart_nodes([node_id])
        end_number = next(numbers)
        wait_for_copy(end_number)
        assert max(next_numbers) == end_number + PARTITION_COUNT - 1
        with contextlib.closing(RawClient(cluster)) as raw:
            fetched = raw.connect_leader("destination").fetch_partition("destination", 0)
        # Each of the four copiers and each abort starts an epoch. Under KIP-890, each commit does.
        epochs = [b.producer_epoch for b in split_batches(fetched.records) if b.is_control_batch]
        assert len(set(epochs)) > 4, epochs
        assert (len(set(epochs)) == len(epochs)) == (library == "java"), epochs
