"""aiokafka fails a batch whose partition has no leader, and commits regardless."""

import asyncio
import contextlib
from collections.abc import Iterator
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


def list_leader_ids(raw: RawClient) -> list[int]:
    """Asks as aiokafka does, and returns the leaders of `orders` by partition."""
    with contextlib.closing(raw.connect_node(client_id="billing")) as connection:
        connection.call(ApiVersionsRequest(version=0))
        topics = [MetadataRequest.MetadataRequestTopic(name="orders")]
        # A node without a lease closes the connection.
        with contextlib.suppress(AssertionError, OSError):
            [topic] = connection.call(MetadataRequest(version=5, topics=topics)).topics
            return [item.leader_id for item in topic.partitions]
    return []


async def fail_batch(producer: aiokafka.AIOKafkaProducer, topic: str, partition: int = 0) -> None:
    """Hides the leader from the client, and lets its next batch expire."""
    metadata, accumulator = producer.client.cluster, producer._message_accumulator
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(metadata, "leader_for_partition", lambda _: -1)
        patch.setattr(accumulator, "_batch_ttl", -1)
        with pytest.raises(aiokafka.errors.LeaderNotAvailableError):
            await producer.send_and_wait(topic, b"expired", partition=partition)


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


def test_aiokafka_does_not_commit_without_a_first_batch_that_precedes_its_transaction(
    cluster: Cluster, topic: str
) -> None:
    """A batch can expire while its addition waits for the coordinator. The abort allows its gap."""

    async def run_transactions() -> None:
        async with aiokafka.AIOKafkaProducer(
            bootstrap_servers=cluster.bootstrap_servers, transactional_id=topic
        ) as producer:
            # Only the timeout in its Produce requests changes.
            producer._sender._request_timeout_ms = 3000
            await producer.begin_transaction()
            await producer.send_and_wait(topic, b"aborted")
            await producer.abort_transaction()
            await producer.begin_transaction()
            await asyncio.sleep(3)
            await fail_batch(producer, topic)
            await producer.send_and_wait(topic, b"later")
            with pytest.raises(aiokafka.errors.KafkaError):
                await producer.commit_transaction()

    with contextlib.suppress(aiokafka.errors.KafkaError):
        asyncio.run(asyncio.wait_for(run_transactions(), TIMEOUT_S))
    start_producer(cluster, topic)
    assert not read_contents(cluster, topic)


class TestLeaderlessShard:
    """One shard has lost two replicas. The others have leaders, and no further election."""

    @pytest.fixture
    def cluster(self, tmp_path: Path) -> Iterator[Cluster]:
        with run_cluster(tmp_path, ["initial_shard_count=10"], node_count=5) as cluster:
            yield cluster

    @pytest.fixture
    def raw(self, cluster: Cluster) -> Iterator[RawClient]:
        with contextlib.closing(RawClient(cluster)) as raw:
            cluster.create_topic("orders", 10)
            cluster.wait_until_healthy()
            voter_ids = set(cluster.get_status()["controller_replicas"])
            partitions = wait_until(lambda: raw.list_known_partitions("orders"), "the partitions")
            pairs = [pair for item in partitions for pair in combinations(item.replica_nodes, 2)]
            killed_ids = set(min(pairs, key=lambda pair: len(voter_ids.intersection(pair))))
            cluster.kill_nodes(killed_ids)
            expected = [killed_ids <= set(item.replica_nodes) for item in partitions]
            wait_until(
                lambda: [node_id == -1 for node_id in list_leader_ids(raw)] == expected,
                "the elections",
            )
            yield raw

    def test_aiokafka_is_told_that_a_partition_has_no_leader(self, raw: RawClient) -> None:
        """Its partitioner avoids that partition, and its consumers send no request for it."""
        wait_until(lambda: -1 in list_leader_ids(raw), "a partition without a leader")

    @pytest.mark.parametrize("has_expired_batch", [False, True])
    def test_old_transaction_commits_unless_metadata_has_lacked_a_leader(
        self, cluster: Cluster, raw: RawClient, has_expired_batch: bool
    ) -> None:
        def has_coordinator(key: str) -> bool:
            with contextlib.closing(raw.connect_node()) as connection:
                connection.call(ApiVersionsRequest(version=0))
                request = FindCoordinatorRequest(version=2, key=key, key_type=1)
                return bool(connection.call(request).error_code == 0)

        async def run_transaction() -> None:
            async with aiokafka.AIOKafkaProducer(
                bootstrap_servers=cluster.bootstrap_servers, transactional_id=transactional_id
            ) as producer:
                producer._sender._request_timeout_ms = 1
                await producer.begin_transaction()
                await producer.send_and_wait("orders", b"first", partition=partition)
                if has_expired_batch:
                    await producer.client.force_metadata_update()
                    await fail_batch(producer, "orders", partition)
                await producer.commit_transaction()

        leader_ids = wait_until(lambda: list_leader_ids(raw), "the leaders")
        partition = leader_ids.index(max(leader_ids))
        transactional_id = next(filter(has_coordinator, (f"key-{index}" for index in range(100))))
        expectation = pytest.raises(aiokafka.errors.KafkaError)
        with expectation if has_expired_batch else contextlib.nullcontext():
            asyncio.run(asyncio.wait_for(run_transaction(), TIMEOUT_S))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_old_transaction_survives_a_handover_but_no_restart(
    tmp_path: Path, is_restarted: bool
) -> None:
    """A restarted node has forgotten whether it has named no leader to the client."""

    def find_coordinator() -> int:
        request = FindCoordinatorRequest(version=3, key="orders", key_type=1)
        return retry_request(lambda: raw.connect_node().call(request)).node_id

    def get_leader_ids() -> dict[int, int]:
        partitions = wait_until(lambda: raw.list_known_partitions("orders"), "the partitions")
        return {item.partition_index: item.leader_id for item in partitions}

    async def run_transaction() -> None:
        async with aiokafka.AIOKafkaProducer(
            bootstrap_servers=cluster.bootstrap_servers,
            transactional_id="orders",
            request_timeout_ms=600_000,
        ) as producer:
            producer._sender._request_timeout_ms = 1
            await producer.begin_transaction()
            for partition in range(3):
                await producer.send_and_wait("orders", b"order", partition=partition)
            leader_ids = set(get_leader_ids().values())
            node_id = max(leader_ids - {find_coordinator()}, default=max(leader_ids))
            if is_restarted:
                cluster.restart_nodes([node_id])
                cluster.wait_until_healthy()
            else:
                cluster.run_command("cluster", "drain", str(node_id))
                wait_until(lambda: node_id not in get_leader_ids().values(), "the handover")
            await producer.commit_transaction()

    with (
        run_cluster(tmp_path, ["initial_shard_count=3"], node_count=4) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        cluster.create_topic("orders", 3)
        cluster.wait_until_healthy()
        with (
            pytest.raises(aiokafka.errors.KafkaError) if is_restarted else contextlib.nullcontext()
        ):
            asyncio.run(run_transaction())
        start_producer(cluster, "orders")
        assert len(read_contents(cluster, "orders")) == (0 if is_restarted else 3)
