"""Grows a cluster from three nodes under the `freight` load, and prints how its topic spreads.

The generator checks every record. The nodes join at the start of the third interval.
"""

import argparse
import collections
import contextlib
import json
import tempfile
import time
from pathlib import Path

from confluent_kafka.admin import AdminClient
from measure_faults import (
    BASELINE_INTERVAL_COUNT,
    INTERVAL_S,
    ZONE_COUNT,
    start_load,
    wait_for_phase,
)

from support.cluster import Cluster

# The controller plans at least this often, and a transfer of leadership takes less.
QUIET_S = 6


def wait_until_settled(cluster: Cluster) -> float:
    """Returns the time of the last change of a replica or a leader."""
    previous, change_time = None, time.monotonic()
    while time.monotonic() < change_time + QUIET_S:
        status = cluster.get_status([1])
        current = [(shard["leader"], sorted(shard["replicas"])) for shard in status["shards"]]
        has_idle_node = len({leader for leader, _ in current} - {None}) < len(cluster.nodes)
        if status["moves"] or current != previous or has_idle_node:
            previous, change_time = current, time.monotonic()
        time.sleep(1)
    return change_time


def print_counts(label: str, counts: list[int]) -> None:
    print(f"{label}: {min(counts)} to {max(counts)}, mean {sum(counts) / len(counts):.1f}")


def print_placement(cluster: Cluster) -> None:
    metadata = AdminClient({"bootstrap.servers": cluster.bootstrap_servers}).list_topics()
    partitions = (item for topic in metadata.topics.values() for item in topic.partitions.values())
    leaders = (metadata.brokers[partition.leader] for partition in partitions)
    led_counts = collections.Counter(f"{leader.host}:{leader.port}" for leader in leaders)
    nodes = cluster.nodes
    print_counts("led partitions", [led_counts[node.kafka_address] for node in nodes.values()])
    shards = [set(shard["replicas"]) for shard in cluster.get_status([1])["shards"]]
    peers = (set().union(*(ids for ids in shards if node_id in ids)) for node_id in nodes)
    print_counts(f"peers in {len(shards)} shards", [len(ids) - 1 for ids in peers])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--history-mb", type=int, default=500)
    parser.add_argument("--phase-s", type=int, default=90, help="must outlast the growth")
    parser.add_argument("--object-store", action="store_true")
    parser.add_argument("bench_options", nargs="*", help="for `forklog bench`, after --")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(directory, {"memory_limit_mb": 1024, "production_threads": 2})
        cleanup.callback(cluster.close)
        cluster.update_settings(wal_file_size_kb=4096, fork_threads=2)
        if arguments.object_store:
            (directory / "store").mkdir()
            cluster.update_settings(object_store_url=f"file://{directory}/store")
        cluster.create_nodes(ZONE_COUNT)
        for node_id, node in cluster.nodes.items():
            node.update_settings(rack=f"zone-{node_id % ZONE_COUNT}")
        cluster.initialize()
        load = start_load(cluster, arguments, "builtin", int(time.time() * 1000))
        cleanup.callback(load.terminate)
        wait_for_phase(load)
        time.sleep(BASELINE_INTERVAL_COUNT * INTERVAL_S)
        start_time, seed = time.monotonic(), cluster.nodes[1].peer_address
        for node_id in range(ZONE_COUNT + 1, arguments.nodes + 1):
            cluster.create_node(node_id, seed_addresses=seed, rack=f"zone-{node_id % ZONE_COUNT}")
            cluster.start_nodes([node_id])
        print(f"the growth took {wait_until_settled(cluster) - start_time:.0f} s")
        print_placement(cluster)
        report, log = load.communicate()
        for name in "interval_p99_ms", "interval_max_ms":
            print(name, *(f"{value:.0f}" for value in json.loads(report)["control"][name]))
        print(log.splitlines()[-1])


if __name__ == "__main__":
    main()
