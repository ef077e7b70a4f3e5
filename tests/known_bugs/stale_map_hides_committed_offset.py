#!/usr/bin/env python3
"""A coordinator with an old cluster map answers OffsetFetch with -1 for a committed offset, and
the consumer skips its backlog.

Five nodes. While node 4 is paused for about 2 s, a partition is added, gets 100 records, and
groups commit offset 10 in it. Node 5, from which node 4 will fetch the map, then goes silent.
Node 4 resumes, and the interim coordinator gets SIGTERM and hands over to it. A confluent-kafka
consumer on its default `auto.offset.reset` starts then. With --control node 5 does not go
silent. It depends on timing, so the script makes up to 6 attempts, each on a new cluster.
"""

import signal
import time

from confluent_kafka import Consumer, TopicPartition

from suspects_harness import run_scenario, wait_until

STALE_ID, SILENT_ID, PARTITION_COUNT, RECORD_COUNT, COMMITTED_OFFSET = 4, 5, 20, 100, 10


def find_coordinator(cluster, group, node_id=1):
    return cluster.open_kafka(node_id).find_coordinator(group)["node_id"]


def run(cluster, is_control):
    time.sleep(4)
    assert cluster.run_command("topic", "create", "events", "--partitions", "1").returncode == 0
    groups = [
        group for i in range(100) if find_coordinator(cluster, group := f"group-{i}") == STALE_ID
    ]
    stale_connection = cluster.open_kafka(STALE_ID)
    cluster.processes[STALE_ID].send_signal(signal.SIGSTOP)
    time.sleep(0.9)
    wait_until(
        lambda: cluster.open_kafka(1).add_partitions("events", PARTITION_COUNT)["error"] == 0,
        20,
        "the partitions are added",
    )
    group, interim_id = next(
        (group, n) for group in groups if (n := find_coordinator(cluster, group)) in (2, 3)
    )
    metadata = cluster.open_kafka(1).get_metadata("events")
    index = next(
        i
        for i in range(1, PARTITION_COUNT)
        if metadata["leaders"][i] == 1 and SILENT_ID not in metadata["replicas"][i]
    )
    body = {
        "records": [{"value": f"record-{i}"} for i in range(RECORD_COUNT)],
        "expected_offset": 0,
    }
    assert (
        cluster.call_http(
            "POST", f"/v1/topics/events/partitions/{index}/records", body, node_ids=[1]
        )[0]
        == 200
    )
    assert (
        cluster.open_kafka(interim_id).commit_offset(group, "events", index, COMMITTED_OFFSET)[
            "error"
        ]
        == 0
    )

    if not is_control:
        cluster.processes[SILENT_ID].send_signal(signal.SIGSTOP)
    cluster.processes[STALE_ID].send_signal(signal.SIGCONT)
    time.sleep(0.25)
    cluster.processes[interim_id].send_signal(signal.SIGTERM)
    offsets, deadline = [], time.monotonic() + 3
    while not offsets and time.monotonic() < deadline:
        reply = stale_connection.fetch_offset(group, "events", index)
        offsets += [] if reply["error"] else [reply["offset"]]
    wait_until(
        lambda: find_coordinator(cluster, group) == STALE_ID or not offsets,
        5,
        "node 1 knows the coordinator",
    )
    consumer = Consumer(
        {
            **cluster.get_librdkafka_config([1]),
            "group.id": group,
            "enable.auto.commit": False,
            "enable.partition.eof": True,
        }
    )
    consumer.assign([TopicPartition("events", index)])
    record_count = 0
    while (message := consumer.poll(20)) is not None and not message.error():
        record_count += 1
    cluster.processes[SILENT_ID].send_signal(signal.SIGCONT)
    time.sleep(5)
    final_reply = cluster.open_kafka(find_coordinator(cluster, group)).fetch_offset(
        group, "events", index
    )
    return offsets == [-1], (
        f"after an acknowledged commit of {COMMITTED_OFFSET}, node {STALE_ID} answers "
        f"{offsets}, and the coordinator later {final_reply.get('offset')}; "
        f"the consumer got {record_count} of {RECORD_COUNT - COMMITTED_OFFSET} records, and "
        f"then {message and message.error().name()}"
    )


run_scenario(run, attempt_count=6, storage_count=5, settings=["initial_shard_count=20"])
