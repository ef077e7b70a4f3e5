#!/usr/bin/env python3
"""A client pipelines Metadata and DeleteTopics for an old topic. The link delays both until the
same client has reused the name on another connection, and the deletion until after the Metadata
response. It deletes the new topic. The script delays the requests by opening the connection first
and writing them later.

--control: no Metadata request precedes the deletion.
"""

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


run_scenario(run_test, settings=["initial_shard_count=1"])
