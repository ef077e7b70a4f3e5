"""Stock clients while a node is silent or restarts."""

import asyncio
import contextlib
import itertools
import os
import re
import signal
import statistics
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import aiokafka
import confluent_kafka
import pytest
from confluent_kafka.admin import AdminClient, NewTopic
from kafka.protocol.metadata import ApiVersionsRequest

from support.clients import ConfluentClient, KafkaPythonClient
from support.cluster import Cluster, run_cluster
from support.java import build_java_command
from support.raw import ErrorCode, RawClient, build_batch, build_metadata, build_produce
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


def test_librdkafka_consumer_of_a_range_leaves_a_silent_node_without_a_timeout(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    """The topic is large enough for blocks of partitions. Each consumer reads two neighbours."""
    confluent.create_topic(name, 10 * PARTITION_COUNT)
    ranges = [range(start, start + 2) for start in range(0, 10 * PARTITION_COUNT, 80)]
    config = {"bootstrap.servers": cluster.bootstrap_servers}
    with contextlib.ExitStack() as cleanup:
        consumers = []
        for partitions in ranges:
            # The timeout is longer than the test, so only a live node can end the wait.
            consumer_config = {"group.id": str(partitions), "socket.timeout.ms": 300_000}
            consumer = confluent_kafka.Consumer(
                config | consumer_config | {"enable.auto.commit": False}
            )
            cleanup.callback(consumer.close)
            consumer.assign([confluent_kafka.TopicPartition(name, p, 0) for p in partitions])
            consumers.append(consumer)
        producer = confluent_kafka.Producer(config | {"enable.idempotence": True})

        def check_deliveries() -> None:
            missing = set(itertools.chain(*ranges))
            for partition in missing:
                producer.produce(name, b"value", partition=partition)

            def is_delivered() -> bool:
                # A producer learns of the silent node only while it sends to live ones.
                for partition in range(2, 10 * PARTITION_COUNT, 80):
                    producer.produce(name, b"other", partition=partition)
                producer.poll(0)
                messages = itertools.chain(*(item.consume(10, 0.01) for item in consumers))
                missing.difference_update(item.partition() for item in messages if not item.error())
                return not missing

            wait_until(is_delivered, "a record of each partition")

        check_deliveries()
        cluster.nodes[2].pause()
        cleanup.callback(cluster.nodes[2].resume)
        check_deliveries()


def test_librdkafka_admin_client_leaves_a_controller_that_has_stopped(
    cluster: Cluster, name: str
) -> None:
    admins = [
        AdminClient({"bootstrap.servers": node.kafka_address, "client.id": f"admin-{index}"})
        for index in range(4)
        for node in cluster.nodes.values()
    ]
    controller_ids = [admin.list_topics(timeout=TIMEOUT_S).controller_id for admin in admins]
    for index in range(12):
        config = {"bootstrap.servers": cluster.bootstrap_servers, "client.id": f"admin-{index % 4}"}
        admins.append(AdminClient(config))
        # It connects to all nodes, and sends Metadata on only some of those connections.
        admins[-1].list_consumer_groups().exception(TIMEOUT_S)
    stopped_id = statistics.mode(controller_ids)
    cluster.stop_nodes([stopped_id])
    for index, admin in enumerate(admins):
        # Without topics, only a new connection or the refresh after 5 minutes has new metadata.
        topic = NewTopic(f"{name}-{index}", 1)
        admin.create_topics([topic], request_timeout=TIMEOUT_S / 2)[topic.topic].result()


def test_librdkafka_connection_that_has_only_read_offsets_ends_with_its_controller(
    cluster: Cluster, raw: RawClient, topic: str
) -> None:
    controller_id = raw.connect_node(1).call(build_metadata(topic)).controller_id
    connection = raw.connect_node(min(cluster.nodes.keys() - {controller_id}))
    software = {"client_software_name": "librdkafka", "client_software_version": "2.16.0"}
    connection.call(ApiVersionsRequest(version=3, **software))
    connection.list_offset(topic, -1)
    cluster.stop_nodes([controller_id])
    assert connection.receive_frame() is None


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


def test_follower_forwards_only_idempotent_batches_of_librdkafka(
    cluster: Cluster, raw: RawClient, name: str
) -> None:
    topic = name
    cluster.create_topic(topic, 1, "producer.idempotence.required=false")
    leader_id = raw.find_leader(topic)
    follower_id = next(node_id for node_id in cluster.nodes if node_id != leader_id)
    producer_id = raw.allocate_producer_id()
    batches = [build_batch([b"value"], producer_id, sequence=index) for index in range(5)]

    def send_batches(client_id: str, batches: list[bytes]) -> list[tuple[int, int]]:
        connection = raw.connect_node(follower_id, client_id=client_id)
        connection.call(ApiVersionsRequest(version=2))
        connection.send_requests(*(build_produce(topic, batch, version=10) for batch in batches))
        results = [
            connection.receive_response().responses[0].partition_responses[0] for _ in batches
        ]
        assert {result.current_leader.leader_id for result in results} == {leader_id}
        return [(result.error_code, result.base_offset) for result in results]

    refusal = (ErrorCode.NOT_LEADER_OR_FOLLOWER, -1)
    assert send_batches("other", batches) == [refusal] * 5
    assert send_batches("rdkafka", [build_batch([b"value"])]) == [refusal]
    # librdkafka takes this code as the success of only that batch.
    expected = [(ErrorCode.DUPLICATE_SEQUENCE_NUMBER, offset) for offset in range(5)]
    assert send_batches("rdkafka", batches) == expected
    assert send_batches("rdkafka", batches) == expected, "a retry gets its original offset"


def test_librdkafka_keeps_its_order_through_a_rolling_restart(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    producer = confluent_kafka.Producer(config | {"linger.ms": 0})
    # Each record's value is the offset that it must get.
    reports: list[tuple[object, int, int]] = []

    def record_delivery(error: object, message: Any) -> None:
        reports.append((error, message.offset(), int(message.value())))

    def restart_nodes() -> None:
        for node_id in cluster.nodes:
            cluster.stop_nodes([node_id])
            cluster.restart_nodes([node_id])
            cluster.wait_until_healthy()

    with ThreadPoolExecutor() as executor:
        restarts, record_count = executor.submit(restart_nodes), 0
        while not restarts.done():
            offset, partition = divmod(record_count, 6)
            producer.produce(name, b"%d" % offset, partition=partition, on_delivery=record_delivery)
            producer.poll(0.001)
            record_count += 1
        restarts.result()
    assert producer.flush(TIMEOUT_S) == 0
    assert len(reports) == record_count
    assert [report for report in reports if report[0] or report[1] != report[2]] == []


def test_java_producer_rebootstraps_from_a_silent_node(tmp_path: Path, name: str) -> None:
    with run_cluster(tmp_path, ["rebootstrap_enabled=true"]) as cluster:
        cluster.create_topic(name, PARTITION_COUNT)
        # Longer than the test, so only the live nodes can end the producer's wait.
        timeouts = ["request.timeout.ms=300000", "delivery.timeout.ms=400000"]
        command = [*build_java_command("ProducerDriver"), *timeouts, cluster.nodes[1].kafka_address]
        pipe = subprocess.PIPE
        with subprocess.Popen([*command, name], stdin=pipe, stdout=pipe) as producer:
            assert producer.stdin and producer.stdout
            os.set_blocking(producer.stdout.fileno(), False)
            output, round_numbers = bytearray(), itertools.count()

            def is_acknowledged(prefix: str) -> bool:
                """Sends a further record to each partition."""
                assert producer.stdin and producer.stdout
                key = f"{prefix}-{next(round_numbers)}"
                producer.stdin.write(
                    "".join(f"{index} {key} value\n" for index in range(PARTITION_COUNT)).encode()
                )
                producer.stdin.flush()
                output.extend(producer.stdout.read() or b"")
                partitions = re.findall(rf"acknowledged {prefix}-\d+ (\d+) ", output.decode())
                return len(set(partitions)) == PARTITION_COUNT

            try:
                wait_until(lambda: is_acknowledged("before"), "the first records", interval_s=0.2)
                cluster.nodes[2].pause()
                wait_until(lambda: is_acknowledged("after"), "the later records", interval_s=0.2)
            finally:
                producer.kill()
                cluster.nodes[2].resume()
