#!/usr/bin/env python3
"""A topic of 100,000 partitions gets small records with random keys. The state of each written
partition has no budget, and each segment adds a summary to it until retention deletes that.

--control: the topic has 1,000 partitions.
"""

import json
import random
import time
import uuid

from support.cluster import Cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb
from support.scenario import Verdict, run_scenario

PARTITION_COUNT, REQUEST_RECORD_COUNT, TIMEOUT_S = 100_000, 5000, 120


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1000 if is_control else PARTITION_COUNT, "partitioner=crc32")
    client, end_time = cluster.open_failover_http(), time.monotonic() + TIMEOUT_S
    record_count = peak_mb = 0
    while peak_mb <= MEMORY_LIMIT_MB and time.monotonic() < end_time:
        keys = (str(random.getrandbits(32)) for _ in range(REQUEST_RECORD_COUNT))
        body = json.dumps({"records": [{"key": key, "value": "v"} for key in keys]}).encode()
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        client.fetch_json("POST", "/v1/topics/orders/records", body, headers)
        record_count += REQUEST_RECORD_COUNT
        peak_mb = read_peak_memory_mb(cluster.get_node().pid)
    return peak_mb > MEMORY_LIMIT_MB, (
        f"a peak of {peak_mb} MiB after {record_count} records, with a limit of {MEMORY_LIMIT_MB}"
    )


run_scenario(run_test, node_count=1, initial_shard_count=None)
