#!/usr/bin/env python3
"""An idle aiokafka consumer has a position in a dropped fork. Another with the same default
client ID reads the next fork of that name, and never seeks. After a leader change it skips its
backlog.

--control: the idle consumer is closed.
"""

import asyncio
import logging
import signal

from aiokafka import AIOKafkaConsumer, TopicPartition

from known_support import run_scenario

logging.disable(logging.CRITICAL)
PARTITION, RECORD_COUNT, POSITION = TopicPartition("what-if", 0), 100, 37


async def run_consumers(cluster, is_control):
    async def start_consumer(**config):
        servers = cluster.get_bootstrap_servers()
        consumer = AIOKafkaConsumer("what-if", bootstrap_servers=servers, **config)
        await consumer.start()
        return consumer

    cluster.create_topic("orders", 1)
    cluster.run_json("fork", "create", "what-if", "--parent=orders")
    cluster.append_records("what-if", 0, ["old"] * RECORD_COUNT)
    idle_consumer = await start_consumer(auto_offset_reset="earliest")
    await asyncio.wait_for(idle_consumer.getone(), 30)
    await asyncio.sleep(1)
    if is_control:
        await idle_consumer.stop()
    cluster.run_json("fork", "drop", "what-if")
    cluster.run_json("fork", "create", "what-if", "--parent=orders")

    consumer = await start_consumer(group_id="new-group", enable_auto_commit=False)
    await consumer.position(PARTITION)
    cluster.append_records("what-if", 0, ["new"] * POSITION)
    for _ in range(POSITION):
        await asyncio.wait_for(consumer.getone(), 30)
    await asyncio.sleep(2)
    consumer.pause(PARTITION)
    await asyncio.sleep(1)
    cluster.stop_node(cluster.get_metadata("what-if")["leaders"][0], signal.SIGTERM)
    cluster.append_records("what-if", 0, ["backlog"] * (RECORD_COUNT - POSITION))
    consumer.resume(PARTITION)
    records = (await consumer.getmany(timeout_ms=12_000)).get(PARTITION, [])
    position = await consumer.position(PARTITION)
    assert records or position == RECORD_COUNT, f"no record, at the position {position}"
    return not records, f"{len(records)} records after offset {POSITION}; position {position}"


run_scenario(
    lambda cluster, is_control: asyncio.new_event_loop().run_until_complete(
        run_consumers(cluster, is_control)
    )
)
