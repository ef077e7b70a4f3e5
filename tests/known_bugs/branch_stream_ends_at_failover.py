#!/usr/bin/env python3
"""An HTTP stream with a branch's token ends when an election of the controller takes over 3 s.

Streams follow a branch's topic through node 3, while nodes 1 and 2 are paused for 6 s.
`--control` sends a user's token instead, which reads the same fork as `b:events`.
"""

import http.client
import signal
import threading
import time

from clients_harness import run_cluster, run_main, wait_until


class Stream:
    def __init__(self, address, name, partition, token):
        self.lines, self.has_ended = [], False
        connection = http.client.HTTPConnection(address)
        path = f"/v1/topics/{name}/partitions/{partition}/records/stream?follow=true"
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        self.response = connection.getresponse()
        if self.response.status != 200:
            raise RuntimeError(self.response.read())
        threading.Thread(target=self.read_lines, daemon=True).start()

    def read_lines(self):
        try:
            while line := self.response.readline():
                self.lines.append(line.decode().strip())
        except (OSError, http.client.HTTPException):
            pass
        self.has_ended = True


def check_streams(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("events", 3)
        user_token = cluster.run_command(
            "user", "create", "planner", "--role", "agent", "--read", "events"
        )["token"]
        cluster.environment["FORKLOG_TOKEN"] = user_token
        branch_token = cluster.run_command("branch", "create", "b", "--topics", "events")["token"]
        del cluster.environment["FORKLOG_TOKEN"]
        name, token = ("b:events", user_token) if is_control else ("events", branch_token)
        address = cluster.nodes[3]["http_address"]
        streams = [Stream(address, name, partition, token) for partition in range(3)]
        cluster.produce_records("b:events", "before", 3, 1)
        wait_until(lambda: all(stream.lines for stream in streams), "the first records")
        time.sleep(1.2)
        for signal_number, duration_s in ((signal.SIGSTOP, 6), (signal.SIGCONT, 0)):
            for node_id in (1, 2):
                cluster.signal_node(node_id, signal_number)
            time.sleep(duration_s)
        cluster.produce_records("b:events", "after", 3, 1)
        wait_until(
            lambda: all(s.has_ended or "after" in s.lines[-1] for s in streams), "the later records"
        )
        last_lines = [stream.lines[-1][:200] for stream in streams if stream.has_ended]
        return bool(
            last_lines
        ), f"{len(last_lines)} of {len(streams)} streams ended: {last_lines[:1]}"


run_main(check_streams)
