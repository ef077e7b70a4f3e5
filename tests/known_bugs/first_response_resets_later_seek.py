#!/usr/bin/env python3
"""An aiokafka consumer follows a busy fork across the kill of its leader, and is then closed. The
fork is created again. A new consumer seeks an offset inside the closed one's first response, which
that one had long passed. It is reset to the end, and skips records without an error.

--control: no node is killed.
"""

import asyncio
import logging
import threading
import time

from aiokafka import AIOKafkaConsumer, TopicPartition
from confluent_kafka import Producer

from known_support import run_scenario

logging.disable(logging.CRITICAL)
PARTITION, RECORD_COUNT, SEEK_OFFSET = TopicPartition("what-if", 0), 100, 37


def produce_records(cluster, has_ended):
    producer = Producer(cluster.get_librdkafka_config() | {"enable.idempotence": True})
    while not has_ended.wait(0.01):
        producer.produce("what-if", b"live")
    assert producer.flush(30) == 0, "the producer has undelivered records"


async def run_consumers(cluster, is_control):
    async def start_consumer(offset):
        consumer = AIOKafkaConsumer(bootstrap_servers=cluster.get_bootstrap_servers())
        await consumer.start()
        consumer.assign([PARTITION])
        consumer.seek(PARTITION, offset)
        return consumer

    async def consume_records(consumer, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            await consumer.getmany(timeout_ms=100)
        return await consumer.position(PARTITION)

    def create_fork(value):
        cluster.run_json("fork", "create", "what-if", "--parent=orders")
        cluster.append_records("what-if", 0, [value] * RECORD_COUNT)

    cluster.create_topic("orders", 1)
    cluster.wait_until_healthy()
    create_fork("old")
    leader_id, has_ended = cluster.get_metadata("what-if")["leaders"][0], threading.Event()
    thread = threading.Thread(target=produce_records, args=(cluster, has_ended), daemon=True)
    thread.start()
    await asyncio.sleep(1)
    first_consumer = await start_consumer(0)
    kill_position = await consume_records(first_consumer, 3)
    if not is_control:
        cluster.stop_node(leader_id)
    last_position = await consume_records(first_consumer, 6)
    assert last_position > kill_position, f"the consumer has stalled at {kill_position}"
    await first_consumer.stop()
    has_ended.set()
    thread.join()
    if not is_control:
        cluster.start_node(leader_id)
    cluster.wait_until_healthy()
    cluster.run_json("fork", "drop", "what-if")
    create_fork("new")

    consumer = await start_consumer(SEEK_OFFSET)
    records = (await consumer.getmany(timeout_ms=8000)).get(PARTITION, [])
    position = await consumer.position(PARTITION)
    assert records or position == RECORD_COUNT, f"no record, at the position {position}"
    return not records, (
        f"the first consumer was at {kill_position}, and closed at {last_position}; the second got "
        f"{len(records)} records after a seek to {SEEK_OFFSET}, and is at {position}"
    )


run_scenario(lambda cluster, is_control: asyncio.run(run_consumers(cluster, is_control)))
