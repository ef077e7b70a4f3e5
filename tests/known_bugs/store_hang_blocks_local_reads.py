#!/usr/bin/env python3
"""While the object store hangs, readers of evicted records stop all cache misses of a replay node.

Agent 1 runs one librdkafka consumer on each partition of a fork of `archive`, whose records are
evicted. Agent 2 reads its own what-if records, which it appended during the outage, so that only
the storage nodes have them. Each of agent 2's reads is also sent to a storage node. With
--control the store hangs too, but agent 1 does not read. With
--no-replay-node the storage nodes serve both agents.
"""

import os
import signal
import sys
import threading
import time

from confluent_kafka import Consumer, TopicPartition

from replay_support import (
    BASE_PORT,
    Cluster,
    HarnessError,
    read_metric,
    run_script,
    start_minio,
    wait_until,
)

PARTITION_COUNT = 16
OBSERVATION_S = 60
MAX_LOCAL_READ_S = 10


def create_records(count):
    return [{"value": os.urandom(5000).hex()} for _ in range(count)]


def run_scenario(is_control):
    with Cluster(
        replay_count=int("--no-replay-node" not in sys.argv),
        settings={"segment_size_kb": 256, "initial_shard_count": 6},
    ) as cluster:
        minio_process = start_minio(cluster, BASE_PORT + 30)
        storage_node, nodes = cluster.storage_nodes[0], cluster.storage_nodes + cluster.replay_nodes
        for node in cluster.replay_nodes:
            node.settings["disk_limit_mb"] = 8
        cluster.start_nodes()
        cluster.run_command(
            "topic",
            "create",
            "archive",
            "--partitions",
            str(PARTITION_COUNT),
            "--config",
            "local.retention.ms=0",
        )
        cluster.run_command("topic", "create", "orders", "--partitions", "1")
        producer = storage_node.connect_http()

        def sum_metric(name):
            return sum(read_metric(node, name) for node in cluster.storage_nodes)

        for _ in range(20):
            for partition in range(PARTITION_COUNT):
                producer.append_records("archive", partition, create_records(15))
        wait_until(
            lambda: (
                sum_metric("forklog_object_stored_bytes") > 40e6
                and sum_metric("forklog_object_local_copy_bytes") == 0
            ),
            "eviction",
        )
        first_agent, second_agent = (
            storage_node.connect_http(f"agent-{index}") for index in (1, 2)
        )
        first_agent.require_success("POST", "/v1/forks", {"name": "history", "parent": "archive"})
        second_agent.require_success("POST", "/v1/forks", {"name": "what-if", "parent": "orders"})

        minio_process.send_signal(signal.SIGSTOP)
        for _ in range(40):
            second_agent.append_records("what-if", 0, create_records(30))
        is_finished = threading.Event()

        def consume_history(partition):
            consumer = Consumer(
                {
                    "bootstrap.servers": nodes[-1].address,
                    "client.id": "agent-1",
                    "group.id": "g",
                    "enable.auto.commit": False,
                    "log_level": 0,
                }
            )
            consumer.assign([TopicPartition("history", partition, 0)])
            while not is_finished.is_set():
                consumer.poll(0.2)
            consumer.close()

        for partition in range(0 if is_control else PARTITION_COUNT):
            threading.Thread(target=consume_history, args=[partition], daemon=True).start()
        time.sleep(3)
        leader_id = storage_node.connect_kafka("agent-2").describe_partitions("what-if")[1][0][1]
        connection, start_time, durations_s = (
            nodes[leader_id - 1].connect_kafka("agent-2"),
            time.monotonic(),
            [],
        )
        try:
            for offset in range(0, 1000, 30):
                if time.monotonic() - start_time > OBSERVATION_S:
                    break
                read_time = time.monotonic()
                status, page = second_agent.call(
                    "GET", f"/v1/topics/what-if/partitions/0/records?offset={offset}&limit=1"
                )
                if status != 200 or len(page["records"]) != 1:
                    raise HarnessError(f"the storage node returned {status}: {page}")
                storage_duration_s, read_time, error_codes = (
                    time.monotonic() - read_time,
                    time.monotonic(),
                    [],
                )
                while time.monotonic() - read_time < OBSERVATION_S:
                    error_code, _, _, content = connection.fetch_partition(
                        "what-if", 0, offset, max_bytes=1
                    )
                    if content:
                        break
                    error_codes.append(error_code)
                    time.sleep(0.05)
                durations_s.append(time.monotonic() - read_time)
                time.sleep(0.5)
                if durations_s[-1] > 1:
                    print(
                        f"offset {offset}: HTTP read from a storage node "
                        f"{storage_duration_s:.2f} s; Fetch from node {leader_id} "
                        f"{durations_s[-1]:.1f} s, "
                        f"error codes {error_codes}, {'served' if content else 'NOT SERVED'}",
                        flush=True,
                    )
        finally:
            is_finished.set()
        return max(durations_s) > MAX_LOCAL_READ_S, (
            f"{len(durations_s)} reads of records that are local on all replicas took "
            f"{sum(durations_s):.1f} s through "
            f"node {leader_id}, and the slowest {max(durations_s):.1f} s"
        )


run_script(run_scenario)
