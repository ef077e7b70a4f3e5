#!/usr/bin/env python3
"""The link between a shard's leader and one follower is cut. The third node reaches both, but
neither relays the entries nor takes the leadership, so the follower gets no record.

--control: no link is cut.
"""

import time

from known_support import run_scenario

OBSERVATION_S = 25


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.wait_until_healthy()
    leader_id = cluster.get_metadata("orders")["leaders"][0]
    follower_id, third_id = (node_id for node_id in cluster.node_ids if node_id != leader_id)
    if not is_control:
        cluster.cut_links([leader_id], [follower_id])
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        cluster.append_records("orders", 0, ["value"], node_ids=[third_id])
        time.sleep(0.2)
    [shard] = cluster.get_status([third_id])["shards"]
    replica_ids = shard["in_sync_replicas"]
    assert leader_id in replica_ids and third_id in replica_ids, shard
    return follower_id not in replica_ids, f"after {OBSERVATION_S} s, {replica_ids} are in sync"


run_scenario(run_test, use_namespaces=True, settings=["initial_shard_count=1"])
