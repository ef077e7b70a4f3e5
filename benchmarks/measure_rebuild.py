"""Measures the rebuild of a dead node of a new, idle local cluster without an object store.

Scale `--move-rate-mb` down with the data, so that the limits decide the time and not the host.
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path

from confluent_kafka import Producer
from measure_faults import ZONE_COUNT, print_status, wait_for_removal

from support.cluster import Cluster

SHARDS_PER_NODE, REPLICA_COUNT = 8, 3
RECORD_BYTES = 250_000
# For the survivors to even out their leaderships.
BALANCING_S = 10


def fill_shards(cluster: Cluster, node_mb: int) -> None:
    partition_count = SHARDS_PER_NODE * len(cluster.nodes)
    cluster.create_topic("history", partition_count)
    producer = Producer(
        {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    )
    value = os.urandom(RECORD_BYTES)
    for _ in range(node_mb * 10**6 // (SHARDS_PER_NODE * REPLICA_COUNT * RECORD_BYTES)):
        for partition in range(partition_count):
            producer.produce("history", value, partition=partition)
        producer.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=60)
    parser.add_argument("--node-mb", type=int, default=600, help="the records on each node")
    parser.add_argument("--move-rate-mb", type=int, default=1)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        # With little memory, nearly all records are in segments, whose copies the limits apply to.
        settings = {"memory_limit_mb": 128, "production_threads": 1, "fork_threads": 1}
        cluster = Cluster(directory, settings | {"move_rate_mb": arguments.move_rate_mb})
        cleanup.callback(cluster.close)
        cluster.create_nodes(arguments.nodes)
        for node_id, node in cluster.nodes.items():
            node.update_settings(rack=f"zone-{node_id % ZONE_COUNT}")
        cluster.initialize()
        fill_shards(cluster, arguments.node_mb)
        cluster.kill_nodes([1])
        time.sleep(BALANCING_S)
        print_status(cluster)
        start_time = time.monotonic()
        wait_for_removal(cluster)
        print(f"the rebuild took {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    main()
