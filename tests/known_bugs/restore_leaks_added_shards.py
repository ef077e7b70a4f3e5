#!/usr/bin/env python3
"""After a restore and `claim-objects`, the objects of shards that were added since the backup
are never swept.

`--control` adds no node, so all later objects are in shards that the backup has.
"""

import os
import shutil
import subprocess
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
    wait_until_healthy,
)


def list_objects(store):
    return {
        path.relative_to(store)
        for path in store.rglob("*")
        if path.is_file() and path.name != "owner"
    }


def test(directory):
    store, backup = directory / "store", directory / "backup"
    store.mkdir()
    backup.mkdir()
    settings = {
        "initial_shard_count": 6,
        "segment_size_kb": 16,
        "object_store_url": f"file://{store}",
        "local_retention_ms": 1000,
        "object_deletion_delay_ms": 8000,
    }
    nodes = start_cluster(directory, **settings)
    for node in nodes:
        node.stop()
        subprocess.run(["cp", "-a", node.data_dir, backup], check=True)
    for node in nodes:
        node.start()
    wait_until_healthy(nodes)
    added_nodes = (
        []
        if IS_CONTROL
        else [Node(directory, 4, 3, seed_addresses=nodes[0].peer_address, **settings).start()]
    )
    time.sleep(5)
    wait_until_healthy(nodes + added_nodes)
    run_cli(nodes, "topic", "create", "later", "--partitions", 8)
    produce_values(nodes, "later", {p: [os.urandom(10000)] * 20 for p in range(8)}, batch_size=2)
    time.sleep(5)
    for node in nodes + added_nodes:
        node.kill()
        shutil.rmtree(node.data_dir)
    if not (later_objects := list_objects(store)):
        raise HarnessError("nothing was uploaded")
    for node in nodes:
        subprocess.run(["cp", "-a", backup / node.data_dir.name, directory], check=True)
        node.start()
    run_cli(nodes, "cluster", "claim-objects")
    wait_until_healthy(nodes)
    wait_until(lambda: not list_objects(store), "", 35, is_required=False)
    remaining = sorted(map(str, list_objects(store)))
    return bool(
        remaining
    ), f"{len(remaining)} of {len(later_objects)} later objects remain: {remaining[:4]}"


run_test(test)
