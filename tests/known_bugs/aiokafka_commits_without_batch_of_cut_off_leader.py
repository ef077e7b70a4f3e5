#!/usr/bin/env python3
"""aiokafka commits without an expired batch if the cut-off leader of its partition keeps its term.

All three replicas of a shard are cut off from the client and the controller's majority, so
Metadata names no leader, but no election happens. `--control` cuts no link.
"""

import asyncio
import contextlib

import aiokafka

from support.cluster import Cluster
from support.links import read_contents
from support.network import GATEWAY_HOST, create_bridged_nodes, cut_links, run_shell
from support.raw import RawClient
from support.scenario import Verdict, log_message, run_scenario
from support.transactions import start_producer
from support.waiting import wait_until

NODE_COUNT, PARTITION_COUNT = 5, 10


async def run_transaction(
    cluster: Cluster, partition: int, replica_ids: list[int], is_control: bool
) -> bool:
    """Returns whether the commit has succeeded."""
    other_ids = [node_id for node_id in cluster.nodes if node_id not in replica_ids]
    async with aiokafka.AIOKafkaProducer(
        bootstrap_servers=cluster.bootstrap_servers,
        transactional_id="orders",
        request_timeout_ms=4000,
        metadata_max_age_ms=1000,
    ) as producer:
        await producer.begin_transaction()
        await producer.send_and_wait("orders", b"first", partition=partition)
        if not is_control:
            cut_links(cluster, replica_ids, other_ids)
            for node in cluster.select_nodes(replica_ids):
                rule = f"nft add rule ip faults input ip saddr {GATEWAY_HOST} drop"
                run_shell(rule, node.command_prefix)
            key = aiokafka.TopicPartition("orders", partition)
            async with asyncio.timeout(30):
                while producer.client.cluster.leader_for_partition(key) != -1:
                    await asyncio.sleep(0.1)
        future = await producer.send("orders", b"second", partition=partition)
        await asyncio.wait([future], timeout=20)
        log_message("the second record:", future)
        for node in cluster.nodes.values():
            run_shell("nft flush chain ip faults input", node.command_prefix)
        await asyncio.to_thread(cluster.wait_until_ready, cluster.nodes)
        try:
            await asyncio.wait_for(producer.commit_transaction(), 30)
        except aiokafka.errors.KafkaError as error:
            log_message("the commit:", repr(error))
            return False
        return True


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    create_bridged_nodes(cluster, NODE_COUNT)
    cluster.initialize()
    cluster.create_topic("orders", PARTITION_COUNT)
    cluster.wait_until_healthy()
    voter_ids = set(cluster.get_status()["controller_replicas"])
    with contextlib.closing(RawClient(cluster)) as raw:
        partitions = wait_until(lambda: raw.list_known_partitions("orders"), "the partitions")
    item = min(partitions, key=lambda item: len(voter_ids.intersection(item.replica_nodes)))
    log_message("controller:", voter_ids, "replicas:", item.replica_nodes)
    assert len(voter_ids.intersection(item.replica_nodes)) <= 1
    transaction = run_transaction(cluster, item.partition_index, item.replica_nodes, is_control)
    is_committed = asyncio.run(transaction)
    start_producer(cluster, "orders")
    values = [value for _, _, value, _ in read_contents(cluster, "orders").values()]
    expected = [b"first", b"second"] if is_committed else []
    return values != expected, f"the commit succeeded: {is_committed}; committed records: {values}"


run_scenario(run_test, node_count=0, is_started=False, initial_shard_count=PARTITION_COUNT)
