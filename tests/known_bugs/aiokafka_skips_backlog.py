#!/usr/bin/env python3
"""aiokafka, on its defaults, skips a group's backlog if its OffsetFetch reaches a deposed
coordinator.

The group has committed offset 10 of 100 in each partition. A consumer subscribes, and its
coordinator is paused for 2 s at the moment of the assignment. The rebalance listener only times
the signal.
--mode=restarts: no listener and no timing; consumers start continuously during graceful rolling
restarts.
--control: no fault. --kind=fork: the same on a fork.
"""

import asyncio
import logging
import random
import signal
import threading
import time

import aiokafka
from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition

from clients_harness import get_option, run_cluster, run_main

PARTITION_COUNT, RECORD_COUNT, COMMITTED_OFFSET = 3, 100, 10
logging.disable(logging.CRITICAL)


def commit_initial_offsets(cluster, group, name):
    partitions = [TopicPartition(name, index, COMMITTED_OFFSET) for index in range(PARTITION_COUNT)]
    request = ConsumerGroupTopicPartitions(group, partitions)
    (future,) = cluster.get_admin_client().alter_consumer_group_offsets([request]).values()
    assert not any(partition.error for partition in future.result(30).topic_partitions)


def fetch_offsets(cluster, group):
    request = ConsumerGroupTopicPartitions(group)
    (future,) = cluster.get_admin_client().list_consumer_group_offsets([request]).values()
    return [partition.offset for partition in future.result(30).topic_partitions]


def check_pause(cluster, name, is_control):
    commit_initial_offsets(cluster, "billing", name)
    description = (
        cluster.get_admin_client().describe_consumer_groups(["billing"])["billing"].result(30)
    )
    coordinator_id = description.coordinator.id

    class Listener(aiokafka.ConsumerRebalanceListener):
        is_done = is_control

        def on_partitions_revoked(self, partitions):
            pass

        def on_partitions_assigned(self, partitions):
            if not self.is_done:
                self.is_done = True
                cluster.signal_node(coordinator_id, signal.SIGSTOP)
                threading.Timer(2, cluster.signal_node, (coordinator_id, signal.SIGCONT)).start()

    async def consume_records():
        consumer = aiokafka.AIOKafkaConsumer(
            bootstrap_servers=cluster.bootstrap, group_id="billing"
        )
        consumer.subscribe([name], listener=Listener())
        await consumer.start()
        values, deadline = [], time.monotonic() + 15
        while time.monotonic() < deadline:
            for records in (await consumer.getmany(timeout_ms=200)).values():
                values += [record.value for record in records]
        await consumer.stop()
        return values

    values = asyncio.run(consume_records())
    offsets = fetch_offsets(cluster, "billing")
    expected_count = PARTITION_COUNT * (RECORD_COUNT - COMMITTED_OFFSET)
    skipped_count = sum(offsets) - PARTITION_COUNT * COMMITTED_OFFSET - len(set(values))
    return skipped_count > 0, (
        f"the consumer got {len(set(values))} of {expected_count} backlog records and no "
        "error; the "
        f"group's offsets went from {COMMITTED_OFFSET} to {offsets}: {skipped_count} records "
        "skipped"
    )


def check_restarts(cluster, name, is_control):
    groups = [f"group-{index}" for index in range(40)]
    for group in groups:
        commit_initial_offsets(cluster, group, name)
    stop_event, results = threading.Event(), []

    def restart_nodes():
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline and not any(results):
            for node_id in [] if is_control else cluster.nodes:
                cluster.stop_node(node_id, signal.SIGTERM)
                cluster.restart_nodes(node_id)
                time.sleep(4)
            time.sleep(0.1)
        stop_event.set()

    async def read_positions(consumer):
        await consumer.start()
        return [await consumer.position(partition) for partition in consumer.assignment()]

    async def start_consumers(group):
        while not stop_event.is_set():
            # Without commits every start must be at COMMITTED_OFFSET.
            consumer = aiokafka.AIOKafkaConsumer(
                name, bootstrap_servers=cluster.bootstrap, group_id=group, enable_auto_commit=False
            )
            try:
                positions = await asyncio.wait_for(read_positions(consumer), 15)
                results.append(any(position != COMMITTED_OFFSET for position in positions))
                if results[-1]:
                    print(group, "starts at", positions)
            except (aiokafka.errors.KafkaError, TimeoutError):
                pass
            await asyncio.wait([asyncio.create_task(consumer.stop())], timeout=5)
            await asyncio.sleep(random.uniform(0, 0.5))

    async def run_groups():
        await asyncio.gather(*map(start_consumers, groups))

    threading.Thread(target=restart_nodes, daemon=True).start()
    asyncio.new_event_loop().run_until_complete(run_groups())
    return any(
        results
    ), f"{sum(results)} of {len(results)} consumer starts ignored the committed offsets"


def check_backlog(is_control):
    with run_cluster() as cluster:
        name = "shipments"
        cluster.create_topic(name, PARTITION_COUNT)
        cluster.produce_records(name, "record", PARTITION_COUNT, RECORD_COUNT)
        if get_option("kind", "topic") == "fork":
            name = "what-if"
            cluster.create_topic(name, -1, {"fork.parent": "shipments"})
        check = check_restarts if get_option("mode", "pause") == "restarts" else check_pause
        return check(cluster, name, is_control)


run_main(check_backlog)
