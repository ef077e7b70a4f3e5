#!/usr/bin/env python3
"""A change of leader clears the status's report of lost objects, so it says `healthy` while
records are unreadable.

`--control` restarts no node.
"""

import os
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    get_status,
    log,
    produce_values,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
)


def count_missing_objects(nodes):
    return ((get_status(nodes) or {}).get("object_store") or {}).get("missing_object_count")


def test(directory):
    store = directory / "store"
    store.mkdir()
    # A sweep runs four times in each `object_deletion_delay_ms`: here every 30 s, and by default
    # every 6 hours.
    settings = {
        "object_store_url": f"file://{store}",
        "local_retention_ms": 1000,
        "object_deletion_delay_ms": 120000,
    }
    nodes = start_cluster(directory, initial_shard_count=1, segment_size_kb=16, **settings)
    run_cli(nodes, "topic", "create", "orders", "--partitions", 1)
    produce_values(nodes, "orders", {0: [os.urandom(10000)] * 20}, batch_size=2)
    time.sleep(8)
    for path in [path for path in store.rglob("*") if path.is_file() and path.name != "owner"]:
        path.unlink()
    wait_until(lambda: count_missing_objects(nodes), "the report of lost objects")
    log("before:", get_status(nodes)["problems"])
    for node in [] if IS_CONTROL else nodes:
        node.stop()
        node.start()
        wait_until(node.is_ready, "/readyz")
    time.sleep(6)
    status = get_status(nodes)
    read_status, _ = nodes[0].send_http(
        "/v1/topics/orders/partitions/0/records?offset=0", timeout_s=20
    )
    if read_status == 200:
        raise HarnessError("offset 0 is readable")
    return status["health"] == "healthy", (
        f"the status is {status['health']} with {status['object_store']}; a read of offset 0 "
        f"gets {read_status}"
    )


run_test(test)
