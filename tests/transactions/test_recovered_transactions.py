"""Transactions that are open during a forced recovery."""

from pathlib import Path

import pytest
from confluent_kafka import KafkaException, Producer

from support.cluster import run_cluster
from support.links import read_contents
from support.recovery import choose_shard_majority, recover_shards
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until

SHARD_COUNT = 6


def test_transaction_with_a_recovered_participant_can_only_be_aborted(tmp_path: Path) -> None:
    def write_partitions(producer: Producer, value: bytes) -> None:
        producer.begin_transaction()
        for partition in range(SHARD_COUNT):
            producer.produce("ledger", value, partition=partition)
        assert producer.flush(TIMEOUT_S) == 0

    with run_cluster(tmp_path, [f"initial_shard_count={SHARD_COUNT}"], node_count=6) as cluster:
        cluster.create_topic("ledger", SHARD_COUNT)
        cluster.wait_until_healthy()
        lost_ids, survivor_id = choose_shard_majority(cluster)
        # Some of these IDs have their coordinator in an intact shard.
        config = {"transaction.timeout.ms": 600_000, "log_level": 0}
        producers = [start_producer(cluster, f"payer-{index}", **config) for index in range(6)]
        for producer in producers:
            write_partitions(producer, b"open")
        cluster.kill_nodes(lost_ids)
        recover_shards(cluster, lost_ids, survivor_id)
        for index, producer in enumerate(producers):
            with pytest.raises(KafkaException) as caught:
                producer.commit_transaction(TIMEOUT_S)
            error = caught.value.args[0]
            assert not error.retriable(), error
            write_partitions(successor := start_producer(cluster, f"payer-{index}"), b"later")
            successor.commit_transaction(TIMEOUT_S)

        def read_values() -> list[bytes | None]:
            """A participant can have a transaction open that its recovered coordinator has lost."""
            values = [value for _, _, value, _ in read_contents(cluster, "ledger").values()]
            return values if values.count(b"later") >= SHARD_COUNT * len(producers) else []

        values = wait_until(read_values, "the later transactions", interval_s=0.2)
        assert values == [b"later"] * SHARD_COUNT * len(producers)
