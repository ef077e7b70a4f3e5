#!/usr/bin/env python3
"""A client opens HTTP connections and sends nothing. They count for no user, so they use up the
listener's connections, and `/healthz` gets no answer.

--control: it opens only a few.
"""

import contextlib
import socket
import time

from known_support import run_scenario

MAX_CONNECTION_COUNT = 200


def run_test(cluster, is_control):
    count = 10 if is_control else MAX_CONNECTION_COUNT + 20
    address = cluster.get_address(1, "http")
    # An attempt times out once the listener's backlog is full.
    with contextlib.suppress(TimeoutError):
        for _ in range(count):
            cluster.cleanup.enter_context(socket.create_connection(address, 2))
    time.sleep(0.5)
    status, reply = cluster.send_http(1, "GET", "/healthz", timeout_s=3)
    assert cluster.processes[1].poll() is None, "the node has exited"
    return status is None, f"beside the idle connections, /healthz got {status} {reply!r}"


run_scenario(run_test, storage_count=1, settings=[f"max_connections={MAX_CONNECTION_COUNT}"])
