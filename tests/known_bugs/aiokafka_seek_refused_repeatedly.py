#!/usr/bin/env python3
"""An aiokafka consumer without a reset policy has read 5 records, and the name is reused. After the
expected OFFSET_OUT_OF_RANGE it seeks offset 5 of the new log, which exists, and is refused again.

--control: it seeks offset 6.
"""

import asyncio
import logging

from aiokafka import AIOKafkaConsumer, TopicPartition
from aiokafka.errors import OffsetOutOfRangeError

from known_support import run_scenario

logging.disable(logging.CRITICAL)


async def count_refusals(cluster, name, is_control):
    partition = TopicPartition(name, 0)
    cluster.create_topic(name, 1)
    cluster.append_records(name, 0, ["old"] * 5)
    servers = cluster.get_bootstrap_servers()
    async with AIOKafkaConsumer(bootstrap_servers=servers, auto_offset_reset="none") as consumer:
        consumer.assign([partition])
        consumer.seek(partition, 0)
        for _ in range(5):
            await consumer.getone()
        # These calls block the event loop, as a long computation of the application does.
        cluster.run_json("topic", "drop", name)
        cluster.create_topic(name, 1)
        cluster.append_records(name, 0, ["new"] * 8)
        for refusal_count in range(20):
            try:
                await asyncio.wait_for(consumer.getone(), 15)
                return refusal_count
            except OffsetOutOfRangeError:
                consumer.seek(partition, 6 if is_control else 5)


def run_test(cluster, is_control):
    cluster.wait_until_healthy()
    counts = [asyncio.run(count_refusals(cluster, f"orders-{i}", is_control)) for i in range(8)]
    return max(counts) > 1, f"the refusal counts of 8 consumers are {counts}"


run_scenario(run_test, settings=["initial_shard_count=1"])
