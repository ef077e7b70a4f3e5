#!/usr/bin/env python3
"""While the object store hangs, a read of evicted records through a replay node takes far longer
than 10 s to fail.

One HTTP read of an agent and one Kafka Fetch of a service are sent at once, each for another
partition. With --control they are sent to the storage nodes.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from replay_support import (
    BASE_PORT,
    Cluster,
    HarnessError,
    read_metric,
    run_script,
    start_minio,
    wait_until,
)

MAX_EXPECTED_S = 15


def run_scenario(is_control):
    with Cluster(
        replay_count=1, settings={"segment_size_kb": 256, "initial_shard_count": 3}
    ) as cluster:
        minio_process = start_minio(cluster, BASE_PORT + 30)
        [replay_node], storage_node = cluster.replay_nodes, cluster.storage_nodes[0]
        replay_node.settings["disk_limit_mb"] = 4
        cluster.start_nodes()
        cluster.run_command(
            "topic", "create", "archive", "--partitions", "2", "--config", "local.retention.ms=0"
        )
        producer = storage_node.connect_http()
        for index in range(100):
            producer.append_records(
                "archive", index % 2, [{"value": os.urandom(5000).hex()} for _ in range(30)]
            )

        def sum_metric(name):
            return sum(read_metric(node, name) for node in cluster.storage_nodes)

        wait_until(
            lambda: (
                sum_metric("forklog_object_stored_bytes") > 28e6
                and sum_metric("forklog_object_local_copy_bytes") == 0
            ),
            "eviction",
        )
        # A restart empties the storage nodes' memory caches.
        for node in cluster.storage_nodes:
            node.stop_process(signal.SIGTERM)
            node.start_process()
            node.wait_until_ready()
        time.sleep(6)
        leader = cluster.storage_nodes[
            storage_node.connect_kafka().describe_partitions("archive")[1][1][1] - 1
        ]
        node = leader if is_control else replay_node
        minio_process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()

        def read_through_http():
            status, _ = node.connect_http("agent-1", timeout_s=100).call(
                "GET", "/v1/topics/archive/partitions/0/records?offset=700&limit=1"
            )
            return status, time.monotonic() - start_time

        def read_through_kafka():
            error_code = node.connect_kafka("billing", timeout_s=100).fetch_partition(
                "archive", 1, 700, max_bytes=1
            )[0]
            return error_code, time.monotonic() - start_time

        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(read) for read in (read_through_http, read_through_kafka)]
            (status, http_s), (error_code, kafka_s) = (future.result() for future in futures)
        if status == 200 or error_code == 0:
            raise HarnessError("the records were not evicted")
        return max(http_s, kafka_s) > MAX_EXPECTED_S, (
            f"HTTP returned {status} after {http_s:.1f} s, and Fetch the error code "
            f"{error_code} after {kafka_s:.1f} s"
        )


run_script(run_scenario)
