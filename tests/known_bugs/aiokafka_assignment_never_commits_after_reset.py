#!/usr/bin/env python3
"""An aiokafka consumer with its own assignment can never commit after a rolling restart.

An operator resets the group before the consumer starts. The consumer fetches that offset and reads
from it, and was never a member. The nodes restart in turn before its first commit. From then on
each commit fails, since aiokafka fetches no offset again. With --control, no node restarts.
"""

import asyncio

import aiokafka

from support.cluster import Cluster
from support.scenario import Verdict, log_message, run_scenario
from support.waiting import TIMEOUT_S

RECORD_COUNT = 10


def restart_nodes(cluster: Cluster) -> None:
    for node_id in cluster.nodes:
        cluster.stop_nodes([node_id])
        cluster.restart_nodes([node_id])
        cluster.wait_until_healthy()


async def count_failed_commits(cluster: Cluster, is_control: bool) -> int:
    consumer = aiokafka.AIOKafkaConsumer(
        bootstrap_servers=cluster.bootstrap_servers, group_id="billing", enable_auto_commit=False
    )
    await consumer.start()
    partition = aiokafka.TopicPartition("orders", 0)
    consumer.assign([partition])
    assert await consumer.position(partition) == 1
    if not is_control:
        await asyncio.to_thread(restart_nodes, cluster)
    cluster.open_failover_http().append_values("orders", ["order"] * RECORD_COUNT)
    failure_count = 0
    for _ in range(RECORD_COUNT):
        await asyncio.wait_for(consumer.getone(), TIMEOUT_S)
        try:
            await asyncio.wait_for(consumer.commit(), TIMEOUT_S)
        except aiokafka.errors.CommitFailedError as error:
            log_message(repr(error)[:60])
            failure_count += 1
            await asyncio.sleep(0.5)
    return failure_count


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    cluster.wait_until_healthy()
    cluster.open_failover_http().append_values("orders", ["skipped"])
    cluster.run_text_command("group", "reset-offsets", "billing", "--topic=orders", "--to=end")
    count = asyncio.new_event_loop().run_until_complete(count_failed_commits(cluster, is_control))
    return count == RECORD_COUNT, f"{count} of {RECORD_COUNT} commits failed"


run_scenario(run_test)
