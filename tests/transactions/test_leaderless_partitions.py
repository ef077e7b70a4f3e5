"""aiokafka fails a batch whose partition has no leader, and commits regardless."""

import asyncio
import contextlib
from itertools import combinations
from pathlib import Path

import aiokafka
import pytest
from kafka.protocol.metadata import ApiVersionsRequest, FindCoordinatorRequest, MetadataRequest

from support.cluster import Cluster, run_cluster
from support.links import read_contents
from support.raw import RawClient, retry_request
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until


def test_aiokafka_is_told_that_a_partition_has_no_leader(tmp_path: Path) -> None:
    """Its partitioner avoids that partition, and its consumers leave it out of their requests."""

    def list_leader_ids() -> list[int]:
        with contextlib.closing(raw.connect_node(client_id="billing")) as connection:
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
        wait_until(lambda: -1 in list_leader_ids(), "a partition without a leader")


async def fail_batch(producer: aiokafka.AIOKafkaProducer, topic: str) -> None:
    """Hides the leader from the client, and lets its next batch expire."""
    metadata, accumulator = producer.client.cluster, producer._message_accumulator
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(metadata, "leader_for_partition", lambda _: -1)
        patch.setattr(accumulator, "_batch_ttl", -1)
        with pytest.raises(aiokafka.errors.LeaderNotAvailableError):
            await producer.send_and_wait(topic, b"expired")


@pytest.mark.parametrize("has_other_batches", [False, True])
def test_aiokafka_does_not_commit_without_an_expired_batch(
    cluster: Cluster, topic: str, has_other_batches: bool
) -> None:
    async def run_transaction() -> None:
        async with aiokafka.AIOKafkaProducer(
            bootstrap_servers=cluster.bootstrap_servers, transactional_id=topic
        ) as producer:
            await producer.begin_transaction()
            if has_other_batches:
                await producer.send_and_wait(topic, b"earlier")
            await fail_batch(producer, topic)
            if has_other_batches:
                await producer.send(topic, b"later")
            await producer.commit_transaction()

    with pytest.raises(aiokafka.errors.KafkaError):
        asyncio.run(asyncio.wait_for(run_transaction(), TIMEOUT_S))
    start_producer(cluster, topic)
    assert not read_contents(cluster, topic)


@pytest.mark.parametrize("can_expire", [False, True])
def test_election_fails_only_a_transaction_in_which_a_batch_can_have_expired(
    tmp_path: Path, can_expire: bool
) -> None:
    def find_coordinator() -> int:
        request = FindCoordinatorRequest(version=3, key="orders", key_type=1)
        return retry_request(lambda: raw.connect_node().call(request)).node_id

    def list_leader_ids() -> dict[int, int]:
        partitions = wait_until(lambda: raw.list_known_partitions("orders"), "the partitions")
        return {item.partition_index: item.leader_id for item in partitions}

    async def run_transaction() -> None:
        async with aiokafka.AIOKafkaProducer(
            bootstrap_servers=cluster.bootstrap_servers,
            transactional_id="orders",
            request_timeout_ms=600_000,
        ) as producer:
            if can_expire:
                # Only the timeout in its Produce requests changes.
                producer._sender._request_timeout_ms = 1
            await producer.begin_transaction()
            for partition in range(3):
                await producer.send_and_wait("orders", b"order", partition=partition)
            leader_ids = set(list_leader_ids().values())
            node_id = max(leader_ids - {find_coordinator()}, default=max(leader_ids))
            cluster.run_command("cluster", "drain", str(node_id))
            wait_until(lambda: node_id not in list_leader_ids().values(), "the handover")
            await producer.commit_transaction()

    with (
        run_cluster(tmp_path, ["initial_shard_count=3"], node_count=4) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        cluster.create_topic("orders", 3)
        cluster.wait_until_healthy()
        with pytest.raises(aiokafka.errors.KafkaError) if can_expire else contextlib.nullcontext():
            asyncio.run(run_transaction())
        start_producer(cluster, "orders")
        assert len(read_contents(cluster, "orders")) == (0 if can_expire else 3)
