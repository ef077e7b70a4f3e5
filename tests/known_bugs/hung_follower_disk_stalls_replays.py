#!/usr/bin/env python3
"""One storage node with a hung disk stalls the cold replays of a replay node, although two
replicas are healthy.

strace delays each disk read, write and sync of one storage node, which hands over its
leaderships. A librdkafka consumer then replays a fork of 30 MB through a replay node whose cache
is smaller than that. With --control no disk hangs. With
--no-replay-node the disk hangs, and the storage nodes serve the agent.
"""

import os
import subprocess
import sys
import time

from confluent_kafka import Consumer, TopicPartition

from replay_support import Cluster, HarnessError, run_script

BATCH_COUNT, RECORDS_PER_BATCH = 100, 30
OBSERVATION_S = 90
DISK_CALLS = "pread64,preadv,preadv2,pwrite64,pwritev,pwritev2,fsync,fdatasync"


def run_scenario(is_control):
    settings = {"segment_size_kb": 256, "initial_shard_count": 3}
    with Cluster(
        replay_count=int("--no-replay-node" not in sys.argv), settings=settings
    ) as cluster:
        for node in cluster.replay_nodes:
            node.settings["disk_limit_mb"] = 8
        cluster.start_nodes()
        cluster.run_command("topic", "create", "events", "--partitions", "1")
        client, record_count = (
            cluster.storage_nodes[0].connect_http(),
            BATCH_COUNT * RECORDS_PER_BATCH,
        )
        for _ in range(BATCH_COUNT):
            client.append_records(
                "events", 0, [{"value": os.urandom(5000).hex()} for _ in range(RECORDS_PER_BATCH)]
            )
        cluster.storage_nodes[0].connect_http("agent-1").require_success(
            "POST", "/v1/forks", {"name": "what-if", "parent": "events"}
        )
        time.sleep(3)
        leader_id = cluster.storage_nodes[0].connect_kafka().describe_partitions("events")[1][0][1]
        follower, leader = (
            cluster.storage_nodes[leader_id % 3],
            cluster.storage_nodes[leader_id - 1],
        )
        tracer = None
        try:
            if not is_control:
                tracer = subprocess.Popen(
                    [
                        "strace",
                        "-f",
                        "-qq",
                        "-o",
                        os.devnull,
                        "-p",
                        str(follower.process.pid),
                        "-e",
                        f"trace={DISK_CALLS}",
                        "-e",
                        f"inject={DISK_CALLS}:delay_enter=600s",
                    ]
                )
                time.sleep(8)
                if tracer.poll() is not None:
                    raise HarnessError("strace has exited")
            leader.connect_http().append_records("events", 0, [{"value": "the shard is available"}])
            consumer = Consumer(
                {
                    "bootstrap.servers": (cluster.replay_nodes or [leader])[0].address,
                    "client.id": "agent-1",
                    "group.id": "g",
                    "enable.auto.commit": False,
                    "log_level": 0,
                }
            )
            consumer.assign([TopicPartition("what-if", 0, 0)])
            consumed_count, start_time, max_gap_s = 0, time.monotonic(), 0
            progress_time = start_time
            while consumed_count < record_count and time.monotonic() - start_time < OBSERVATION_S:
                new_count = sum(not message.error() for message in consumer.consume(100, 0.1))
                consumed_count, max_gap_s = (
                    consumed_count + new_count,
                    max(max_gap_s, time.monotonic() - progress_time),
                )
                progress_time = time.monotonic() if new_count else progress_time
            duration_s = time.monotonic() - start_time
            consumer.close()
        finally:
            if tracer:
                tracer.kill()
                tracer.wait()
        return consumed_count < record_count or max_gap_s > 20, (
            f"the consumer got {consumed_count} of {record_count} records in "
            f"{duration_s:.1f} s, and none for up to {max_gap_s:.1f} s"
        )


run_script(run_scenario)
