#!/usr/bin/env python3
"""A follower has a lower `disk_limit_mb` than its peers, and its data directory must stay near it.

--control: all nodes have that limit.
"""

import subprocess
import time

from support.cluster import Cluster
from support.http import create_random_value, get_records_path
from support.scenario import Verdict, log_message, run_scenario

DISK_LIMIT_MB = 128


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    for node_id in cluster.nodes if is_control else [3]:
        cluster.stop_nodes([node_id])
        cluster.nodes[node_id].update_settings(disk_limit_mb=DISK_LIMIT_MB)
        cluster.start_nodes([node_id])
        cluster.wait_until_healthy()
    api, path = cluster.open_http(1), get_records_path("orders")
    for index in range(400):
        body = {"records": [{"value": create_random_value(900_000)}]}
        response = api.send_request("POST", path, body, {"Idempotency-Key": str(index)})
        if response.status not in (200, 201):
            log_message(response.status, response.body)
            if b"disk" in response.body:
                break
    time.sleep(2)
    usage = subprocess.run(["du", "-sm", cluster.nodes[3].data_dir], capture_output=True)
    used_mb = int(usage.stdout.split()[0])
    return (
        used_mb > 1.25 * DISK_LIMIT_MB,
        f"node 3 uses {used_mb} MiB with disk_limit_mb={DISK_LIMIT_MB}",
    )


run_scenario(run_test, initial_shard_count=1)
