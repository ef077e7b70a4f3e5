"""Stock consumers on a node that has more replays than it serves at once."""

import contextlib
import logging
import random
import re
import threading
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import confluent_kafka
import kafka
import pytest

from support.clients import ConfluentClient, Record
from support.cluster import Cluster, Node, run_cluster
from support.waiting import TIMEOUT_S, wait_until

CONSUMER_COUNT = 24
# A read of more than 4 MiB is a replay.
RECORD_COUNT, RECORD_BYTES = 160, 50_000

PollRecords = Callable[[], list[Record]]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("overload"), ["fork_threads=1"]) as cluster:
        yield cluster


@contextlib.contextmanager
def open_confluent_consumer(servers: str, fork: str) -> Iterator[PollRecords]:
    errors: list[object] = []
    config = {"bootstrap.servers": servers, "group.id": fork, "error_cb": errors.append}
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:

        def poll_records() -> list[Record]:
            # It starts to fetch when it is assigned.
            if not consumer.assignment():
                consumer.assign([confluent_kafka.TopicPartition(fork, 0, 0)])
            messages = consumer.consume(RECORD_COUNT, 0.1)
            assert errors + [item.error() for item in messages if item.error()] == []
            return [Record(item.partition(), item.offset(), item.value()) for item in messages]

        yield poll_records


@contextlib.contextmanager
def open_kafka_python_consumer(servers: str, fork: str) -> Iterator[PollRecords]:
    with contextlib.closing(kafka.KafkaConsumer(bootstrap_servers=servers)) as consumer:
        partition = kafka.TopicPartition(fork, 0)
        consumer.assign([partition])
        consumer.seek(partition, 0)
        yield lambda: [
            Record(item.partition, item.offset, item.value)
            for item in consumer.poll(100).get(partition, [])
        ]


def get_backlog(node: Node) -> float:
    with urllib.request.urlopen(
        f"http://{node.http_address}/metrics", timeout=TIMEOUT_S
    ) as response:
        (value,) = re.findall(r"^forklog_replay_backlog (\S+)$", response.read().decode(), re.M)
    return float(value)


def replay_forks(cluster: Cluster, forks: list[str], expected: list[Record]) -> float:
    """Replays all forks at once, half with each library, and returns the highest backlog."""
    start_barrier = threading.Barrier(len(forks), timeout=TIMEOUT_S)

    def replay_fork(index: int) -> None:
        record_count = 0

        def has_all_records() -> bool:
            nonlocal record_count
            for record in poll_records():
                assert record == expected[record_count]
                record_count += 1
            return record_count == len(expected)

        open_consumer = open_confluent_consumer if index % 2 else open_kafka_python_consumer
        with open_consumer(cluster.bootstrap_servers, forks[index]) as poll_records:
            start_barrier.wait()
            wait_until(has_all_records, f"the records of {forks[index]}", interval_s=0)

    backlogs: list[float] = []
    with ThreadPoolExecutor(len(forks)) as executor:
        replays = [executor.submit(replay_fork, index) for index in range(len(forks))]

        def sample_backlogs() -> bool:
            backlogs.extend(map(get_backlog, cluster.storage_nodes.values()))
            return all(replay.done() for replay in replays)

        wait_until(sample_backlogs, "the end of all replays", 2 * TIMEOUT_S)
    for replay in replays:
        replay.result()
    return max(backlogs)


def test_stock_consumers_finish_their_replays_through_a_backlog(
    cluster: Cluster, confluent: ConfluentClient, topic: str, caplog: pytest.LogCaptureFixture
) -> None:
    generator = random.Random(1)
    values = [generator.randbytes(RECORD_BYTES) for _ in range(RECORD_COUNT)]
    expected = confluent.produce_values(topic, {0: values})
    forks = [f"{topic}-{index}" for index in range(CONSUMER_COUNT)]
    for fork in forks:
        confluent.create_fork(fork, topic)
    # The gauge is sampled every 100 ms, so it can miss the backlog of one round on a fast machine.
    wait_until(lambda: replay_forks(cluster, forks, expected) > 0, "a replay backlog")
    # kafka-python only logs the errors that it retries.
    assert [item.message for item in caplog.records if item.levelno >= logging.ERROR] == []
