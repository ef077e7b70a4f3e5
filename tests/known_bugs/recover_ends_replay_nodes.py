#!/usr/bin/env python3
"""`cluster recover` makes running replay nodes exit with "the storage nodes were restored or
replaced".

Of five storage nodes, the controller's voters 1 and 2 are lost, and voter 3 lacks the last 20
fork creations, which went through the replay nodes.

--control: voter 3 has all entries.
"""

import signal
import time

from leads_support import IS_CONTROL, DevCluster, log_message, run_scenario, wait_until

REPLAY_IDS = (6, 7)


def run_test(directory, cleanup):
    cluster = DevCluster(
        directory,
        cleanup,
        "memory_limit_mb=256",
        "initial_shard_count=10",
        is_secure=False,
        node_count=5,
    )
    cluster.run_command("topic", "create", "shipments", "--partitions", 1)
    time.sleep(1)
    if not IS_CONTROL:
        cluster.send_signal(3, signal.SIGKILL)
    time.sleep(2)
    for index in range(20):
        body, node_id = {"name": f"task-{index}", "parent": "shipments"}, REPLAY_IDS[index % 2]
        wait_until(
            lambda: cluster.call_http("POST", "/v1/forks", body, node_id=node_id)[0] in (200, 201),
            "a fork's creation",
        )
    time.sleep(1)
    cluster.send_signal(1, signal.SIGKILL)
    cluster.send_signal(2, signal.SIGKILL)
    if not IS_CONTROL:
        cluster.restart_node(3)
    time.sleep(3)
    cluster.run_command(
        "cluster",
        "recover",
        "--lost-nodes",
        "1,2",
        "--accept-data-loss",
        servers=cluster.nodes[3]["kafka_address"],
    )
    time.sleep(6)
    ended_ids = [
        node_id
        for node_id in REPLAY_IDS
        if cluster.call_http("GET", "/healthz", node_id=node_id)[0] == 0
    ]
    for node_id in ended_ids:
        log_message(
            f"node {node_id}:",
            (cluster.directory / f"node-{node_id}.log").read_text().splitlines()[-1],
        )
    return bool(ended_ids), f"of the replay nodes {REPLAY_IDS}, these have exited: {ended_ids}"


run_scenario(run_test)
