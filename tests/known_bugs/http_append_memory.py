#!/usr/bin/env python3
"""An agent's concurrent HTTP appends of many small records take a node far past memory_limit_mb.

100 threads send 200 appends of 100,000 records (the documented limit) with a null value to a fork.
`--control` sends bodies of the same size that have one record.
"""

import collections
import json
from concurrent.futures import ThreadPoolExecutor

from stress_support import IS_CONTROL, Cluster, run_main

MEMORY_LIMIT_MB = 512
PARTITION_COUNT = 32


def main():
    with Cluster(f"memory_limit_mb={MEMORY_LIMIT_MB}", is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "shipments", "--partitions", str(PARTITION_COUNT))
        token = cluster.create_user("planner", "--role", "agent", "--read", "shipments")["token"]
        assert (
            cluster.call_http(
                "POST", "/v1/forks", {"name": "what-if", "parent": "shipments"}, token
            )[0]
            == 201
        )
        records = [{"value": "x" * 300_000}] if IS_CONTROL else [{}] * 100_000
        body = json.dumps({"records": records}, separators=(",", ":")).encode()

        def append_records(index):
            path = f"/v1/topics/what-if/partitions/{index % PARTITION_COUNT}/records"
            return cluster.call_http("POST", path, body, token, {"Idempotency-Key": str(index)})[0]

        with ThreadPoolExecutor(100) as executor:
            print(
                f"statuses of 200 appends of {len(body)} bytes:",
                dict(collections.Counter(executor.map(append_records, range(200)))),
            )
        return (
            max(cluster.peaks.values()) > MEMORY_LIMIT_MB,
            f"peak resident MB {cluster.peaks} with memory_limit_mb={MEMORY_LIMIT_MB}",
        )


run_main(main)
