#!/usr/bin/env python3
"""Of two pipelined DeleteTopics for an old topic, the first is refused as late. The link delays the
second until after that response, and it deletes the new topic of that name. The script delays
the requests by opening the connection first and writing them later.

--control: the second request arrives 200 ms after the first, before its response.
"""

import struct
import time

from known_support import encode_array, encode_string, run_scenario

NOT_CONTROLLER = 41


def run_test(cluster, is_control):
    cluster.create_topic("pipelined", 1)
    connection = cluster.open_leader("pipelined")
    connection.init_producer()
    time.sleep(0.5)
    cluster.run_json("topic", "drop", "pipelined")
    cluster.create_topic("pipelined", 1)
    cluster.append_records("pipelined", 0, ["new"])
    time.sleep(0.5)

    request = encode_array([encode_string("pipelined")]) + struct.pack(">i", 5000)
    connection.send_request(20, 3, request)
    time.sleep(0.2 if is_control else 1.5)
    connection.send_request(20, 3, request)
    errors = []
    for _ in range(2):
        (response_size,) = struct.unpack(">i", connection.receive_exactly(4))
        errors += struct.unpack(">h", connection.receive_exactly(response_size)[-2:])
    status = cluster.call_http("GET", "/v1/topics/pipelined")[0]
    assert errors[0] == NOT_CONTROLLER, f"the first deletion was not refused: {errors}"
    assert (errors[1], status) in ((0, 404), (NOT_CONTROLLER, 200)), (errors, status)
    return status == 404, f"error codes {errors}; the new topic has the status {status}"


run_scenario(run_test, settings=["initial_shard_count=1"])
