"""aiokafka fails a batch whose partition has no leader, and commits regardless."""

import asyncio
import contextlib
import signal
from functools import partial
from itertools import combinations
from pathlib import Path

import aiokafka
import pytest
from kafka.protocol.metadata import ApiVersionsRequest, FindCoordinatorRequest, MetadataRequest

from support.cluster import Cluster, run_cluster
from support.links import read_contents
from support.raw import RawClient, retry_request
from support.transactions import read_committed, start_producer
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


def has_leaderless_partition(raw: RawClient, node_id: int) -> bool:
    return -1 in list_leader_ids(raw, node_id)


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


def test_aiokafka_commits_long_after_an_abort_with_a_gap(cluster: Cluster, name: str) -> None:
    async def run_transactions() -> None:
        async with aiokafka.AIOKafkaProducer(
            bootstrap_servers=cluster.bootstrap_servers, transactional_id=name, client_id=name
        ) as producer:
            # Only the timeout in its Produce requests changes.
            producer._sender._request_timeout_ms = 1
            for value in [b"first", b"x" * 20_000, b"second"]:
                with contextlib.suppress(aiokafka.errors.MessageSizeTooLargeError):
                    async with producer.transaction():
                        await producer.send_and_wait(name, value)

    cluster.create_topic(name, 1, "max.message.bytes=10000")
    cluster.wait_until_healthy()
    asyncio.run(asyncio.wait_for(run_transactions(), TIMEOUT_S))
    assert read_committed(cluster, name) == [b"first", b"second"]


def test_old_transaction_fails_while_absent_nodes_can_be_a_serving_minority(tmp_path: Path) -> None:
    """They were lost before it began, and no live node has named no leader to its client."""

    def find_live_id() -> str | None:
        for key in (f"billing-{index}" for index in range(10)):
            response = connection.call(FindCoordinatorRequest(version=3, key=key, key_type=1))
            if response.error_code == 0 and response.node_id in live_ids:
                return key
        return None

    async def run_transaction() -> None:
        async with aiokafka.AIOKafkaProducer(
            bootstrap_servers=cluster.get_bootstrap_servers(live_ids),
            transactional_id=transactional_id,
            client_id="shipping",
        ) as producer:
            producer._sender._request_timeout_ms = 1
            await producer.begin_transaction()
            await producer.send_and_wait(topic, b"first")
            stages.append("sent")
            await producer.commit_transaction()

    with (
        run_cluster(tmp_path, ["initial_shard_count=10"], node_count=5) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        topics, stages = [f"audit-{index}" for index in range(10)], []
        for topic in topics:
            cluster.create_topic(topic, 1)
        lost_ids = set(select_replica_pair(cluster, raw))
        live_ids = sorted(cluster.nodes.keys() - lost_ids)
        partitions = {topic: raw.list_known_partitions(topic)[0] for topic in topics}
        topic = min(
            topics,
            key=lambda topic: (
                lost_ids <= set(partitions[topic].replica_nodes),
                partitions[topic].leader_id in lost_ids,
            ),
        )
        cluster.kill_nodes(lost_ids)
        for node_id in live_ids:
            wait_until(partial(has_leaderless_partition, raw, node_id), "a shard without a leader")
        connection = raw.connect_node(live_ids[0])
        transactional_id = wait_until(find_live_id, "a coordinator")
        with pytest.raises(aiokafka.errors.KafkaError):
            asyncio.run(asyncio.wait_for(run_transaction(), TIMEOUT_S))
        assert stages == ["sent"]


@pytest.mark.parametrize("expired_batch", [None, "first", "second"])
def test_old_transaction_commits_unless_its_client_was_told_of_no_leader(
    tmp_path: Path, expired_batch: str | None
) -> None:
    """The transaction's own partition keeps its leader and its quorum.

    A first batch can expire before its transaction starts, and the abort allows its gap.
    """

    async def run_transaction() -> None:
        async with aiokafka.AIOKafkaProducer(
            bootstrap_servers=cluster.bootstrap_servers,
            transactional_id="orders",
            client_id="billing" if expired_batch else "shipping",
        ) as producer:
            producer._sender._request_timeout_ms = 1
            await producer.begin_transaction()
            await producer.send_and_wait("orders", b"first", partition=partition)
            if expired_batch == "first":
                await producer.abort_transaction()
                await producer.begin_transaction()
            for node in cluster.select_nodes(paused_ids):
                node.send_signal(signal.SIGSTOP)
            wait_until(lambda: -1 in list_leader_ids(raw, live_id), "a partition without a leader")
            for node in cluster.select_nodes(paused_ids):
                node.send_signal(signal.SIGCONT)
            cluster.wait_until_healthy()
            if expired_batch:
                await fail_batch(producer, "orders", partition)
            if expired_batch == "first":
                await producer.send_and_wait("orders", b"later", partition=partition)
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
        with (
            pytest.raises(aiokafka.errors.KafkaError) if expired_batch else contextlib.nullcontext()
        ):
            asyncio.run(run_transaction())
        start_producer(cluster, "orders")
        assert len(read_contents(cluster, "orders")) == (0 if expired_batch else 1)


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
