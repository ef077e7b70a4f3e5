#!/usr/bin/env python3
"""A cluster is backed up, gains node 4 and two shards, and is restored as the manual says, with
node 4 erased. It adds those shards again. After `claim-objects` their abandoned objects are never
deleted, and the status stays `degraded` and says that the shards have lost their state.

--control: node 4 stays down after the restore.
"""

import os
import shutil
import time

from operator_support import (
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


def list_added_shard_objects(store):
    return [path for path in store.rglob("*") if path.is_file() and path.parent.name in ("6", "7")]


def check_claim(directory):
    store = directory / "store"
    store.mkdir()
    settings = {
        "initial_shard_count": 6,
        "segment_size_kb": 64,
        "object_store_url": f"file://{store}",
        "local_retention_ms": 0,
        "object_deletion_delay_ms": 10_000,
    }
    nodes = start_cluster(directory, **settings)
    for node in nodes:
        node.stop()
    for node in nodes:
        shutil.copytree(node.data_dir, directory / f"backup-{node.node_id}")
    for node in nodes:
        node.start()
    added_node = Node(directory, 4, 3, seed_addresses=nodes[0].peer_address, **settings).start()
    wait_until(lambda: len((get_status(nodes) or {}).get("shards", [])) == 8, "two added shards")
    wait_until_healthy([*nodes, added_node])
    time.sleep(5)
    run_cli(nodes, "topic", "create", "abandoned", "--partitions", 8)
    values = {partition: [os.urandom(100_000)] for partition in range(8)}
    produce_values(nodes, "abandoned", values)
    wait_until(lambda: list_added_shard_objects(store), "an upload of an added shard")

    for node in [*nodes, added_node]:
        node.stop()
        shutil.rmtree(node.data_dir)
    for node in nodes:
        (directory / f"backup-{node.node_id}").rename(node.data_dir)
        node.start()
    if not IS_CONTROL:
        nodes.append(added_node.start())
    wait_until(lambda: all(node.is_ready() for node in nodes), "/readyz after the restore")
    time.sleep(5)
    run_cli(nodes, "cluster", "claim-objects")
    wait_until(lambda: not list_added_shard_objects(store), "deletion", 50, is_required=False)
    object_count, status = len(list_added_shard_objects(store)), get_status(nodes)
    message = f"{object_count} abandoned objects remain; {status['health']}: {status['problems']}"
    return object_count > 0, message


run_test(check_claim)
