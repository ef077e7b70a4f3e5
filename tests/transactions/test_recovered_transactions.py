"""Transactions that are open during a forced recovery."""

import contextlib
from pathlib import Path

import pytest
from confluent_kafka import KafkaException, Producer

from support.cluster import run_cluster
from support.links import read_contents
from support.raw import LATEST_TIMESTAMP, RawClient, decode_records
from support.recovery import choose_shard_majority, recover_shards
from support.releases import get_release_binary, upgrade_nodes
from support.transactions import start_producer, write_value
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


def test_commit_that_waits_for_a_recovery_succeeds_only_with_all_records(tmp_path: Path) -> None:
    def attempt_commit(producer: Producer, timeout_s: float) -> bool:
        """After a timeout, librdkafka continues the commit, and the next call waits for it."""
        with contextlib.suppress(KafkaException):
            producer.commit_transaction(timeout_s)
            return True
        return False

    with (
        run_cluster(tmp_path, [f"initial_shard_count={SHARD_COUNT}"], node_count=6) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        cluster.create_topic("ledger", SHARD_COUNT)
        cluster.wait_until_healthy()
        lost_ids, survivor_id = choose_shard_majority(cluster)
        # Some of these IDs have their coordinator in an intact shard.
        names = [f"payer-{index}" for index in range(6)]
        config = {"transaction.timeout.ms": 600_000, "reconnect.backoff.max.ms": 500}
        producers = {name: start_producer(cluster, name, **config, log_level=0) for name in names}
        cluster.stop_nodes([survivor_id])
        for name, producer in producers.items():
            producer.begin_transaction()
            for partition in range(SHARD_COUNT):
                producer.produce("ledger", name, partition=partition)
        for producer in producers.values():
            if producer.flush(TIMEOUT_S):
                pytest.fail("a record was not acknowledged")
        cluster.kill_nodes(lost_ids)
        cluster.start_nodes([survivor_id])
        for producer in producers.values():
            if attempt_commit(producer, 0.1):
                pytest.fail("a commit has succeeded without the majority of a participant")

        def has_marker() -> bool:
            """A marker in an intact shard shows that a coordinator has decided."""
            for node_id in set(cluster.nodes) - {*lost_ids, survivor_id}:
                for partition in range(SHARD_COUNT):
                    with (
                        contextlib.suppress(TimeoutError),
                        contextlib.closing(raw.connect_node(node_id, timeout_s=0.5)) as connection,
                    ):
                        result = connection.list_offset("ledger", LATEST_TIMESTAMP, partition)
                        if result.offset > len(names):
                            return True
            return False

        wait_until(has_marker, "a decided commit", interval_s=0.2)
        recover_shards(cluster, lost_ids, survivor_id)
        committed_names = [name for name in names if attempt_commit(producers[name], TIMEOUT_S)]
        values = []
        for partition in range(SHARD_COUNT):
            connection = raw.connect_leader("ledger", partition)
            result = connection.fetch_partition("ledger", 0, partition=partition)
            values += [record.value for record in decode_records(result.records or b"")]
        record_counts = {name: values.count(name.encode()) for name in committed_names}
        assert record_counts == dict.fromkeys(committed_names, SHARD_COUNT)


@pytest.mark.parametrize("has_later_write", [False, True])
def test_transaction_whose_start_is_lost_cannot_commit(
    tmp_path: Path, has_later_write: bool
) -> None:
    with run_cluster(tmp_path, [], node_count=3) as cluster:
        cluster.create_topic("ledger", 2)
        config = {"transaction.timeout.ms": 600_000, "reconnect.backoff.max.ms": 500}
        producer = start_producer(cluster, "payer", **config, log_level=0)
        # Without node 2, the commit needs node 1, which then has the whole transaction.
        cluster.stop_nodes([2])
        write_value(producer, "ledger", b"earlier")
        producer.commit_transaction(TIMEOUT_S)
        cluster.restart_nodes([2])
        cluster.wait_until_healthy()
        cluster.stop_nodes([1])
        producer.begin_transaction()
        producer.produce("ledger", b"debit", partition=0)
        assert producer.flush(TIMEOUT_S) == 0
        cluster.kill_nodes([2, 3])
        cluster.start_nodes([1])
        recover_shards(cluster, [2, 3], 1)
        with pytest.raises(KafkaException) as caught:
            if has_later_write:
                producer.produce("ledger", b"credit", partition=1)
            producer.commit_transaction(TIMEOUT_S)
        error = caught.value.args[0]
        assert (error.txn_requires_abort(), error.fatal()) == (has_later_write, not has_later_write)
        if has_later_write:
            producer.abort_transaction(TIMEOUT_S)
        else:
            producer = start_producer(cluster, "payer")
        write_value(producer, "ledger", b"later")
        producer.commit_transaction(TIMEOUT_S)

        def read_values() -> list[bytes | None]:
            values = [value for _, _, value, _ in read_contents(cluster, "ledger").values()]
            return values if b"later" in values else []

        assert sorted(wait_until(read_values, "the commit")) == [b"earlier", b"later"]


def test_producer_from_release_0_4_cannot_commit_after_its_start_is_lost(tmp_path: Path) -> None:
    """The survivor has none of the producer's commands at protocol 7."""
    with run_cluster(tmp_path, binary=get_release_binary("0.4"), node_count=3) as cluster:
        cluster.create_topic("earlier", 1)
        cluster.create_topic("ledger", 2)
        config = {"transaction.timeout.ms": 600_000, "reconnect.backoff.max.ms": 500}
        producer = start_producer(cluster, "payer", **config, log_level=0)
        write_value(producer, "earlier", b"first")
        producer.commit_transaction(TIMEOUT_S)
        upgrade_nodes(cluster)
        # Without node 2, the creation needs node 1, whose catalog then has protocol 7.
        cluster.stop_nodes([2])
        cluster.create_topic("upgraded", 1)
        cluster.restart_nodes([2])
        cluster.wait_until_healthy()
        cluster.stop_nodes([1])
        producer.begin_transaction()
        producer.produce("ledger", b"debit", partition=0)
        assert producer.flush(TIMEOUT_S) == 0
        cluster.kill_nodes([2, 3])
        cluster.start_nodes([1])
        recover_shards(cluster, [2, 3], 1)
        with pytest.raises(KafkaException) as caught:
            producer.produce("ledger", b"credit", partition=1)
            producer.commit_transaction(TIMEOUT_S)
        assert caught.value.args[0].txn_requires_abort(), caught.value
        producer.abort_transaction(TIMEOUT_S)
        write_value(producer, "ledger", b"later")
        producer.commit_transaction(TIMEOUT_S)
        contents = wait_until(lambda: read_contents(cluster, "ledger"), "the commit")
        assert [value for _, _, value, _ in contents.values()] == [b"later"]
