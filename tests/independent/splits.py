"""Faults that split shards, and kill or pause nodes during the splits."""

import json
import random
import signal
import time

from independent.cluster import NODE_IDS, LocalCluster

SPLIT_COUNT = 3
# Most topics of the workloads have at most four partitions.
MAX_FIRST_PARTITION = 3
SPLIT_TIMEOUT_S = 120


def wait_for_splits(cluster: LocalCluster) -> int:
    """Returns the shard count, once no shard moves."""
    deadline = time.monotonic() + SPLIT_TIMEOUT_S
    while True:
        status = json.loads(cluster.target.run_command("cluster", "status", "--json"))
        if not status["moves"]:
            return len(status["shards"])
        if time.monotonic() > deadline:
            raise TimeoutError(f"shards still move after {SPLIT_TIMEOUT_S} s: {status['moves']}")
        time.sleep(0.3)


def interrupt_nodes(cluster: LocalCluster, generator: random.Random) -> None:
    node_ids = generator.sample(NODE_IDS, generator.choice([1, 1, 1, 2, 3]))
    if generator.random() < 0.5:
        cluster.stop_nodes(node_ids)
    else:
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for node_id in node_ids:
                cluster.processes[node_id].send_signal(signal_number)
            time.sleep(generator.uniform(0, 2))
    cluster.wait_until_ready()


def split_shards(cluster: LocalCluster, generator: random.Random) -> None:
    """Starts up to `SPLIT_COUNT` splits. A shard without such a partition refuses its split."""
    shard_count, started_count = wait_for_splits(cluster), 0
    for shard_id in generator.sample(range(shard_count), shard_count):
        option = f"--first-partition={generator.randint(0, MAX_FIRST_PARTITION)}"
        result = cluster.target.attempt_command("cluster", "split-shard", str(shard_id), option)
        started_count += result.returncode == 0
        if started_count == SPLIT_COUNT:
            break
    time.sleep(generator.uniform(0, 1.5))
    interrupt_nodes(cluster, generator)
    if wait_for_splits(cluster) == shard_count:
        cluster.recorder.write_event("failure", message=f"none of {shard_count} shards was split")
