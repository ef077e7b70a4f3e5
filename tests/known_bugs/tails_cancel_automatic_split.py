#!/usr/bin/env python3
"""Forks that exist only during an automatic split's copies cancel that split for good.

Trigger: a cluster grows from 3 to 6 nodes. While the splits copy, an agent writes to most
partitions of 40 forks of a topic with 2,000. It drops them once no shard is moving.
Expected: the topic spreads over the new nodes, as it does if the forks precede the growth.
Actual: the splits are abandoned, and the controller never repeats them.
--control: the forks are written before the growth, so the splits are only deferred.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka.admin import AdminClient

from support.cluster import Cluster
from support.http import create_random_value
from support.scenario import Verdict, log_message, run_scenario
from support.waiting import wait_until

FORK_COUNT, RECORDS_PER_FORK, PARTITION_COUNT = 40, 6000, 2000
# An even spread has 334.
MAX_LED_COUNT = 400
OBSERVATION_S = 70


def write_forks(cluster: Cluster) -> int:
    """Returns the number of tails."""
    client = cluster.open_failover_http([1, 2, 3], timeout_s=60)
    client.headers = {"X-Client-Id": "agent-1"}
    records = [{"key": str(index), "value": "v"} for index in range(RECORDS_PER_FORK)]

    def write_fork(index: int) -> int:
        client.create_fork(f"fork-{index}", "shipments")
        path, headers = f"/v1/topics/fork-{index}/records", {"Idempotency-Key": "what-if"}
        return client.fetch_json("POST", path, {"records": records}, headers)["partition_count"]

    with ThreadPoolExecutor(4) as executor:
        return sum(executor.map(write_fork, range(FORK_COUNT)))


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("shipments", PARTITION_COUNT, "partitioner=murmur2")
    api = cluster.open_failover_http([1, 2, 3])
    for partition in range(PARTITION_COUNT - 30, PARTITION_COUNT):
        api.append_values("shipments", [create_random_value(20_000) for _ in range(20)], partition)
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers})

    def get_status() -> dict[str, list[object]]:
        return api.fetch_json("GET", "/v1/cluster")

    def count_led_partitions() -> list[int]:
        partitions = admin.list_topics("shipments", 30).topics["shipments"].partitions.values()
        return sorted(collections.Counter(item.leader for item in partitions).values())

    if is_control:
        log_message("tails:", write_forks(cluster), time.strftime("%X"))
    time.sleep(3)
    for node_id in [4, 5, 6]:
        cluster.create_node(node_id, seed_addresses=cluster.nodes[1].peer_address)
    cluster.start_nodes([4, 5, 6])
    wait_until(lambda: len(get_status()["shards"]) > 3, "new shards")
    if not is_control:
        log_message("tails:", write_forks(cluster), time.strftime("%X"))
    wait_until(lambda: not get_status()["moves"], "the end of the moves", 120, 0.5)
    log_message("before the drops:", len(get_status()["shards"]), count_led_partitions())
    for index in range(FORK_COUNT):
        api.fetch_json("DELETE", f"/v1/forks/fork-{index}")
    deadline = time.monotonic() + OBSERVATION_S
    while max(count_led_partitions()) > MAX_LED_COUNT and time.monotonic() < deadline:
        time.sleep(1)
    for node_id in cluster.nodes:
        lines = cluster.get_log_path(node_id).read_text().splitlines()
        for line in lines:
            if "abandoning" in line or "split a shard" in line:
                log_message(line[:220])
    status, counts = get_status(), count_led_partitions()
    log_message(cluster.attempt_command("cluster", "status").stdout)
    return max(counts) > MAX_LED_COUNT and not status["moves"], (
        f"{len(status['shards'])} shards, {len(status['moves'])} moves; led partitions: {counts}"
    )


run_scenario(
    run_test, memory_limit_mb=1024, move_rate_mb=1, load_window_ms=2000, max_split_tails=5000
)
