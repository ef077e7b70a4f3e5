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

from known_support import run_scenario

PRODUCER_COUNT, OBSERVATION_S = 4, 20
logging.disable(logging.CRITICAL)


async def produce_records(servers, partition, is_control, times):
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


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    time.sleep(4)
    cluster.create_topic("orders", 14)
    cluster.create_topic("other", 1)
    voter_ids = set(cluster.get_status()["controller_replicas"])
    replicas = cluster.get_metadata("orders")["replicas"]
    partition = next(p for p, node_ids in replicas.items() if voter_ids.isdisjoint(node_ids))
    all_times = [[] for _ in range(PRODUCER_COUNT)]
    for times in all_times:
        task = produce_records(cluster.get_bootstrap_servers(), partition, is_control, times)
        threading.Thread(target=asyncio.run, args=[task], daemon=True).start()
    time.sleep(4)
    cluster.run_json("topic", "drop", "other")
    leader_id = cluster.get_metadata("orders")["leaders"][partition]
    for node_id in voter_ids:
        cluster.stop_node(node_id)
    time.sleep(8)
    kill_time = time.monotonic()
    assert all(times[-1] > kill_time - 2 for times in all_times), "appends stopped before the kill"
    cluster.stop_node(leader_id)
    time.sleep(OBSERVATION_S)
    cluster.append_records("orders", partition, ["x"], node_ids=replicas[partition])
    count = sum(times[-1] < kill_time + 1 for times in all_times)
    return count, f"{count} of {PRODUCER_COUNT} producers appended nothing in {OBSERVATION_S} s"


run_scenario(run_test, storage_count=7, settings=["initial_shard_count=14"])
