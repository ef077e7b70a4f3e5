#!/usr/bin/env python3
"""An aiokafka member exceeds max_poll_interval_ms while it processes records, and leaves its group.
An operator resets the empty group to the start, and the nodes restart in turn. The member's commit
then replaces the reset, since it is the first of a new connection.

With --control, no node restarts.
"""

import asyncio
import contextlib

import aiokafka
from confluent_kafka import TopicPartition

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.transactions import open_consumer
from support.waiting import TIMEOUT_S, wait_until


def reset_group(cluster: Cluster, is_control: bool) -> None:
    command = ["group", "reset-offsets", "billing", "--topic=orders", "--to=start"]
    wait_until(lambda: cluster.attempt_command(*command).returncode == 0, "the reset")
    for node_id in [] if is_control else cluster.nodes:
        cluster.stop_nodes([node_id])
        cluster.restart_nodes([node_id])
        cluster.wait_until_healthy()


async def process_records(cluster: Cluster, is_control: bool) -> None:
    consumer = aiokafka.AIOKafkaConsumer(
        "orders",
        bootstrap_servers=cluster.bootstrap_servers,
        group_id="billing",
        auto_offset_reset="earliest",
        enable_auto_commit=False,
        max_poll_interval_ms=2000,
    )
    await consumer.start()
    for _ in range(10):
        await consumer.getone()
    await asyncio.to_thread(reset_group, cluster, is_control)
    with contextlib.suppress(aiokafka.errors.CommitFailedError):
        await asyncio.wait_for(consumer.commit(), TIMEOUT_S)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    cluster.wait_until_healthy()
    cluster.open_failover_http().append_values("orders", [str(index) for index in range(10)])
    asyncio.new_event_loop().run_until_complete(process_records(cluster, is_control))
    reader = open_consumer(cluster, "billing")
    offset = reader.committed([TopicPartition("orders", 0)], TIMEOUT_S)[0].offset
    return offset != 0, f"the group's offset is {offset} after a reset to 0"


run_scenario(run_test)
