#!/usr/bin/env python3
"""A coordinator without the controller uses a deleted topic's offsets for the new topic of that
name.

Five nodes split into {1, 2, 3} and {4, 5}; clients reach all. A group whose shard has its quorum
in {4, 5} has committed offset 100. On the other side the topic is deleted, created again and
given 150 records. The coordinator then returns the old offset, so an aiokafka member skips 100
records, and it acknowledges a commit that is gone after the split. With --control there is no
split. It needs `unshare`, `nsenter`, `ip` and `nft`.
"""

import asyncio
import itertools
import logging
import time

from aiokafka import AIOKafkaConsumer
from aiokafka.errors import KafkaError

from history_harness import run_scenario, wait_until

MAJORITY_IDS, MINORITY_IDS, RECORD_COUNT, SHARD_COUNT = [1, 2, 3], [4, 5], 150, 10
logging.disable(logging.CRITICAL)


def create_topic(cluster, name):
    """Returns whether the majority side has a quorum of the topic's only partition."""
    connection = cluster.open_kafka(1)
    wait_until(
        lambda: connection.create_topic(name, 1, {})["error"] in (0, 36), 30, f"{name} exists"
    )
    replicas = wait_until(
        lambda: cluster.open_kafka(1).get_metadata(name)["replicas"].get(0),
        10,
        "Metadata has the replicas",
    )
    return len(set(replicas) & set(MAJORITY_IDS)) >= 2


def append_records(cluster, name, value):
    body = {"records": [{"value": f"{value}-{i}"} for i in range(RECORD_COUNT)]}
    status, reply = cluster.call_http(
        "POST",
        f"/v1/topics/{name}/partitions/0/records",
        body,
        {"Idempotency-Key": value},
        node_ids=MAJORITY_IDS,
    )
    assert (status, reply["base_offset"]) == (200, 0), reply


def list_minority_groups(cluster):
    """Returns (group, coordinator) for some groups whose coordinator is in the minority."""
    connection = cluster.open_kafka(1)
    return [
        (f"group-{i}", n)
        for i in range(60)
        if (n := connection.find_coordinator(f"group-{i}")["node_id"]) in MINORITY_IDS
    ][:8]


def fetch_offset(cluster, group, topic):
    def attempt():
        node_id = cluster.open_kafka(1).find_coordinator(group)["node_id"]
        return (
            node_id > 0
            and not (reply := cluster.open_kafka(node_id).fetch_offset(group, topic, 0))["error"]
            and reply
        )

    return wait_until(attempt, 30, "OffsetFetch succeeds")["offset"]


async def run_async(cluster, is_control):
    status = cluster.call_http("GET", "/v1/cluster")[1]
    assert set(status["controller_replicas"]) == set(MAJORITY_IDS), status["controller_replicas"]
    # Topics take the shards in turn, so both incarnations of the name get the same shard.
    topic = next(name for i in itertools.count() if create_topic(cluster, name := f"orders-{i}"))
    for index in range(SHARD_COUNT - 1):
        create_topic(cluster, f"other-{index}")
    append_records(cluster, topic, "old")
    members = []
    for group, coordinator_id in list_minority_groups(cluster):
        connection = cluster.open_kafka(coordinator_id)
        assert connection.commit_offset(group, topic, 0, 100)["error"] == 0
        consumer = AIOKafkaConsumer(
            "other-0",
            bootstrap_servers=cluster.get_bootstrap_servers().split(","),
            group_id=group,
            auto_offset_reset="earliest",
            enable_auto_commit=False,
        )
        await consumer.start()
        members.append((group, connection, consumer))

    def recreate_topic():
        if not is_control:
            cluster.cut_links(MAJORITY_IDS, MINORITY_IDS)
            time.sleep(3)
        connection = cluster.open_kafka(1, timeout_s=20)
        wait_until(lambda: connection.delete_topic(topic)["error"] == 0, 30, "the topic is deleted")
        assert create_topic(cluster, topic), "the new topic has no quorum in the majority"
        append_records(cluster, topic, "new")

    await asyncio.to_thread(recreate_topic)
    replies = [(member, member[1].fetch_offset(member[0], topic, 0)) for member in members]
    print("OffsetFetch after the new topic's first append:", [reply for _, reply in replies])
    answered_members = [member for member, reply in replies if not reply["error"]]
    group, _, consumer = (answered_members or members)[0]

    consumer.subscribe([topic])
    values, deadline = [], time.time() + 30
    while time.time() < deadline and f"new-{RECORD_COUNT - 1}" not in values:
        values += [
            r.value.decode()
            for records in (await consumer.getmany(timeout_ms=500)).values()
            for r in records
        ]
    try:
        await asyncio.wait_for(consumer.commit(), 10)
        is_committed = bool(values)
    except (KafkaError, asyncio.TimeoutError):
        is_committed = False
    for node_id in cluster.node_ids:
        cluster.flush_rules(node_id)
    await asyncio.to_thread(time.sleep, 5)
    offset = await asyncio.to_thread(fetch_offset, cluster, group, topic)
    await asyncio.gather(*(member[2].stop() for member in members))
    has_bug = (bool(values) and values[0] != "new-0") or (is_committed and offset != RECORD_COUNT)
    return has_bug, (
        f"the member received {len(values)} of {RECORD_COUNT} records, from {values[:1]}; "
        f"its commit of {RECORD_COUNT} was "
        f"{'acknowledged' if is_committed else 'not acknowledged'}, and the group's offset "
        f"is then {offset}"
    )


def run(cluster, is_control):
    time.sleep(4)
    return asyncio.run(run_async(cluster, is_control))


run_scenario(
    run, storage_count=5, use_namespaces=True, settings=[f"initial_shard_count={SHARD_COUNT}"]
)
