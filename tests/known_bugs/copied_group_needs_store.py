#!/usr/bin/env python3
"""While the store is down, a branch's copied group gets no offset until it has committed one.

The branch has `--at` and `--copy-groups`. The copied offsets are past the fork points, so the
group needs only the branch's own records, which are local. Each OffsetFetch resolves the fork
points again, from the store. The nodes are restarted before the outage, to empty their caches.

--control: the store stays up.
"""

import os
import signal
import time

from confluent_kafka import Producer, TopicPartition

from leads_support import (
    IS_CONTROL,
    DelayedStore,
    DevCluster,
    HarnessError,
    log_message,
    poll_records,
    run_scenario,
    wait_until,
)

PARTITION_COUNT, RECORD_COUNT, OBSERVATION_S = 3, 100, 25


def create_history(cluster, first_timestamp_ms):
    """The topic `filler` fills the segments, which seals them."""
    producer = Producer(
        cluster.get_kafka_config()
        | {"enable.idempotence": True, "linger.ms": 200, "queue.buffering.max.messages": 10**6}
    )
    for name, count in (("shipments", PARTITION_COUNT), ("filler", 48)):
        cluster.run_command(
            "topic", "create", name, "--partitions", count, "--config", "local.retention.ms=1000"
        )
    for partition in range(PARTITION_COUNT):
        for index in range(RECORD_COUNT):
            producer.produce(
                "shipments",
                os.urandom(500).hex(),
                partition=partition,
                timestamp=first_timestamp_ms + index * 1000,
            )
    producer.flush(60)
    for index in range(48 * 3):
        producer.produce("filler", b"x" * 450000, partition=index % 48)
    if producer.flush(60):
        raise HarnessError("the producer has undelivered records")
    consumer = cluster.create_consumer(None, "router")
    consumer.commit(
        offsets=[TopicPartition("shipments", index, 80) for index in range(PARTITION_COUNT)],
        asynchronous=False,
    )
    consumer.close()
    time.sleep(5)
    wait_until(
        lambda: (
            not any(cluster.get_metric(node_id, "object_local_copy_bytes") for node_id in (1, 2, 3))
        ),
        "eviction",
    )


def run_test(directory, cleanup):
    store = DelayedStore(directory, cleanup)
    settings = (f"object_store_url={store.url}", "segment_size_kb=1024", "memory_limit_mb=256")
    cluster = DevCluster(
        directory,
        cleanup,
        *settings,
        is_secure=False,
        replay_node_count=0,
        variables=store.variables,
    )
    first_timestamp_ms = int(time.time() * 1000) - 3 * 3_600_000
    create_history(cluster, first_timestamp_ms)
    options = [
        "--topics",
        "shipments",
        "--at",
        first_timestamp_ms + 50_000,
        "--copy-groups",
        "router",
    ]
    token = cluster.run_command("branch", "create", "storm", *options)["token"]
    for partition in range(PARTITION_COUNT):
        cluster.append_values("shipments", ["first"], partition, token=token)
    for node_id in cluster.nodes:
        cluster.send_signal(node_id, signal.SIGKILL)
        time.sleep(1)
        cluster.restart_node(node_id)
        wait_until(
            lambda: cluster.call_http("GET", "/readyz", node_id=node_id)[0] == 200, "/readyz"
        )
    time.sleep(8)
    store.is_down = not IS_CONTROL
    statuses = [
        cluster.append_values("shipments", ["second"], partition, token=token)[0]
        for partition in range(PARTITION_COUNT)
    ]
    log_message(f"the store is down; appends to the branch have the statuses {statuses}")
    log_message(
        "HTTP read of offset 51:",
        cluster.call_http(
            "GET", "/v1/topics/shipments/partitions/0/records?offset=51", token=token
        )[0],
    )

    consumer, start_time = cluster.create_consumer(token, "router"), time.monotonic()
    consumer.assign([TopicPartition("shipments", 0)])
    records, errors = poll_records(consumer, OBSERVATION_S, 1)
    summary = (
        f"the group got {[record[:3] for record in records]} and the errors {sorted(errors)} in "
        f"{time.monotonic() - start_time:.1f} s"
    )
    if not records:
        store.is_down = False
        summary += (
            "; with a normal store it gets "
            f"{[record[:3] for record in poll_records(consumer, 30, 1)[0]]}"
        )
    return not records, summary


run_scenario(run_test)
