#!/usr/bin/env python3
"""One idle fork's pinned history makes the cluster refuse production's appends.

Trigger: each node has 400 MiB. A topic retains 100 MiB, is forked once, and receives as much again.
Then a second topic, which retains 200 MiB, starts to receive records. There is no fault.
Expected: fork traffic is delayed or refused before production traffic.
Production needs 300 MiB, so its appends succeed, or the fork or the second topic is refused.
Actual: all appends get 503 for as long as the fork exists.

--control: there is no fork.
"""

import time

from support.cluster import Cluster
from support.http import create_random_value
from support.scenario import Verdict, run_scenario

MIB = 1 << 20
OUTAGE_S = 20


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    http = cluster.open_failover_http(timeout_s=OUTAGE_S)

    def append_mebibytes(topic: str, count: int) -> None:
        for _ in range(count):
            http.append_values(topic, [create_random_value(MIB // 8) for _ in range(8)])
            time.sleep(0.06)

    cluster.create_topic("shipments", 1, f"retention.bytes={100 * MIB}")
    append_mebibytes("shipments", 105)
    if (
        not is_control
        and http.send_request("POST", "/v1/forks", {"parent": "shipments"}).status >= 300
    ):
        return False, "the fork was refused"
    append_mebibytes("shipments", 115)
    if cluster.attempt_command(
        "topic", "create", "sensors", "--partitions=1", f"--config=retention.bytes={200 * MIB}"
    ).returncode:
        return False, "the second topic was refused"
    try:
        append_mebibytes("sensors", 260)
    except TimeoutError as error:
        return True, f"production took no append for {OUTAGE_S} s: {error}"
    return False, "production took all appends"


run_scenario(run_test, disk_limit_mb=400, initial_shard_count=1)
