#!/usr/bin/env python3
"""A stock client's DeleteGroups or OffsetDelete is delayed in its link, and is not retried. It
erases an offset that was committed after its sender gave up. The script delays a request by
opening the connection first and writing the request later.

--control: the deletion arrives before the commit.
"""

import time

from known_support import run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.append_records("orders", 0, ["order"] * 10)
    deletions = {
        "delete-groups": lambda connection, group: connection.delete_group(group),
        "offset-delete": lambda connection, group: connection.delete_offset(group, "orders", 0),
    }
    offsets = {}
    for group, send_deletion in deletions.items():
        consumer, admin = cluster.open_leader("orders"), cluster.open_leader("orders")
        wait_until(
            lambda: consumer.commit_offset(group, "orders", 0, 1)["error"] == 0,
            20,
            "the first commit",
        )
        assert admin.fetch_offset(group, "orders", 0)["offset"] == 1
        time.sleep(3)
        if is_control:
            send_deletion(admin, group)
        wait_until(
            lambda: consumer.commit_offset(group, "orders", 0, 9)["error"] == 0,
            20,
            "the second commit",
        )
        if not is_control:
            send_deletion(admin, group)
        offsets[group] = consumer.fetch_offset(group, "orders", 0)["offset"]
    return set(offsets.values()) != {9}, f"offsets after the acknowledged commit of 9: {offsets}"


run_scenario(run_test, storage_count=1, settings=["initial_shard_count=1"])
