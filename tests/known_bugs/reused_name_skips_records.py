#!/usr/bin/env python3
"""An aiokafka consumer with a manual assignment has read 5 records. While it is paused, it closes
its idle connections, and the topic is dropped and created again with 8 records. The consumer then
skips 5 records without an error, and its old offset is committed on the new topic.

--control: the connections stay open.
"""

import asyncio
import logging
import time

from aiokafka import AIOKafkaConsumer, TopicPartition

from known_support import run_scenario

logging.disable(logging.CRITICAL)


async def consume_records(cluster, is_control):
    partition = TopicPartition("orders", 0)
    cluster.create_topic("orders", 1)
    cluster.append_records("orders", 0, [f"old-{index}" for index in range(5)])
    consumer = AIOKafkaConsumer(
        bootstrap_servers=cluster.get_bootstrap_servers(),
        group_id="billing",
        auto_offset_reset="earliest",
        enable_auto_commit=False,
        connections_max_idle_ms=540_000 if is_control else 2000,
    )
    await consumer.start()
    consumer.assign([partition])
    for _ in range(5):
        await asyncio.wait_for(consumer.getone(), 30)
    consumer.pause(partition)
    await asyncio.sleep(6)

    # These calls block the event loop, as a long computation of the application does.
    cluster.run_json("topic", "drop", "orders")
    cluster.create_topic("orders", 1)
    expected = [f"new-{index}" for index in range(8)]
    cluster.append_records("orders", 0, expected)

    try:
        await asyncio.wait_for(consumer.commit({partition: 5}), 20)
        commit_result = "succeeded"
    except Exception as error:
        commit_result = type(error).__name__
    consumer.resume(partition)
    values, deadline = [], time.monotonic() + 30
    while expected[-1] not in values and time.monotonic() < deadline:
        values += [
            message.value.decode()
            for message in (await consumer.getmany(timeout_ms=500)).get(partition, [])
        ]
    assert expected[-1] in values, f"the consumer did not reach the end: {values}"
    skipped = [value for value in expected if value not in values]
    return (
        skipped or commit_result == "succeeded",
        f"skipped {len(skipped)} of 8 records {skipped}; the commit of the old offset 5: "
        f"{commit_result}",
    )


run_scenario(
    lambda cluster, is_control: asyncio.new_event_loop().run_until_complete(
        consume_records(cluster, is_control)
    ),
)
