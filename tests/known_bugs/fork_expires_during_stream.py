#!/usr/bin/env python3
"""A fork expires, with its own records, while a client is reading it through one HTTP stream.

The client reads without pause at 100 KB/s. With `--control`, it reads at 1.5 MB/s.
"""

import http.client
import time

from forks_harness import HarnessError, run_cluster, run_main

LEASE_S = 5
READ_DURATION_S = 20
READ_INTERVAL_S = 0.1
BATCH = [{"value": "x" * 10_000}] * 50
BATCH_COUNT = 100


def run_scenario(is_control):
    read_size = 150_000 if is_control else 10_000
    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        cluster.create_topic("shipments")
        for _ in range(BATCH_COUNT):
            cluster.append_records("shipments", BATCH)
        cluster.create_fork("what-if", "shipments", lease_ms=LEASE_S * 1000)
        cluster.append_records("what-if", [{"value": "own record"}])
        connection = http.client.HTTPConnection(cluster.nodes[0]["http_address"], timeout=30)
        connection.request("GET", "/v1/topics/what-if/partitions/0/records/stream")
        response = connection.getresponse()
        start_time, byte_count = time.monotonic(), 0
        while time.monotonic() - start_time < READ_DURATION_S:
            if len(response.read(read_size)) != read_size:
                raise HarnessError(f"the stream ended after {byte_count} bytes")
            byte_count += read_size
            time.sleep(READ_INTERVAL_S)
            # A list of forks renews no lease.
            if not cluster.call_api("GET", "/v1/forks")["forks"]:
                break
        else:
            return (
                False,
                f"the fork exists after {READ_DURATION_S} s and {byte_count} streamed bytes",
            )
        elapsed_s = time.monotonic() - start_time
        try:
            remainder = response.read()
        except http.client.IncompleteRead as error:
            remainder = error.partial
        return True, (
            f"the fork (lease {LEASE_S} s) was dropped {elapsed_s:.1f} s into the open "
            "stream, after "
            f"{byte_count} bytes; the stream's last line is {remainder.splitlines()[-1][:110]}"
        )


run_main(run_scenario)
