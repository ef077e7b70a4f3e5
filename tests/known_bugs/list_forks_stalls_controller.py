#!/usr/bin/env python3
"""One `GET /v1/forks` blocks the controller for seconds, and with it every other user's forks.

An agent has 3,000 continuous forks that each inherit only the last partition of a topic with
100,000. It lists them once, while another agent reads its own fork of a small topic every 50 ms.
`--control` makes the forks severed. `--brief` uses the brief's 2,000 partitions, and 10,000 severed
forks of every other partition.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from kafka.protocol.admin import CreateTopicsRequest

from stress_support import IS_CONTROL, Cluster, run_main

if "--brief" in sys.argv:
    PARTITION_COUNT, FORK_COUNT = 2000, 10_000
    CONFIGS = {"fork.partitions": "0-999" if IS_CONTROL else ",".join(map(str, range(0, 2000, 2)))}
else:
    PARTITION_COUNT, FORK_COUNT = 100_000, 3000
    CONFIGS = {"fork.partitions": "99999", "fork.mode": "severed" if IS_CONTROL else "continuous"}


def main():
    with Cluster(is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "wide", "--partitions", str(PARTITION_COUNT))
        cluster.run_cli("topic", "create", "small")
        token, other_token = (
            cluster.create_user(name, "--role", "agent", "--read", "*")["token"]
            for name in ["planner", "other"]
        )
        cluster.run_cli("fork", "create", "unrelated", "--parent", "small", token=other_token)
        topic_type, connection = (
            CreateTopicsRequest.CreatableTopic,
            cluster.connect_kafka(0, token, timeout_s=90),
        )
        configs = [
            topic_type.CreatableTopicConfig(name=name, value=value)
            for name, value in (CONFIGS | {"fork.parent": "wide"}).items()
        ]
        for first in range(0, FORK_COUNT, 100):
            topics = [
                topic_type(
                    name=f"fork-{index}",
                    num_partitions=-1,
                    replication_factor=-1,
                    assignments=[],
                    configs=configs,
                )
                for index in range(first, first + 100)
            ]
            connection.call(CreateTopicsRequest(version=5, topics=topics, timeout_ms=30_000))
        time.sleep(5)

        def measure_call(method, path, token, body=None):
            start = time.monotonic()
            status = cluster.call_http(method, path, body, token, timeout_s=90)[0]
            return round(time.monotonic() - start, 2), status

        with ThreadPoolExecutor(1) as executor:
            listing, samples = (
                executor.submit(measure_call, "GET", "/v1/forks?limit=10000", token),
                [],
            )
            while not listing.done() or len(samples) < 10:
                time.sleep(0.05)
                samples.append(
                    measure_call("GET", "/v1/topics/unrelated/partitions/0/records", other_token)
                )
                samples.append(
                    measure_call(
                        "POST",
                        "/v1/forks",
                        other_token,
                        {"name": f"new-{len(samples)}", "parent": "small"},
                    )
                )
        read, creation = max(samples[::2]), max(samples[1::2])
        result = (
            f"(seconds, status): the list {listing.result()}; the other user's slowest read "
            f"{read}, and slowest creation {creation}"
        )
        return max(read[0], creation[0]) > 0.6, result


run_main(main)
