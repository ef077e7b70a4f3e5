#!/usr/bin/env python3
"""Each change of coordinator gives a dead member a new session, although a rebalance is waiting
for it (docs/consumer-groups.md).

The owner of all partitions is killed, and a new member joins. The coordinator is restarted with
SIGTERM every 12 s; the session timeout is 20 s. The members have group.protocol=consumer, or
with --classic the classic protocol. With --control no node is restarted.
"""

import multiprocessing
import signal
import sys
import time

from confluent_kafka import Consumer

from suspects_harness import run_scenario, wait_until

SESSION_TIMEOUT_MS, RESTART_INTERVAL_S, OBSERVATION_S, PARTITION_COUNT = 20_000, 12, 90, 4


def create_consumer(config):
    consumer = Consumer(config)
    consumer.subscribe(["events"])
    return consumer


def consume_until_killed(config, assigned_event):
    consumer = create_consumer(config)
    while True:
        consumer.poll(0.1)
        if len(consumer.assignment()) == PARTITION_COUNT:
            assigned_event.set()


def run(cluster, is_control):
    assert (
        cluster.run_command(
            "topic", "create", "events", "--partitions", str(PARTITION_COUNT)
        ).returncode
        == 0
    )
    protocol = (
        {"session.timeout.ms": SESSION_TIMEOUT_MS}
        if "--classic" in sys.argv
        else {"group.protocol": "consumer"}
    )
    config = {**cluster.get_librdkafka_config(), "group.id": "billing", **protocol}
    assigned_event = multiprocessing.Event()
    dead_member = multiprocessing.Process(
        target=consume_until_killed, args=(config, assigned_event), daemon=True
    )
    dead_member.start()
    assert assigned_event.wait(30), "the first member has no assignment"
    dead_member.kill()
    start_time, consumer, restart_count = time.monotonic(), create_consumer(config), 0
    while (
        len(consumer.assignment()) < PARTITION_COUNT
        and (duration_s := time.monotonic() - start_time) < OBSERVATION_S
    ):
        consumer.poll(0.1)
        if not is_control and duration_s > (restart_count + 1) * RESTART_INTERVAL_S:
            node_id = wait_until(
                lambda: max(cluster.open_kafka(1).find_coordinator("billing")["node_id"], 0),
                10,
                "the group has a coordinator",
            )
            cluster.stop_node(node_id, signal.SIGTERM)
            cluster.start_node(node_id)
            cluster.wait_until_ready()
            restart_count += 1
    assigned_count = len(consumer.assignment())
    consumer.close()
    return duration_s > 3 * SESSION_TIMEOUT_MS / 1000, (
        f"{duration_s:.0f} s and {restart_count} restarts after the owner was killed, the "
        "new member has "
        f"{assigned_count} of {PARTITION_COUNT} partitions; the session timeout is "
        f"{SESSION_TIMEOUT_MS // 1000} s"
    )


run_scenario(
    run,
    settings=["initial_shard_count=3", f"group_consumer_session_timeout_ms={SESSION_TIMEOUT_MS}"],
)
