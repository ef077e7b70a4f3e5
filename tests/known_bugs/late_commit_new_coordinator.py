#!/usr/bin/env python3
"""A delayed OffsetCommit runs after its retry if its node has since become the coordinator.

A group's coordinator restarts. A client reconnects to it and sends a commit of offset 10, whose
bytes the script delays. The retry and a later commit of 90 succeed on the interim coordinator.
The restarted node takes its leadership back, the delayed bytes arrive, and the group's offset is
10 again. With --control, no node restarts.
"""

import signal
import time

from history_harness import run_scenario, wait_until

GROUP, TOPIC = "router", "shipments"


def find_coordinator(cluster, node_id):
    reply = cluster.open_kafka(node_id).find_coordinator(GROUP)
    return None if reply["error"] else reply["node_id"]


def commit_offset(cluster, node_id, offset):
    connection = cluster.open_kafka(node_id)
    wait_until(
        lambda: connection.commit_offset(GROUP, TOPIC, 0, offset)["error"] == 0,
        20,
        f"offset {offset} is committed",
    )


def run(cluster, is_control):
    assert cluster.run_command("topic", "create", TOPIC, "--partitions", "1").returncode == 0
    assert cluster.run_command("produce", TOPIC, stdin="x\n" * 100).returncode == 0
    time.sleep(5)
    preferred_id = wait_until(lambda: find_coordinator(cluster, 1), 20, "a coordinator exists")
    other_id = next(i for i in cluster.storage_ids if i != preferred_id)
    commit_offset(cluster, preferred_id, 5)
    if is_control:
        delayed = cluster.open_kafka(preferred_id)
        delayed.call(18, 0, b"")
        commit_offset(cluster, preferred_id, 10), commit_offset(cluster, preferred_id, 90)
    else:
        cluster.stop_node(preferred_id, signal.SIGTERM)
        interim_id = wait_until(
            lambda: (i := find_coordinator(cluster, other_id)) != preferred_id and i,
            20,
            "the coordinator has moved",
        )
        cluster.start_node(preferred_id)
        cluster.wait_until_ready()
        # The last response of this connection. The commit that follows it is delayed in the
        # network.
        delayed = cluster.open_kafka(preferred_id)
        delayed.call(18, 0, b"")
        assert find_coordinator(cluster, other_id) == interim_id, (
            "the leadership returned before the retry"
        )
        commit_offset(cluster, interim_id, 10), commit_offset(cluster, interim_id, 90)
        wait_until(
            lambda: find_coordinator(cluster, other_id) == preferred_id,
            40,
            "the leadership has returned",
        )
        time.sleep(1)
    reader = cluster.open_kafka(preferred_id)

    def read_offset():
        return wait_until(
            lambda: (r := reader.fetch_offset(GROUP, TOPIC, 0))["error"] == 0 and r,
            20,
            "OffsetFetch succeeds",
        )["offset"]

    assert read_offset() == 90
    error = delayed.commit_offset(GROUP, TOPIC, 0, 10)["error"]
    offset = read_offset()
    return (
        offset != 90,
        f"the delayed commit of 10 got the error code {error}; the group's offset is "
        f"{offset}, expected 90",
    )


run_scenario(run)
