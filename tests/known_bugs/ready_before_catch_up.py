#!/usr/bin/env python3
"""`/readyz` is 200 on a node with an empty disk whose voters are all still recovering.

The disk's replacement takes longer than `rebuild_timeout_ms`, so the node returns while its
replicas are being rebuilt. `move_rate_mb=1` stands in for a large history. `--control` keeps the
default timeout, so that no rebuild starts.
"""

import os
import re
import shutil
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    get_status,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
)


def count_recovering_replicas(node):
    match = re.search(r"^forklog_recovering_replicas (\d+)", node.send_http("/metrics")[1], re.M)
    return int(match[1]) if match else 0


def test(directory):
    rebuild_timeout_ms = 300_000 if IS_CONTROL else 5000
    nodes = start_cluster(
        directory,
        4,
        initial_shard_count=4,
        segment_size_kb=512,
        move_rate_mb=1,
        rebuild_timeout_ms=rebuild_timeout_ms,
    )
    run_cli(nodes, "topic", "create", "orders", "--partitions", 4)
    produce_values(nodes, "orders", {p: [os.urandom(10000) for _ in range(2000)] for p in range(4)})
    node = nodes[3]
    node.kill()
    shutil.rmtree(node.data_dir)
    time.sleep(9)
    voter_count = sum(4 in shard["replicas"] for shard in get_status(nodes[:1])["shards"])
    node.start()
    deadline = time.monotonic() + 60
    while not node.is_ready():
        if time.monotonic() > deadline:
            raise HarnessError("node 4 did not get ready")
        time.sleep(0.01)
    recovering_count = count_recovering_replicas(node)
    return recovering_count > 0, (
        f"after its first 200 on /readyz, node 4 has {recovering_count} recovering replicas; "
        f"it votes in {voter_count} shards"
    )


run_test(test)
