"""The transactional producers of kafka-python and aiokafka under faults."""

import asyncio
import contextlib
import threading
from itertools import combinations
from pathlib import Path

import aiokafka
import kafka
import pytest
from kafka.protocol.metadata import ApiVersionsRequest, MetadataRequest

from support.cluster import Cluster, run_cluster
from support.proxy import HookProxy
from support.raw import RawClient
from support.tcp_proxy import Link
from support.waiting import TIMEOUT_S, wait_until

FIND_COORDINATOR, API_VERSIONS, END_TXN = 10, 18, 26
COMMIT_TIMEOUT_S = 8
KNOWN_ISSUE = "see docs/known-issues.md"


@pytest.mark.xfail(strict=True, raises=aiokafka.errors.KafkaError, reason=KNOWN_ISSUE)
def test_aiokafka_starts_after_a_lost_coordinator_lookup(cluster: Cluster, name: str) -> None:
    def lose_lookup(link: Link, _: bytes) -> None:
        proxy.hooks = {}
        link.close()

    async def start_producer() -> None:
        producer = aiokafka.AIOKafkaProducer(
            bootstrap_servers=proxy.bootstrap_servers, transactional_id=name
        )
        try:
            await asyncio.wait_for(producer.start(), TIMEOUT_S)
        finally:
            await producer.client.close()

    with contextlib.closing(HookProxy(cluster)) as proxy:
        proxy.hooks = {FIND_COORDINATOR: lose_lookup}
        asyncio.run(start_producer())


# The refusal can meet another connection than the one to the coordinator.
@pytest.mark.xfail(strict=False, reason=KNOWN_ISSUE)
def test_kafka_python_commits_after_a_refused_connection(cluster: Cluster, topic: str) -> None:
    def refuse_connection(link: Link, _: bytes) -> None:
        proxy.hooks = {}
        link.close()

    def lose_commit(link: Link, _: bytes) -> None:
        proxy.hooks = {API_VERSIONS: refuse_connection}
        link.close()

    def commit_transaction() -> None:
        with contextlib.suppress(kafka.errors.KafkaError):
            producer.commit_transaction()
            has_committed.set()

    has_committed = threading.Event()
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(contextlib.closing(HookProxy(cluster)))
        producer = kafka.KafkaProducer(
            bootstrap_servers=proxy.bootstrap_servers, transactional_id=topic
        )
        stack.callback(producer.close, 0)
        producer.init_transactions()
        producer.begin_transaction()
        producer.send(topic, b"order").get(TIMEOUT_S)
        proxy.hooks = {END_TXN: lose_commit}
        threading.Thread(target=commit_transaction, daemon=True).start()
        assert has_committed.wait(COMMIT_TIMEOUT_S)


def test_aiokafka_producer_is_told_of_no_partition_without_a_leader(tmp_path: Path) -> None:
    """It would fail that partition's batches after `request_timeout_ms`, and commit regardless."""

    def list_leader_ids(client_id: str) -> list[int]:
        with contextlib.closing(raw.connect_node(client_id=client_id)) as connection:
            connection.call(ApiVersionsRequest(version=0))
            topics = [MetadataRequest.MetadataRequestTopic(name="orders")]
            # A node without a lease closes the connection.
            with contextlib.suppress(AssertionError, OSError):
                [topic] = connection.call(MetadataRequest(version=5, topics=topics)).topics
                return [item.leader_id for item in topic.partitions]
        return []

    with (
        run_cluster(tmp_path, ["initial_shard_count=10"], node_count=5) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        cluster.create_topic("orders", 10)
        cluster.wait_until_healthy()
        voter_ids = set(cluster.get_status()["controller_replicas"])
        partitions = wait_until(lambda: raw.list_known_partitions("orders"), "the partitions")
        pairs = [pair for item in partitions for pair in combinations(item.replica_nodes, 2)]
        cluster.kill_nodes(min(pairs, key=lambda pair: len(voter_ids.intersection(pair))))
        wait_until(lambda: -1 in list_leader_ids("aiokafka-0.15.0"), "a partition without a leader")
        assert -1 not in wait_until(lambda: list_leader_ids("billing"), "the producer's Metadata")
