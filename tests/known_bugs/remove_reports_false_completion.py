#!/usr/bin/env python3
"""`cluster remove 4` prints "Node 4 is removed." and exits with 0 while node 4 still holds
voting replicas.

While the command waits, the node that it polls restarts on a replaced disk, and answers before
it has a cluster map.
`--control` restarts that node with its disk.
"""

import os
import shutil
import subprocess
import time

from operator_support import (
    BINARY,
    ENVIRONMENT,
    IS_CONTROL,
    Node,
    get_status,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)

PARTITIONS = range(8)
ATTEMPT_COUNT = 6


def count_replicas(nodes, node_id):
    return sum(
        node_id in shard["replicas"]
        for shard in wait_until(lambda: get_status(nodes), "a status")["shards"]
    )


def test(directory):
    nodes = start_cluster(directory, initial_shard_count=6, segment_size_kb=1024)
    nodes.append(
        Node(directory, 4, 3, seed_addresses=nodes[1].peer_address, segment_size_kb=1024).start()
    )
    wait_until(
        lambda: count_replicas(nodes[:3], 4) >= 4 and not get_status(nodes[:3])["moves"],
        "replicas on node 4",
    )
    run_cli(nodes, "topic", "create", "orders", "--partitions", len(PARTITIONS))
    for _ in range(12):
        produce_values(nodes, "orders", {p: [os.urandom(100 << 10)] * 10 for p in PARTITIONS})
    # A low `move_rate_mb` stands for a large node, whose removal takes an hour.
    for node in nodes:
        node.stop()
        node.settings["move_rate_mb"] = 1
        node.start()
        wait_until_healthy(nodes)

    command = [BINARY, "cluster", "remove", "4", "--bootstrap-server", nodes[0].kafka_address]
    removal = subprocess.Popen(
        command, env=ENVIRONMENT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    try:
        time.sleep(1)
        for attempt_index in range(ATTEMPT_COUNT):  # noqa: B007
            nodes[0].kill()
            if not IS_CONTROL:
                shutil.rmtree(nodes[0].data_dir)
            nodes[0].start()
            if wait_until(lambda: removal.poll() is not None, "", 3, is_required=False):
                break
        replica_count = count_replicas(nodes[1:3], 4)
    finally:
        removal.kill()
    output = removal.communicate()[0].splitlines()
    return removal.returncode == 0 and replica_count > 0, (
        f"after {attempt_index + 1} restarts the command's status is {removal.returncode} "
        "and its last line "
        f"{output[-1:]}; node 4 votes in {replica_count} shards"
    )


run_test(test)
