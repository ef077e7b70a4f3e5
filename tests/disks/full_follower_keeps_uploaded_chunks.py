#!/usr/bin/env python3
"""The object store refuses writes until a follower's volume is full of chunks that wait for their
upload. The store returns, and the leader uploads all of them. The follower must free them,
and catch up.

--control: the store has no outage.
"""

import os
import shutil
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path

from support.clients import attempt_appends
from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.volumes import mount_tmpfs

STORE_BYTES = 600 << 20
RECOVERY_TIMEOUT_S = 50


def append_records(cluster: Cluster, node_ids: Iterable[int], record_count: int) -> None:
    values = [os.urandom(5000).hex().encode() for _ in range(record_count)]
    servers = cluster.get_bootstrap_servers(node_ids)
    attempt_appends(servers, "orders", {0: values}, 15, {"batch.num.messages": 20})


def resize_volume(path: Path, byte_count: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={byte_count}", path], check=True)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    volume, store = cluster.directory / "volume", cluster.directory / "objects"
    mount_tmpfs(volume, 120 << 20)
    mount_tmpfs(store, STORE_BYTES)
    cluster.update_settings(object_store_url=store.as_uri())
    other_ids, follower = [1, 2], cluster.nodes[3]
    follower.update_settings(data_dir=volume / "data")
    cluster.initialize()
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 1)
    append_records(cluster, cluster.nodes, 100)
    time.sleep(2)

    if not is_control:
        resize_volume(store, shutil.disk_usage(store).used + 8192)
    for _ in range(18):
        append_records(cluster, other_ids, 1000)
        time.sleep(0.3)
    resize_volume(store, STORE_BYTES)

    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < RECOVERY_TIMEOUT_S:
        append_records(cluster, other_ids, 20)
        time.sleep(2)
        replica_ids = cluster.get_status(other_ids)["shards"][0]["in_sync_replicas"]
        # A full follower can count as in sync for a moment.
        has_recovered = follower.node_id in replica_ids and shutil.disk_usage(volume).free > 8 << 20
        if has_recovered:
            break
    return not has_recovered, (
        f"after {elapsed_s:.0f} s, the store has {shutil.disk_usage(store).used >> 20} MiB, the "
        f"follower has {shutil.disk_usage(volume).free >> 20} MiB free; in sync: {replica_ids}"
    )


run_scenario(run_test, is_started=False, initial_shard_count=1, local_retention_ms=3000)
