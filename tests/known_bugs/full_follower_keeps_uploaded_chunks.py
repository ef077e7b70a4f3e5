#!/usr/bin/env python3
"""The object store refuses writes until a follower's volume is full of chunks that wait for their
upload. The store returns, and the leader uploads all of them. The follower keeps them,
has no space for the entries or the snapshot that record the uploads, and never catches up.

It needs root, for two tmpfs mounts.
--control: the store has no outage.
"""

import os
import shutil
import subprocess
import sys
import time

from operator_support import (
    IS_CONTROL,
    Node,
    format_initial_nodes,
    get_status,
    produce_values,
    run_cli,
    run_test,
    wait_until_healthy,
)

if "OPERATOR_IN_NAMESPACE" not in os.environ:
    environment = os.environ | {"OPERATOR_IN_NAMESPACE": "1"}
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], environment)

STORE_BYTES = 600 << 20
RECOVERY_TIMEOUT_S = 50


def append_records(nodes, record_count):
    values = [os.urandom(5000).hex().encode() for _ in range(record_count)]
    produce_values(nodes, "orders", {0: values}, batch_size=20, timeout_s=15)


def resize_volume(path, byte_count):
    subprocess.run(["mount", "-o", f"remount,size={byte_count}", path], check=True)


def check_follower(directory):
    volume, store = directory / "volume", directory / "objects"
    for path, byte_count in (volume, 120 << 20), (store, STORE_BYTES):
        path.mkdir()
        command = ["mount", "-t", "tmpfs", "-o", f"size={byte_count}", "tmpfs", path]
        subprocess.run(command, check=True)
    settings = {"initial_shard_count": 1, "local_retention_ms": 3000}
    settings |= {"object_store_url": store.as_uri()}
    nodes = [Node(directory, index + 1, index, **settings) for index in range(3)]
    *other_nodes, follower = nodes
    follower.data_dir = volume / "data"
    for node in nodes:
        node.settings["initial_nodes"] = format_initial_nodes(nodes)
        node.start()
    run_cli(nodes[:1], "cluster", "init")
    wait_until_healthy(nodes)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 1)
    append_records(nodes, 100)
    time.sleep(2)

    if not IS_CONTROL:
        resize_volume(store, shutil.disk_usage(store).used + 8192)
    for _ in range(18):
        append_records(other_nodes, 1000)
        time.sleep(0.3)
    resize_volume(store, STORE_BYTES)

    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < RECOVERY_TIMEOUT_S:
        append_records(other_nodes, 20)
        time.sleep(2)
        replica_ids = get_status(other_nodes)["shards"][0]["in_sync_replicas"]
        # A full follower can count as in sync for a moment.
        has_recovered = follower.node_id in replica_ids and shutil.disk_usage(volume).free > 8 << 20
        if has_recovered:
            break
    return not has_recovered, (
        f"after {elapsed_s:.0f} s, the store has {shutil.disk_usage(store).used >> 20} MiB, the "
        f"follower has {shutil.disk_usage(volume).free >> 20} MiB free; in sync: {replica_ids}"
    )


run_test(check_follower)
