"""Forks and branches whose creation races commits or a shard's split."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import Consumer, TopicPartition

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.http import HttpClient
from support.transactions import open_consumer, start_producer
from support.waiting import TIMEOUT_S, wait_until

PARTITION_COUNT = 4
BRANCH_COUNT = 100
SPLIT_COUNT = 6


def test_branch_has_the_output_of_each_input_below_a_plain_commit(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    """The service commits the offset N of its input after N transactions."""
    topics, is_finished = [f"{name}-input", f"{name}-output"], threading.Event()
    for topic in topics:
        confluent.create_topic(topic, PARTITION_COUNT)
    partitions = [TopicPartition(topics[0], index) for index in range(PARTITION_COUNT)]

    def run_service(partition: int) -> None:
        api.append_values(topics[0], [""] * 10_000, partition)
        producer = start_producer(cluster, f"{name}-{partition}", **{"linger.ms": 0})
        with contextlib.closing(open_consumer(cluster, name)) as consumer:
            for offset in range(1, 10_000):
                producer.begin_transaction()
                producer.produce(topics[1], b"output", partition=partition)
                producer.commit_transaction(TIMEOUT_S)
                offsets = [TopicPartition(topics[0], partition, offset)]
                consumer.commit(offsets=offsets, asynchronous=False)
                if is_finished.is_set():
                    break

    with ThreadPoolExecutor(PARTITION_COUNT) as executor:
        services = executor.map(run_service, range(PARTITION_COUNT))
        try:
            wait_until(lambda: api.read_values(topics[1]), "the first output")
            body, http = {"topics": topics, "copy_groups": [name]}, cluster.open_failover_http()
            branches = [http.fetch_json("POST", "/v1/branches", body) for _ in range(BRANCH_COUNT)]
        finally:
            is_finished.set()
        list(services)
    for branch in branches:
        with contextlib.closing(Consumer(branch["kafka_config"] | {"group.id": name})) as consumer:
            for copied in consumer.committed(partitions, TIMEOUT_S):
                outputs = api.read_values(f"{branch['name']}:{topics[1]}", copied.partition)
                assert len(outputs) >= copied.offset


def test_fork_during_a_split_has_no_record_of_an_open_transaction(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=1", "memory_limit_mb=1024"]) as cluster:
        # The many partitions prolong the creation's work between its reads of the map.
        cluster.create_topic("orders", 20_000)
        api, producer = cluster.open_failover_http(), start_producer(cluster, "writer")

        def split_shard(partition: int) -> None:
            cluster.run_command("cluster", "split-shard", "0", f"--first-partition={partition}")

            def is_finished() -> bool:
                status = api.fetch_json("GET", "/v1/cluster")
                return len(status["shards"]) == SPLIT_COUNT + 3 - partition and not status["moves"]

            wait_until(is_finished, "the end of the split", interval_s=0.01)

        def create_forks(partition: int, is_split: threading.Event) -> list[str]:
            names: list[str] = []
            while not is_split.is_set():
                body = {"parent": "orders", "partitions": f"0,{partition}"}
                names.append(api.fetch_json("POST", "/v1/forks", body)["name"])
            return names

        split_shard(SPLIT_COUNT + 1)
        producer.begin_transaction()
        for partition in range(SPLIT_COUNT + 1):
            producer.produce("orders", b"uncommitted", partition=partition)
        assert producer.flush(TIMEOUT_S) == 0
        for partition in range(SPLIT_COUNT, 0, -1):
            with ThreadPoolExecutor(6) as executor:
                is_split = threading.Event()
                forks = executor.map(create_forks, [partition] * 6, [is_split] * 6)
                try:
                    split_shard(partition)
                finally:
                    is_split.set()
                # Only each client's last forks can have raced the end of the split.
                names = [name for names in forks for name in names[-20:]]
            assert not [name for name in names if api.read_values(name, partition)]
