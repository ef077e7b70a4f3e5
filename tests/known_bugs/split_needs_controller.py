#!/usr/bin/env python3
"""A topic whose three replicas are up is unavailable for as long as the controller is.

Trigger: in a cluster of 7 nodes, two controller voters that hold no replica of a shard are killed
during the last step of that shard's split. Splits also start by themselves after a cluster grows.
Expected: "Appends, reads and consumer groups of topics work without the controller."
Actual: the topic refuses every append and read until a voter returns.

--control: the same voters are killed after the split has finished.
"""

import time

from support.cluster import Cluster
from support.raw import LATEST_TIMESTAMP, RawClient
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

OUTAGE_S = 30
PARTITION_COUNT = 14


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", PARTITION_COUNT)
    cluster.wait_until_healthy()
    status, raw = cluster.get_status(), RawClient(cluster)
    voters = set(status["controller_replicas"])
    shard = min(status["shards"], key=lambda item: len(voters & set(item["replicas"])))
    victim_ids = sorted(voters - set(shard["replicas"]))[:2]
    assert len(victim_ids) == 2, status
    partitions = raw.describe_topic("orders").partitions
    partition = max(
        item.partition_index
        for item in partitions
        if sorted(item.replica_nodes) == sorted(shard["replicas"])
        and item.leader_id == shard["leader"]
    )
    http = cluster.open_failover_http(shard["replicas"], OUTAGE_S)
    http.append_values("orders", ["before"], partition)
    connection = raw.connect_leader("orders", partition)
    cluster.run_command(
        "cluster", "split-shard", str(shard["shard_id"]), f"--first-partition={partition}"
    )
    try:
        wait_until(
            lambda: connection.list_offset("orders", LATEST_TIMESTAMP, partition).error_code,
            "the last step",
            interval_s=0.001,
        )
    except TimeoutError:
        return False, "no request has observed the last step"
    if is_control:
        wait_until(lambda: not cluster.get_status()["moves"], "the end of the split")
    cluster.kill_nodes(victim_ids)
    start_time = time.monotonic()
    try:
        http.append_values("orders", ["after"], partition)
    except TimeoutError as error:
        print(error)
        print(
            "status:",
            {key: cluster.get_status(shard["replicas"])[key] for key in ("health", "problems")},
        )
        return (
            True,
            f"partition {partition}, whose replicas run, took no append for {OUTAGE_S} s",
        )
    return False, f"an append took {time.monotonic() - start_time:.1f} s without the controller"


run_scenario(run_test, node_count=7, initial_shard_count=7)
