#!/usr/bin/env python3
"""Raising one topic's retention.ms during a short burst stops all continuous forks, and refuses
all new forks for hours.

`sensors` gets 200 KB/s for 8 s, and its retention is raised from 30 s to 7 days just before the
burst ends. The rate that was measured in windows of 1 s is extrapolated to 7 days, and is not
measured again for 7 days / 32.

--control: the retention is raised before the same burst.
"""

import os
import threading
import time

from confluent_kafka import Producer

from leads_support import IS_CONTROL, DevCluster, HarnessError, log_message, run_scenario

DISK_LIMIT_MB, HISTORY_MB, OBSERVATION_S = 600, 60, int(os.environ.get("OBSERVATION_S", "60"))


def run_test(directory, cleanup):
    cluster = DevCluster(
        directory,
        cleanup,
        f"disk_limit_mb={DISK_LIMIT_MB}",
        "initial_shard_count=3",
        is_secure=False,
        replay_node_count=0,
    )
    cluster.run_command("topic", "create", "shipments", "--partitions", 3)
    cluster.run_command("topic", "create", "sensors", "--partitions", 3, "--retention", "30s")
    producer = Producer(cluster.get_kafka_config() | {"enable.idempotence": True})
    for index in range(HISTORY_MB * 10):
        producer.produce("shipments", os.urandom(100_000), partition=index % 3)
        time.sleep(0.005)
    if producer.flush(60):
        raise HarnessError("the producer has undelivered records")
    time.sleep(3)
    cluster.run_command("fork", "create", "shadow", "--parent", "shipments", "--mode", "continuous")

    def raise_retention():
        cluster.run_command(
            "topic", "alter", "sensors", "--config", f"retention.ms={7 * 86_400_000}"
        )

    def produce_burst():
        for index in range(160):
            producer.produce("sensors", os.urandom(10_000), partition=index % 3)
            time.sleep(0.05)

    burst = threading.Thread(target=produce_burst)
    if IS_CONTROL:
        raise_retention()
    burst.start()
    time.sleep(7)
    if not IS_CONTROL:
        raise_retention()
    burst.join()
    producer.flush(10)
    log_message(f"the burst of 1.6 MB has ended; the cluster is idle for {OBSERVATION_S} s")
    time.sleep(OBSERVATION_S)

    used_mb = (
        max(cluster.get_metric(node_id, "disk_used_bytes") for node_id in cluster.nodes) / 2**20
    )
    log_message("problems:", cluster.run_command("cluster", "status")["problems"])
    is_stopped = cluster.call_checked("GET", "/v1/forks/shadow")["is_stopped"]
    creation_status, _ = cluster.call_http(
        "POST", "/v1/forks", {"name": "what-if", "parent": "shipments"}
    )
    append_status, _ = cluster.append_values("shadow", ["what-if"])
    summary = (
        f"with {used_mb:.0f} of {DISK_LIMIT_MB} MB used and {OBSERVATION_S} s without an "
        "append, the continuous fork has "
        f"is_stopped={is_stopped}, a new fork gets {creation_status}, and an append to a "
        f"fork {append_status}"
    )
    return is_stopped or creation_status != 201, summary


run_scenario(run_test)
