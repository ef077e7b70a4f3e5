"""aiokafka fails a batch whose partition has no leader, and commits regardless."""

import asyncio
import contextlib
import signal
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


def list_leader_ids(raw: RawClient, node_id: int | None = None) -> list[int]:
    """Asks as aiokafka with the client ID `billing`. Returns the leaders of `orders`."""
    with contextlib.closing(raw.connect_node(node_id, client_id="billing")) as connection:
        connection.call(ApiVersionsRequest(version=0))
        topics = [MetadataRequest.MetadataRequestTopic(name="orders")]
        # A node without a lease closes the connection.
        with contextlib.suppress(AssertionError, OSError):
            [topic] = connection.call(MetadataRequest(version=5, topics=topics)).topics
            return [item.leader_id for item in topic.partitions]
    return []


def select_replica_pair(cluster: Cluster, raw: RawClient) -> tuple[int, ...]:
    """Creates `orders`, and returns two replicas of a partition that the controller can spare."""
    cluster.create_topic("orders", 10)
    cluster.wait_until_healthy()
    voter_ids = set(cluster.get_status()["controller_replicas"])
    partitions = wait_until(lambda: raw.list_known_partitions("orders"), "the partitions")
    pairs = [pair for item in partitions for pair in combinations(item.replica_nodes, 2)]
    return min(pairs, key=lambda pair: len(voter_ids.intersection(pair)))


def test_aiokafka_is_told_that_a_partition_has_no_leader(tmp_path: Path) -> None:
    """Its partitioner avoids that partition, and its consumers leave it out of their requests."""
    with (
        run_cluster(tmp_path, ["initial_shard_count=10"], node_count=5) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        cluster.kill_nodes(select_replica_pair(cluster, raw))
        wait_until(lambda: -1 in list_leader_ids(raw), "a partition without a leader")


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


@pytest.mark.parametrize("has_expired_batch", [False, True])
def test_old_transaction_commits_unless_its_client_was_told_of_no_leader(
    tmp_path: Path, has_expired_batch: bool
) -> None:
    """The transaction's own partition keeps its leader and its quorum."""

    async def run_transaction() -> None:
        async with aiokafka.AIOKafkaProducer(
            bootstrap_servers=cluster.bootstrap_servers,
            transactional_id="orders",
            client_id="billing" if has_expired_batch else "shipping",
        ) as producer:
            producer._sender._request_timeout_ms = 1
            await producer.begin_transaction()
            await producer.send_and_wait("orders", b"first", partition=partition)
            for node in cluster.select_nodes(paused_ids):
                node.send_signal(signal.SIGSTOP)
            wait_until(lambda: -1 in list_leader_ids(raw, live_id), "a partition without a leader")
            for node in cluster.select_nodes(paused_ids):
                node.send_signal(signal.SIGCONT)
            cluster.wait_until_healthy()
            if has_expired_batch:
                await fail_batch(producer, "orders", partition)
            await producer.commit_transaction()

    with (
        run_cluster(tmp_path, ["initial_shard_count=10"], node_count=5) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        paused_ids = set(select_replica_pair(cluster, raw))
        live_id = min(cluster.nodes.keys() - paused_ids)
        partition = min(
            wait_until(lambda: raw.list_known_partitions("orders"), "the partitions"),
            key=lambda item: (item.leader_id in paused_ids, paused_ids <= set(item.replica_nodes)),
        ).partition_index
        with contextlib.suppress(aiokafka.errors.KafkaError):
            asyncio.run(run_transaction())
        start_producer(cluster, "orders")
        assert len(read_contents(cluster, "orders")) == (0 if has_expired_batch else 1)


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
                cluster.stop_nodes([node_id])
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
