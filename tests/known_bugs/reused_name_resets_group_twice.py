#!/usr/bin/env python3
"""A fork is dropped and created again under an aiokafka group consumer with default settings. The
consumer resets its position and reads the new fork. Its first commit has a valid position in
that fork, but costs it the membership. So it resets to the end again, and skips records in mid-
stream.

--control: the consumer starts after the fork was created again.
"""

import asyncio
import itertools
import logging

from aiokafka import AIOKafkaConsumer

from known_support import run_scenario

NAME = "what-if"
# Three of aiokafka's commit intervals.
OBSERVATION_TIME_S = 15


def create_fork(cluster):
    cluster.run_json("fork", "create", NAME, "--parent=shipments")


async def consume_values(cluster, values):
    servers = cluster.get_bootstrap_servers()
    async with AIOKafkaConsumer(NAME, bootstrap_servers=servers, group_id="router") as consumer:
        async for message in consumer:
            values.append((message.value.decode(), message.offset))


async def append_values(cluster, value, duration_s):
    deadline = asyncio.get_running_loop().time() + duration_s
    while asyncio.get_running_loop().time() < deadline:
        await asyncio.to_thread(cluster.append_records, NAME, 0, [value])


async def list_new_offsets(cluster, is_control):
    """Returns the offsets of the second fork, in the order of their delivery."""
    values = []
    create_fork(cluster)
    if not is_control:
        task = asyncio.create_task(consume_values(cluster, values))
        # The reuse then follows the first commit, at 5 s.
        await append_values(cluster, "old", 6)
    await asyncio.to_thread(cluster.run_json, "fork", "drop", NAME)
    await asyncio.to_thread(create_fork, cluster)
    if is_control:
        task = asyncio.create_task(consume_values(cluster, values))
    await append_values(cluster, "new", OBSERVATION_TIME_S)
    task.cancel()
    return [offset for value, offset in values if value == "new"]


def run_test(cluster, is_control):
    logging.getLogger("aiokafka").setLevel(logging.CRITICAL)
    cluster.create_topic("shipments", 1)
    offsets = asyncio.run(list_new_offsets(cluster, is_control))
    assert offsets, "the consumer got no record of the second fork"
    gaps = [(low + 1, high - 1) for low, high in itertools.pairwise(offsets) if high > low + 1]
    return bool(gaps), f"it read offsets {offsets[0]} to {offsets[-1]}, and skipped {gaps}"


run_scenario(run_test, storage_count=1)
