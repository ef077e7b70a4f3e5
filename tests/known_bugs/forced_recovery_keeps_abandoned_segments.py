#!/usr/bin/env python3
"""After `cluster recover`, the survivor serves lost records in place of newly acknowledged ones.

Node 3 is copying a snapshot's segments when nodes 1 and 2 are lost. The forced recovery
continues from its older log, and the copied files stay. After the cluster has regrown, node 3
restarts and installs a snapshot, for which it keeps each of those files whose Raft index the new
history has used.
With `--control`, node 3 has not begun the copy.
"""

import signal
import time

from core_harness import (
    BASE_PORT,
    IS_CONTROL,
    HarnessError,
    Node,
    add_peer_proxies,
    compare_records,
    create_cluster,
    log,
    produce_one_by_one,
    run_main,
    wait_until,
)

# Without balancing, the survivor stays the preferred leader.
SETTINGS = {"initial_shard_count": 3, "segment_size_kb": 64, "balancing_enabled": "false"}
RECORD_COUNT = 4000


def count_segments(node):
    return len(list(node.data_dir.glob("segments/*/*.segment")))


def add_node(cluster, node_id):
    node = Node(cluster.directory, node_id, 0, SETTINGS)
    del node.settings["initial_nodes"]
    node.settings["seed_addresses"] = f"127.0.0.1:{BASE_PORT + 8}"
    cluster.nodes[node_id] = node
    cluster.bootstrap_servers += f",{node.kafka_address}"
    node.start()


def has_three_replicas(cluster):
    shards = cluster.get_status()["shards"]
    return cluster.is_healthy() and all(len(shard["in_sync_replicas"]) == 3 for shard in shards)


def move_leadership(cluster, node_id):
    """Restarts the leader of `events` until `node_id` leads."""
    for _ in range(10):
        time.sleep(5)
        leader_id = cluster.get_leaders("events")[0]
        if leader_id == node_id:
            return
        if leader := cluster.nodes.get(leader_id):
            leader.stop(signal.SIGTERM)
            leader.start()
            cluster.wait_until_healthy()
    raise HarnessError(f"node {node_id} does not lead after 10 restarts of the leader")


def main():
    with create_cluster(SETTINGS) as cluster:
        proxies = add_peer_proxies(cluster)
        cluster.start()
        cluster.create_topic("events", 1)
        expected = produce_one_by_one(cluster, "before-loss", 200)
        time.sleep(2)
        survivor = cluster.nodes[3]
        survivor.stop(signal.SIGTERM)
        produce_one_by_one(cluster, "lost", RECORD_COUNT)
        if not IS_CONTROL:
            for proxy in proxies:
                proxy.bytes_per_second = 500_000
            survivor.start()
            target_count = count_segments(cluster.nodes[1]) * 3 // 4
            wait_until(lambda: count_segments(survivor) >= target_count, "a partial copy")
        for node_id in 1, 2:
            cluster.nodes.pop(node_id).stop()
        for proxy in proxies:
            proxy.bytes_per_second = None
        if IS_CONTROL:
            survivor.start()
        time.sleep(5)
        cluster.run_command("cluster", "recover", "--lost-nodes", "1,2", "--accept-data-loss")
        for node_id in 6, 7:
            add_node(cluster, node_id)
        wait_until(lambda: has_three_replicas(cluster), "three replicas")
        log(f"recovered and regrown; stopping node 3 while {RECORD_COUNT} records are appended")
        survivor.stop(signal.SIGTERM)
        expected |= produce_one_by_one(cluster, "after-recovery", RECORD_COUNT)
        if len(expected) != max(expected) + 1:
            raise HarnessError("the survivor had completed its copy")
        survivor.start()
        cluster.wait_until_healthy()
        move_leadership(cluster, 3)
        return compare_records(cluster, expected)


run_main(main)
