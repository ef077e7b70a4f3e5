#!/usr/bin/env python3
"""Node 3 is cut off from its peers. A client that reaches only node 3 tries to read its fork,
which has a lease of 15 s, all the time. Each failed use must keep the fork for a whole lease.

--control: the same cut, but the client reaches node 1.
"""

import threading
import time

from known_support import run_scenario

DURATION_S = 120


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.run_json("fork", "create", "what-if", "--parent", "orders", "--lease", "15s")
    cluster.append_records("what-if", 0, ["acknowledged"], node_ids=[3])
    cluster.cut_links([3], [1, 2])
    cut_time, statuses, is_stopped = time.monotonic(), [], threading.Event()

    def read_fork():
        while not is_stopped.wait(0.5):
            statuses.append(
                cluster.send_http(
                    1 if is_control else 3,
                    "GET",
                    "/v1/topics/what-if/partitions/0/records",
                    timeout_s=12,
                )[0]
            )

    for _ in range(2):
        threading.Thread(target=read_fork, daemon=True).start()
    expiry_s = None
    while expiry_s is None and time.monotonic() - cut_time < DURATION_S:
        time.sleep(1)
        if (
            cluster.send_http(1, "GET", "/v1/forks/what-if")[0] == 404
        ):  # A description does not renew the lease.
            expiry_s = round(time.monotonic() - cut_time)
    for node_id in cluster.node_ids:
        cluster.flush_rules(node_id)
    cluster.wait_until_ready()
    is_stopped.set()
    status, body = cluster.call_http("GET", "/v1/topics/what-if/partitions/0/records")
    counts = {value: statuses.count(value) for value in set(statuses)}
    return (
        status == 404,
        f"expiry {expiry_s} s after the cut; the client's statuses {counts}; after the cut: "
        f"{status} {str(body)[:200]}",
    )


run_scenario(run_test, use_namespaces=True)
