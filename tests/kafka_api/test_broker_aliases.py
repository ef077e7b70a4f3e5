"""The additional broker IDs that a busy librdkafka producer sees."""

import json
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from kafka.protocol.admin import ListGroupsRequest
from kafka.protocol.metadata import ApiVersionsRequest

from support.clients import ConfluentClient, ConfluentProducer
from support.cluster import Cluster, run_cluster
from support.raw import Connection, RawClient, build_batch, build_metadata, build_produce
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until

PARTITION_COUNT = 120
ALIAS_IDS = {node_id + index * 1_000_000 for node_id in (1, 2, 3) for index in range(8)}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("aliases"), ["max_broker_ids_per_node=8"]) as cluster:
        yield cluster


def connect_as_librdkafka(raw: RawClient, client_id: str) -> Connection:
    connection = raw.connect_node(1, client_id=client_id)
    software = {"client_software_name": "librdkafka", "client_software_version": "2.16.0"}
    connection.call(ApiVersionsRequest(version=3, **software))
    return connection


def fill_window(raw: RawClient, connection: Connection, topic: str) -> set[int]:
    """Returns the broker IDs that the connection sees afterwards."""
    batch = build_batch([b"value"], raw.allocate_producer_id())
    connection.send_requests(*(build_produce(topic, batch, i) for i in range(PARTITION_COUNT)))
    for _ in range(PARTITION_COUNT):
        connection.receive_response()
    return {broker.node_id for broker in connection.call(build_metadata(topic)).brokers}


def test_group_listing_ends_the_aliases_of_its_producer(
    confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    producer, admin = (connect_as_librdkafka(raw, name) for _ in range(2))
    assert fill_window(raw, producer, name) == ALIAS_IDS
    metadata = admin.call(build_metadata(name))
    assert len(metadata.brokers) == 3
    accepted_ids = {i for i in ALIAS_IDS if admin.check_destination(metadata.cluster_id, i) == 0}
    assert accepted_ids == {i for i in ALIAS_IDS if i % 1_000_000 == 1}

    producer.send_requests(ListGroupsRequest(version=2))
    assert producer.receive_frame() is None
    assert fill_window(raw, connect_as_librdkafka(raw, name), name) == {1, 2, 3}


def test_loaded_node_shows_no_aliases(
    confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    producer = connect_as_librdkafka(raw, name)
    wait_until(lambda: fill_window(raw, producer, name) == ALIAS_IDS, "aliases")
    batch = build_batch([b"value"] * 20_000, raw.allocate_producer_id())

    def count_brokers() -> int:
        return len(producer.call(build_metadata(name)).brokers)

    def count_brokers_under_load() -> int:
        producer.call(build_produce(name, batch, 0))
        return count_brokers()

    wait_until(lambda: count_brokers_under_load() == 3, "metadata without aliases", interval_s=0)
    wait_until(lambda: count_brokers() == len(ALIAS_IDS), "aliases after the load")


def test_transactional_producer_gets_no_aliases(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    """The refusal that introduces them would block an abort that it overlaps."""
    cluster.create_topic(name, PARTITION_COUNT)
    statistics: list[str] = []
    config = {"client.id": name, "statistics.interval.ms": 200, "stats_cb": statistics.append}
    producer, end_time = start_producer(cluster, name, **config), time.monotonic() + 8
    committed_values: list[bytes] = []
    while time.monotonic() < end_time:
        value = b"%d" % len(committed_values)
        for end_transaction in [producer.abort_transaction, producer.commit_transaction]:
            producer.begin_transaction()
            for partition in range(PARTITION_COUNT):
                producer.produce(name, value, partition=partition)
            assert producer.flush(TIMEOUT_S) == 0
            end_transaction(TIMEOUT_S)
            time.sleep(0.02)
        committed_values.append(value)
    with confluent.open_consumer(name, group_id=name) as consumer:
        records = consumer.read_records(PARTITION_COUNT * len(committed_values))
    assert [record.value for record in records] == PARTITION_COUNT * committed_values
    reports = (json.loads(report)["brokers"].values() for report in statistics)
    assert {broker["nodeid"] for brokers in reports for broker in brokers} & ALIAS_IDS == {1, 2, 3}


def test_producer_keeps_its_order_while_aliases_come_and_go(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    wait_until(
        lambda: raw.connect_coordinator(name).commit_offset(name, name, 0).error_code == 0,
        "a group",
    )
    statistics: list[str] = []
    producer = ConfluentProducer(
        {
            "bootstrap.servers": cluster.bootstrap_servers,
            "enable.idempotence": True,
            "statistics.interval.ms": 200,
            "stats_cb": statistics.append,
        }
    )
    sent_count = 0

    def send_until_aliased() -> None:
        def is_aliased() -> bool:
            nonlocal sent_count
            for partition in range(PARTITION_COUNT):
                producer.send_value(name, partition, b"%08d" % sent_count)
                sent_count += 1
            producer.poll_outcomes()
            return len(statistics) > 2 and '"leader":7000' in statistics[-1]

        statistics.clear()
        wait_until(is_aliased, "a partition whose leader is an alias", interval_s=0.01)

    send_until_aliased()
    assert set(confluent.admin.list_topics(name, TIMEOUT_S).brokers) == {1, 2, 3}

    def list_groups() -> list[str]:
        result = confluent.admin.list_consumer_groups().result(TIMEOUT_S)
        return [] if result.errors else [group.group_id for group in result.valid]

    assert wait_until(list_groups, "a listing without errors") == [name]
    # A restarted node has forgotten the producer, so its metadata has no aliases.
    with ThreadPoolExecutor() as executor:
        restarts = executor.submit(lambda: [cluster.restart_nodes([i]) for i in cluster.nodes])
        while not restarts.done():
            send_until_aliased()
        restarts.result()
    send_until_aliased()
    producer.close()
    assert producer.errors == []
    records = confluent.read_topic(name)
    assert records == sorted(producer.acknowledged)
    assert len(records) == sent_count
    assert all(
        int(item.value) == item.offset * PARTITION_COUNT + item.partition for item in records
    )
