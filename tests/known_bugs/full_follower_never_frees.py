#!/usr/bin/env python3
"""A node whose volume has filled never frees the records that DeleteRecords removes.

Node 3 has a smaller volume than its peers, and fills. All records are then deleted, as
`cluster status` advises. The node needs space to receive the deletion, and the deletion to get
space. Needs root, for `mount`. With `--control`, the volume is large enough.
"""

import time

from confluent_kafka import TopicPartition

from core_harness import IS_CONTROL, create_cluster, log, run_main

VOLUME_MB = 1200 if IS_CONTROL else 400
PARTITIONS = list(range(48))
RECOVERY_TIMEOUT_S = 45


def main():
    with create_cluster({"memory_limit_mb": 256, "segment_size_kb": 256}) as cluster:
        node = cluster.nodes[3]
        cluster.mount_volume(node, VOLUME_MB)
        cluster.start()
        cluster.create_topic("events", len(PARTITIONS))
        counts = cluster.produce_records("events", PARTITIONS, 1200, 10_000, rate_mb=20)
        log(
            f"{sum(counts.values()) // 100} MB acknowledged; node 3 uses {node.get_used_percent()}%"
        )
        log(cluster.run_command("cluster", "status").stdout)
        ends = [TopicPartition("events", partition, -1) for partition in PARTITIONS]
        for future in cluster.admin.delete_records(ends).values():
            future.result(60)
        log("DeleteRecords has removed all records")
        time.sleep(RECOVERY_TIMEOUT_S)
        log(cluster.run_command("cluster", "status").stdout)
        failed = cluster.probe_partitions("events", PARTITIONS)
        text = (
            f"{RECOVERY_TIMEOUT_S} s after DeleteRecords: node 3 uses {node.get_used_percent()}%, "
        )
        text += f"healthy: {(is_healthy := cluster.is_healthy())}, {len(failed)} partitions refuse"
        if not is_healthy:
            node.stop()
            node.start()
            time.sleep(20)
            text += f"; 20 s after a restart: {node.get_used_percent()}%, "
            text += f"/readyz {node.request_http('/readyz')}"
        return not is_healthy, text


run_main(main)
