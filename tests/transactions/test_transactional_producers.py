"""The transactional producers of stock clients, and the requests that describe them."""

import asyncio
import subprocess
from pathlib import Path

import aiokafka
import kafka
import pytest
from confluent_kafka import KafkaError, KafkaException, TopicPartition

from support.backups import back_up_cluster, restore_cluster
from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.java import build_java_command
from support.transactions import open_consumer, read_committed, start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until

# Each transaction's value, its offset for the group, and whether it commits.
TRANSACTIONS = [(b"first", 1, True), (b"aborted", 2, False), (b"second", 3, True), (b"", 4, False)]


def run_confluent_kafka(cluster: Cluster, name: str) -> None:
    producer, consumer = start_producer(cluster, name), open_consumer(cluster, name)
    for value, offset, is_commit in TRANSACTIONS:
        write_value(producer, name, value)
        offsets = [TopicPartition(name, 0, offset)]
        producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata())
        producer.commit_transaction() if is_commit else producer.abort_transaction()


def run_kafka_python(cluster: Cluster, name: str) -> None:
    servers = cluster.bootstrap_servers
    producer = kafka.KafkaProducer(bootstrap_servers=servers, transactional_id=name)
    producer.init_transactions()
    for value, offset, is_commit in TRANSACTIONS:
        producer.begin_transaction()
        producer.send(name, value).get(TIMEOUT_S)
        offsets = {kafka.TopicPartition(name, 0): kafka.OffsetAndMetadata(offset, "", -1)}
        producer.send_offsets_to_transaction(offsets, name)
        producer.commit_transaction() if is_commit else producer.abort_transaction()
    producer.close()


async def run_aiokafka(cluster: Cluster, name: str) -> None:
    servers = cluster.bootstrap_servers
    async with aiokafka.AIOKafkaProducer(
        bootstrap_servers=servers, transactional_id=name
    ) as client:
        for value, offset, is_commit in TRANSACTIONS:
            await client.begin_transaction()
            await client.send_and_wait(name, value)
            offsets = {aiokafka.TopicPartition(name, 0): offset}
            await client.send_offsets_to_transaction(offsets, name)
            await (client.commit_transaction() if is_commit else client.abort_transaction())


RUNNERS = {
    "confluent-kafka": run_confluent_kafka,
    "kafka-python": run_kafka_python,
    "aiokafka": lambda cluster, name: asyncio.run(run_aiokafka(cluster, name)),
}


@pytest.mark.parametrize("library", RUNNERS)
def test_only_committed_records_and_offsets_count(
    cluster: Cluster, topic: str, library: str
) -> None:
    RUNNERS[library](cluster, topic)
    assert read_committed(cluster, topic) == [b"first", b"second"]
    [committed] = open_consumer(cluster, topic).committed([TopicPartition(topic, 0)], TIMEOUT_S)
    assert committed.offset == 3


def test_consumer_waits_for_the_offsets_of_an_open_transaction(
    cluster: Cluster, topic: str
) -> None:
    producer, consumer = start_producer(cluster, topic), open_consumer(cluster, topic)
    for value in [b"consumed", b"next"]:
        write_value(producer, topic, value)
        producer.commit_transaction()
    producer.begin_transaction()
    offsets = [TopicPartition(topic, 0, 1)]
    producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata())
    consumer.assign([TopicPartition(topic, 0)])
    assert consumer.poll(1.5) is None
    producer.commit_transaction()
    assert consumer.poll(TIMEOUT_S).value() == b"next"


@pytest.mark.parametrize("cause", ["successor", "timeout"])
def test_fenced_producer_cannot_commit(
    cluster: Cluster, confluent: ConfluentClient, topic: str, cause: str
) -> None:
    timeout_ms = 2000 if cause == "timeout" else 600_000
    zombie = start_producer(cluster, topic, **{"transaction.timeout.ms": timeout_ms})
    write_value(zombie, topic, b"aborted")
    confluent.produce_values(topic, {0: [b"plain"]})
    if cause == "successor":
        start_producer(cluster, topic)
    assert wait_until(lambda: read_committed(cluster, topic), "the abort") == [b"plain"]
    with pytest.raises(KafkaException) as failure:
        zombie.commit_transaction(TIMEOUT_S)
    assert failure.value.args[0].code() == KafkaError._FENCED


def test_restore_fences_a_producer_whose_later_records_are_lost(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as cluster:
        cluster.create_topic("orders", 1)
        producer = start_producer(cluster, "writer")
        write_value(producer, "orders", b"saved")
        cluster.stop_nodes(cluster.nodes)
        backup = back_up_cluster(cluster.directory)
        cluster.restart_nodes(cluster.nodes)
        producer.produce("orders", b"lost")
        assert producer.flush(TIMEOUT_S) == 0
        cluster.stop_nodes(cluster.nodes)
        restore_cluster(cluster.directory, backup)
        cluster.restart_nodes(cluster.nodes)
        with pytest.raises(KafkaException) as failure:
            producer.commit_transaction(TIMEOUT_S)
        assert failure.value.args[0].code() == KafkaError._FENCED
        successor = start_producer(cluster, "writer")
        write_value(successor, "orders", b"next")
        successor.commit_transaction(TIMEOUT_S)
        assert read_committed(cluster, "orders") == [b"next"]


def test_timeout_above_the_limit_is_refused(cluster: Cluster, name: str) -> None:
    with pytest.raises(KafkaException, match="INVALID_TRANSACTION_TIMEOUT"):
        start_producer(cluster, name, **{"transaction.timeout.ms": 3_600_001})


def test_java_admin_describes_and_terminates_a_transaction(cluster: Cluster, topic: str) -> None:
    producer = start_producer(cluster, topic)
    write_value(producer, topic, b"committed")
    producer.commit_transaction()
    write_value(producer, topic, b"open")
    command = [*build_java_command("TransactionAdmin"), cluster.bootstrap_servers, topic]
    assert subprocess.check_output(command, text=True).splitlines() == [
        "listed: [Ongoing]",
        f"described: Ongoing 60000 [{topic}-0]",
        "producer: true 1 OptionalLong[2]",
        "listed: [Empty]",
        "described: Empty 60000 []",
        "producer: true 1 OptionalLong.empty",
    ]
    assert read_committed(cluster, topic) == [b"committed"]
