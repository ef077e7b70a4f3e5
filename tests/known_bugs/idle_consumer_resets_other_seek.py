#!/usr/bin/env python3
"""An aiokafka consumer has read the start of a fork, and is idle but open. The fork is created
again. Another consumer with the same default client ID seeks the end of the first one's
last response. That counts as the old position, so the consumer is reset to the end.

--control: the idle consumer is closed.
"""

import asyncio
import logging

from aiokafka import AIOKafkaConsumer, TopicPartition

from known_support import run_scenario

logging.disable(logging.CRITICAL)
PARTITION, RECORD_COUNT, SEEK_OFFSET = TopicPartition("what-if", 0), 100, 100


async def run_consumers(cluster, is_control):
    async def start_consumer(offset):
        consumer = AIOKafkaConsumer(bootstrap_servers=cluster.get_bootstrap_servers())
        await consumer.start()
        consumer.assign([PARTITION])
        consumer.seek(PARTITION, offset)
        return consumer

    def create_fork(value, record_count):
        cluster.run_json("fork", "create", "what-if", "--parent=orders")
        cluster.append_records("what-if", 0, [value] * record_count)

    cluster.create_topic("orders", 1)
    create_fork("old", RECORD_COUNT)
    idle_consumer = await start_consumer(0)
    await asyncio.wait_for(idle_consumer.getone(), 30)
    await asyncio.sleep(1)
    if is_control:
        await idle_consumer.stop()
    cluster.run_json("fork", "drop", "what-if")
    create_fork("new", 2 * RECORD_COUNT)

    consumer = await start_consumer(SEEK_OFFSET)
    records = (await consumer.getmany(timeout_ms=8000)).get(PARTITION, [])
    position = await consumer.position(PARTITION)
    assert records or position == 2 * RECORD_COUNT, f"no record, at the position {position}"
    return not records, f"{len(records)} records after a seek to {SEEK_OFFSET}; position {position}"


run_scenario(
    lambda cluster, is_control: asyncio.new_event_loop().run_until_complete(
        run_consumers(cluster, is_control)
    )
)
