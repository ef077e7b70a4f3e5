#!/usr/bin/env python3
"""A client pipelines Metadata and DeleteTopics for an old topic. The link delays both until the
same client has reused the name on another connection, and the deletion until after the Metadata
response. It deletes the new topic. The script delays the requests by opening the connection first
and writing them later.

--creation: a fork's creation is delayed between two refusals of it that are under 2 s apart, and
runs after the second. Its control has only the second refusal.
--missing-name: an append is delayed, and its retry gets 404 from another node. It is stored once
the topic exists. In its control, one node gets both.

--control: no Metadata request precedes the deletion.
"""

import sys
import time

from known_support import run_scenario

NOT_CONTROLLER = 41


def run_test(cluster, is_control):
    cluster.create_topic("pipelined", 1)
    connection = cluster.open_leader("pipelined")
    connection.init_producer()
    time.sleep(0.5)
    cluster.run_json("topic", "drop", "pipelined")
    result = cluster.open_kafka(1).create_topic("pipelined", 1, {})
    assert result["error"] == 0, result
    cluster.append_records("pipelined", 0, ["new"])
    time.sleep(0.5)

    if not is_control:
        connection.get_metadata("pipelined")
    time.sleep(1.5)
    error = connection.delete_topic("pipelined")["error"]
    status = cluster.call_http("GET", "/v1/topics/pipelined")[0]
    assert (error, status) in ((0, 404), (NOT_CONTROLLER, 200)), (error, status)
    return status == 404, f"the error code is {error}; the new topic has the status {status}"


def open_idle_connection(cluster):
    connection = cluster.open_http(1)
    assert cluster.send_http(1, "GET", "/v1/principal", connection=connection)[0] == 200
    return connection


def run_creation_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    request = "POST", "/v1/forks", {"name": "what-if", "parent": "orders", "offsets": {"0": 1}}
    refusals = [] if is_control else [cluster.send_http(2, *request)]
    connection = open_idle_connection(cluster)
    refusals.append(cluster.send_http(2, *request))
    assert all(400 <= status < 429 for status, _ in refusals), refusals
    cluster.append_records("orders", 0, ["order"])
    status = cluster.send_http(1, *request, connection=connection)[0]
    assert status in (201, 503), status
    return status == 201, f"the delayed creation got {status}"


def run_append_test(cluster, is_control):
    body = {"records": [{"value": "order"}]}
    request = "POST", "/v1/topics/orders/partitions/0/records", body, {"Idempotency-Key": "1"}
    connection = open_idle_connection(cluster)
    refusal = cluster.send_http(1 if is_control else 2, *request)
    assert refusal[0] == 404, refusal
    cluster.create_topic("orders", 1)
    status = cluster.send_http(1, *request, connection=connection)[0]
    assert status in (200, 503), status
    return status == 200, f"the delayed append got {status}"


tests = {"--creation": run_creation_test, "--missing-name": run_append_test}
selected_test = next((test for mode, test in tests.items() if mode in sys.argv), run_test)
run_scenario(selected_test, settings=["initial_shard_count=1"])
