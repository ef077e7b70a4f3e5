"""Stock clients while a node is silent or restarts."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path

import aiokafka
import confluent_kafka
import pytest

from support.clients import ConfluentClient, KafkaPythonClient
from support.cluster import Cluster, run_cluster
from support.raw import RawClient
from support.waiting import TIMEOUT_S, wait_until

PARTITION_COUNT = 48


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path) as cluster:
        yield cluster


def test_librdkafka_leaves_a_silent_node_without_a_timeout(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    # Both are longer than the test, so only the live nodes can end the clients' wait.
    config = {
        "bootstrap.servers": cluster.bootstrap_servers,
        "socket.timeout.ms": 300_000,
        "topic.metadata.refresh.interval.ms": 300_000,
    }
    producer = confluent_kafka.Producer(config | {"enable.idempotence": True})
    group_config = config | {"auto.offset.reset": "earliest", "session.timeout.ms": 300_000}
    with contextlib.ExitStack() as cleanup:
        # Some of the groups have the silent node as their coordinator.
        values: dict[confluent_kafka.Consumer, list[bytes]] = {}
        for index in range(6):
            consumer = confluent_kafka.Consumer(group_config | {"group.id": f"group-{index}"})
            cleanup.callback(consumer.close)
            consumer.subscribe([name])
            values[consumer] = []
        expected: list[bytes] = []

        def is_delivered(record_count: int) -> bool:
            for partition in range(PARTITION_COUNT):
                expected.append(b"%d" % len(expected))
                producer.produce(name, expected[-1], partition=partition)
            producer.poll(0)
            for consumer, received in values.items():
                received.extend(message.value() for message in consumer.consume(10_000, 0.02))
            return all(
                set(received) >= set(expected[:record_count]) for received in values.values()
            )

        wait_until(lambda: is_delivered(PARTITION_COUNT), "the first records")
        os.kill(cluster.nodes[2].pid, signal.SIGSTOP)
        cleanup.callback(os.kill, cluster.nodes[2].pid, signal.SIGCONT)
        record_count = len(expected) + 10 * PARTITION_COUNT
        wait_until(lambda: is_delivered(record_count), "the records that follow the pause")
        for consumer, received in values.items():
            assert len(set(received)) == len(received)
            offsets = [confluent_kafka.TopicPartition(name, 0, 1)]
            assert consumer.commit(offsets=offsets, asynchronous=False)[0].error is None


def test_kafka_python_follows_a_leader_that_its_metadata_lacks(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    with KafkaPythonClient(cluster.bootstrap_servers).open_consumer(name, name) as consumer:

        def check_delivery(value: bytes) -> None:
            confluent.produce_values(name, {index: [value] for index in range(PARTITION_COUNT)})
            records = consumer.read_records(PARTITION_COUNT)
            assert [record.value for record in records] == [value] * PARTITION_COUNT

        def is_leading_again() -> bool:
            assert consumer.poll_records() == []
            return cluster.run_command("cluster", "status")["nodes"][1]["leader_count"] > 0

        check_delivery(b"before")
        cluster.kill_nodes([2])
        check_delivery(b"during")
        cluster.restart_nodes([2])
        wait_until(is_leading_again, "the restarted node to lead")
        check_delivery(b"after")


@pytest.mark.parametrize("is_fork", [False, True])
def test_aiokafka_resets_its_position_after_a_change_of_leader(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient, topic: str, is_fork: bool
) -> None:
    raw.append_values(topic, [b"first"])
    confluent.create_fork("what-if", topic)
    partition = aiokafka.TopicPartition("what-if" if is_fork else topic, 0)

    def restart_leader(node_id: int) -> None:
        cluster.restart_nodes([node_id])
        wait_until(lambda: raw.find_leader(topic) == node_id, "the return of the leadership")

    async def read_first_value() -> bytes:
        preferred_id = raw.describe_topic(topic).partitions[0].replica_nodes[0]
        cluster.kill_nodes([preferred_id], signal.SIGTERM)
        address = cluster.nodes[raw.find_leader(topic)].kafka_address
        async with aiokafka.AIOKafkaConsumer(bootstrap_servers=address) as consumer:
            consumer.assign([partition])
            # The error of a fetch would refresh the metadata.
            consumer.pause(partition)
            assert await consumer.position(partition) == 1
            await asyncio.to_thread(restart_leader, preferred_id)
            await consumer.seek_to_beginning(partition)
            consumer.resume(partition)
            return (await consumer.getone()).value

    assert asyncio.run(asyncio.wait_for(read_first_value(), TIMEOUT_S)) == b"first"
