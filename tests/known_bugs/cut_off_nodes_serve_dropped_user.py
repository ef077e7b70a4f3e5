#!/usr/bin/env python3
"""Two nodes that are cut off from the controller serve a dropped service, without a time bound.

Trigger: of five nodes, a shard's majority is cut off. `user drop` is committed, and exits with 1.
Expected: the credential stops working within a bounded time.
Actual: a minute later it still appends and reads.

--control: no link is cut.
"""

import dataclasses
import time
import uuid

from support.cluster import Cluster
from support.http import get_records_path
from support.network import create_bridged_nodes, cut_links, get_host
from support.scenario import Verdict, run_scenario

NODE_COUNT = 5
OBSERVATION_S = 60


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.enable_security([get_host(node_id) for node_id in range(1, NODE_COUNT + 1)])
    create_bridged_nodes(cluster, NODE_COUNT)
    cluster.update_settings(insecure=None)
    cluster.initialize()
    cluster.create_topic("payments", 5)
    token = cluster.run_command(
        "user", "create", "router", "--role=service", "--read=*", "--write=*"
    )["token"]
    cluster.wait_until_healthy()
    partitions = cluster.run_command("topic", "describe", "payments")["partitions"]
    path = get_records_path(
        "payments", next(p["partition"] for p in partitions if {4, 5} <= set(p["replicas"]))
    )
    time.sleep(2)
    if not is_control:
        cut_links(cluster, [1, 2, 3], [4, 5])
    drop = cluster.attempt_command("user", "drop", "router", "--timeout=8s", node_ids=[1, 2, 3])
    assert "router" not in cluster.run_text_command("user", "list", node_ids=[1, 2, 3]), drop.stderr
    time.sleep(0 if is_control else OBSERVATION_S)
    api = dataclasses.replace(cluster.open_http(4), headers={"Authorization": f"Bearer {token}"})
    append = api.send_request(
        "POST", path, {"records": [{"value": "x"}]}, {"Idempotency-Key": uuid.uuid4().hex}
    )
    statuses = [append.status, api.send_request("GET", path).status]
    return (
        200 in statuses,
        f"`user drop` exited with {drop.returncode}; a later append and read got {statuses}",
    )


run_scenario(run_test, node_count=0, is_started=False, initial_shard_count=5)
