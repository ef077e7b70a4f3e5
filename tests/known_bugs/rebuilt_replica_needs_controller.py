#!/usr/bin/env python3
"""A shard with two replicas in sync refuses appends, if one was rebuilt without the controller.

Trigger: in a cluster of seven nodes, only one shard's three nodes run, and no voter of the
controller. The disk of one is replaced, and its replica catches up. Then that shard's third node is
killed.
Expected: "A shard is available while two of its replicas are up, connected and caught up", and
appends "work without the controller".
Actual: each append gets "too few storage nodes have confirmed this node's cluster map".

--control: the node restarts with its disk.
"""

import shutil
import time

from support.cluster import Cluster
from support.raw import RawClient
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

OUTAGE_S = 15
REPLICA_IDS = [5, 6, 7]


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 7)
    cluster.wait_until_healthy()
    assert sorted(cluster.get_status()["controller_replicas"]) == [1, 2, 3]
    partitions = RawClient(cluster).describe_topic("orders").partitions
    index = next(p.partition_index for p in partitions if sorted(p.replica_nodes) == REPLICA_IDS)
    http = cluster.open_failover_http([5], OUTAGE_S)
    cluster.kill_nodes([1, 2, 3, 4, 6])
    if not is_control:
        shutil.rmtree(cluster.nodes[6].data_dir)
    time.sleep(2)
    http.append_values("orders", ["before"], index)
    cluster.start_nodes([6])

    def is_in_sync() -> bool:
        shards = cluster.get_status([5])["shards"]
        return any(sorted(shard["in_sync_replicas"]) == REPLICA_IDS for shard in shards)

    wait_until(is_in_sync, "the replica of node 6", interval_s=0.5)
    time.sleep(3)
    cluster.kill_nodes([7])
    time.sleep(2)
    try:
        http.append_values("orders", ["after"], index)
    except TimeoutError as error:
        return True, str(error)
    return False, "the shard has taken an append"


run_scenario(run_test, node_count=7, initial_shard_count=7, balancing_enabled="false")
