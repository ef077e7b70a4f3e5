#!/usr/bin/env python3
"""A drill on copied files from before the store was turned on binds itself as the prefix's owner.

The operator takes a backup with `cp -a`, turns the store on, and starts a drill on a separate
network within the first claim interval (10 minutes by default, 15 s here). Node 1 of the
original then restarts, which restarts its claim timer, so the drill writes the first claim.
Nobody runs `claim-objects` on the drill.

--control: the backup is taken after the store was turned on.
--no-restart: node 1 does not restart. The drill then uploads into the prefix until the
original's first claim. Needs root, `unshare` and `nsenter`. It takes 3 minutes, since the claim
interval is an eighth of the grace period;
--quick ends once the ownership is decided.
"""

import subprocess
import sys
import time

from leads_support import (
    IS_CONTROL,
    ServerCluster,
    create_network_namespace,
    log_message,
    run_scenario,
    wait_until,
)

PARTITION_COUNT, RECORD_COUNT = 6, 6000
DELETION_DELAY_MS, CLAIM_INTERVAL_S = 120000, 15


def list_objects(store):
    return {path for path in store.rglob("*") if path.is_file() and path.name != "owner"}


def copy_cluster(cluster, target):
    cluster.stop_nodes()
    subprocess.run(["cp", "-a", cluster.directory, target], check=True)


def run_test(directory, cleanup):
    store, prefix = directory / "store", create_network_namespace(cleanup)
    store.mkdir()
    settings = {
        "initial_shard_count": 3,
        "segment_size_kb": 256,
        "object_deletion_delay_ms": DELETION_DELAY_MS,
    }
    store_settings = settings | {"object_store_url": f"file://{store}/production"}
    original = ServerCluster(
        directory / "original", cleanup, store_settings if IS_CONTROL else settings
    )
    original.start_nodes(is_new=True)
    original.wait_until_healthy()
    original.run_command(
        "topic",
        "create",
        "events",
        "--partitions",
        PARTITION_COUNT,
        "--config",
        "local.retention.ms=1000",
    )
    acknowledged = original.produce_records("events", PARTITION_COUNT, RECORD_COUNT)
    copy_cluster(original, directory / "drill")
    original.settings = store_settings
    original.start_nodes()
    original.wait_until_healthy()
    wait_until(lambda: len(list_objects(store)) >= 3, "uploads")
    time.sleep(2)
    objects = list_objects(store)

    drill = ServerCluster(directory / "drill", cleanup, store_settings, prefix)
    drill.start_nodes()
    time.sleep(2)
    if "--no-restart" not in sys.argv:
        original.processes[1].terminate()
        original.processes[1].wait()
        original.start_node(1)
    time.sleep(CLAIM_INTERVAL_S + 20)
    drill_problems, uploaded_count = drill.list_problems(), len(list_objects(store) - objects)
    log_message("problems of the drill:", drill_problems)
    log_message("problems of the original:", original.list_problems())
    if "--quick" not in sys.argv and not drill_problems:
        deadline = time.monotonic() + 2 * DELETION_DELAY_MS / 1000
        while objects & list_objects(store) and time.monotonic() < deadline:
            time.sleep(1)
    drill.stop_nodes()
    original.stop_nodes()
    original.start_nodes()
    wait_until(
        lambda: isinstance(
            original.run_command("cluster", "claim-objects", is_checked=False), dict
        ),
        "claim-objects",
    )
    readable_count = original.count_readable_records("events", acknowledged)
    summary = (
        f"the drill {'is suspended' if drill_problems else 'owns the prefix'}, and has "
        f"uploaded {uploaded_count} objects; "
        f"{len(objects - list_objects(store))} of the original's {len(objects)} objects were "
        "deleted; "
        f"{readable_count} of {RECORD_COUNT} acknowledged records are readable"
    )
    return not drill_problems or uploaded_count > 0 or readable_count < RECORD_COUNT, summary


run_scenario(run_test)
