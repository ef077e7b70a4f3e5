#!/usr/bin/env python3
"""aiokafka producers with their own `client_id` once used a topic that was dropped since. All
voters of the controller are down, and the leader of another topic is killed. Its two other
replicas elect a leader, but the producers' appends do not resume.

--control: the producers never used the dropped topic.
"""

import asyncio
import contextlib
import logging
import threading
import time

from aiokafka import AIOKafkaProducer

from support.cluster import Cluster
from support.raw import (
    RawClient,
)
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

PRODUCER_COUNT, OBSERVATION_S = 4, 20
logging.disable(logging.CRITICAL)


async def produce_records(
    servers: str, partition: int, is_control: bool, times: list[float]
) -> None:
    producer = AIOKafkaProducer(
        bootstrap_servers=servers, client_id="billing", enable_idempotence=True
    )
    await producer.start()
    if not is_control:
        await producer.send_and_wait("other", b"x")
    while True:
        with contextlib.suppress(Exception):
            await producer.send_and_wait("orders", b"x", partition=partition)
            times.append(time.monotonic())
        await asyncio.sleep(0.05)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    raw = RawClient(cluster)
    cluster.wait_until_healthy()
    time.sleep(4)
    cluster.create_topic("orders", 14)
    cluster.create_topic("other", 1)
    voter_ids = set(cluster.get_status()["controller_replicas"])
    partitions = wait_until(lambda: raw.list_known_partitions("orders"), "the partitions")
    replicas = {item.partition_index: item.replica_nodes for item in partitions}
    partition = next(p for p, node_ids in replicas.items() if voter_ids.isdisjoint(node_ids))
    all_times = [[] for _ in range(PRODUCER_COUNT)]
    for times in all_times:
        task = produce_records(cluster.bootstrap_servers, partition, is_control, times)
        threading.Thread(target=asyncio.run, args=[task], daemon=True).start()
    time.sleep(4)
    cluster.run_command("topic", "drop", "other")
    leader_id = raw.find_leader("orders", partition)
    cluster.kill_nodes(voter_ids)
    time.sleep(8)
    kill_time = time.monotonic()
    assert all(times[-1] > kill_time - 2 for times in all_times), "appends stopped before the kill"
    cluster.kill_nodes([leader_id])
    time.sleep(OBSERVATION_S)
    cluster.open_failover_http(replicas[partition]).append_values("orders", ["x"], partition)
    count = sum(times[-1] < kill_time + 1 for times in all_times)
    return count, f"{count} of {PRODUCER_COUNT} producers appended nothing in {OBSERVATION_S} s"


run_scenario(run_test, node_count=7, initial_shard_count=14)
