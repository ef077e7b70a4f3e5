#!/usr/bin/env python3
"""A follower has a lower `disk_limit_mb` than its peers, and its data directory grows past it.

--control: all nodes have that limit.
"""

import signal
import subprocess
import time

from known_support import create_random_value, log_message, run_scenario

DISK_LIMIT_MB = 128


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.settings.append(f"disk_limit_mb={DISK_LIMIT_MB}")
    for node_id in cluster.node_ids if is_control else [3]:
        cluster.stop_node(node_id, signal.SIGTERM)
        cluster.start_node(node_id)
        cluster.wait_until_healthy()
    for index in range(400):
        body = {"records": [{"value": create_random_value(900_000)}]}
        status, reply = cluster.send_http(
            1,
            "POST",
            "/v1/topics/orders/partitions/0/records",
            body,
            {"Idempotency-Key": str(index)},
        )
        if status not in (200, 201):
            log_message(status, reply)
            if "disk" in str(reply):
                break
    time.sleep(2)
    usage = subprocess.run(["du", "-sm", cluster.get_data_directory(3)], capture_output=True)
    used_mb = int(usage.stdout.split()[0])
    return (
        used_mb > 1.25 * DISK_LIMIT_MB,
        f"node 3 uses {used_mb} MiB with disk_limit_mb={DISK_LIMIT_MB}",
    )


run_scenario(run_test, settings=["initial_shard_count=1"])
