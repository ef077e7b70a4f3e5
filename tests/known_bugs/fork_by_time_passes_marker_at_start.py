#!/usr/bin/env python3
"""Trigger: a topic starts at a transaction marker, and a fork's time precedes deleted records.

DeleteRecords up to a consumer's position leaves the commit marker as the first offset.

Expected: INVALID_CONFIG, since the fork point lies among the deleted records.
Actual: the fork is created, without the records from before its time.

--nested: it removes the marker too, but the parent is a fork at the topic's end. Only this is open.
--control: the parent is the topic, without the marker.
"""

import sys
import time

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    api, producer = cluster.open_failover_http(), start_producer(cluster, "writer")
    times_ms = []
    for value in (b"before", b"after", b"retained"):
        time.sleep(0.3)
        times_ms.append(get_time_ms())
        time.sleep(0.3)
        write_value(producer, "orders", value)
        producer.commit_transaction(TIMEOUT_S)
    # The records have the offsets 0, 2 and 4.
    parent = "present" if "--nested" in sys.argv and not is_control else "orders"
    start_offset = 4 if is_control or parent == "present" else 3
    cluster.run_command("topic", "delete-records", "orders", f"--before=0:{start_offset}")
    api.create_fork("present", "orders")
    body = {"name": "past", "parent": parent, "timestamp": str(times_ms[1])}
    response = api.send_request("POST", "/v1/forks", body)
    if response.status == 400:
        return False, response.body.decode()
    values = api.read_values("past")
    return values != ["before"], f"status {response.status}, and the fork has {values}"


run_scenario(run_test, node_count=1)
