#!/usr/bin/env python3
"""An aiokafka producer once used a topic that was dropped since. Two of the controller's three
voters are down. The leader of its other topic is killed, and two replicas elect a leader within
a second. The producer's appends to that topic never resume.

--control: the producer never used the dropped topic.
"""

import asyncio
import contextlib
import itertools
import logging
import threading
import time

import aiokafka
from confluent_kafka.admin import AdminClient

from known_support import log_message, run_scenario

PRODUCER_COUNT, MAX_GAP_S = 4, 5
logging.disable(logging.CRITICAL)


async def run_aiokafka(servers, partition, is_control, times):
    producer = aiokafka.AIOKafkaProducer(bootstrap_servers=servers, enable_idempotence=True)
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
    cluster.create_topic("orders", 10), cluster.create_topic("other", 1)
    voters = set(cluster.get_status()["controller_replicas"])
    topics = AdminClient(cluster.get_librdkafka_config()).list_topics(timeout=10).topics
    partitions = topics["orders"].partitions.values()
    partition = next(item for item in partitions if len(set(item.replicas) & voters) == 1)
    all_times = [[] for _ in range(PRODUCER_COUNT)]
    for times in all_times:
        arguments = (cluster.get_bootstrap_servers(), partition.id, is_control, times)
        threading.Thread(target=asyncio.run, args=[run_aiokafka(*arguments)], daemon=True).start()
    time.sleep(4)
    cluster.run_json("topic", "drop", "other")
    for node_id in voters - set(partition.replicas):
        cluster.stop_node(node_id)
    time.sleep(15)
    kill_time = time.monotonic()
    assert all(times[-1] > kill_time - 2 for times in all_times), "appends stopped before the kill"
    log_message("killing the leader", partition.leader, "of", partition.replicas, time.time())
    cluster.stop_node(partition.leader)
    time.sleep(20)
    gaps = []
    for times in all_times:
        times = [kill_time, *(item for item in times if item > kill_time), time.monotonic()]
        gaps.append(round(max(b - a for a, b in itertools.pairwise(times)), 1))
    return max(
        gaps
    ) > MAX_GAP_S, f"each producer's longest time without an append to the topic: {gaps} s"


run_scenario(run_test, storage_count=5, settings=["initial_shard_count=5"])
