#!/usr/bin/env python3
"""A leader is stopped together with its clocks, as by a hypervisor. The others append a record and
drop a fork. It resumes before its peers reach it, and answers fetches from its old state.

A preloaded library subtracts the pause from the node's clocks. Building it needs `cc`.

--control: the clocks show the pause.
"""

import contextlib
import signal
import struct
import time

from clock_support import ShiftedClocks
from known_support import Decoder, encode_string, run_scenario, wait_until


def send_fetch(connection, name):
    header = struct.pack(">iiiibi", -1, 0, 0, 1 << 20, 0, 1)
    connection.send_request(
        1, 4, header + encode_string(name) + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    )


def receive_high_watermark(connection):
    """Returns None if the fetch got an error or no response."""
    with contextlib.suppress(OSError):
        reply = Decoder(
            connection.receive_exactly(int.from_bytes(connection.receive_exactly(4), "big"))
        )
        reply.read("iii"), reply.read_string()
        _, _, error, high_watermark = reply.read("iihq")
        return None if error else high_watermark


def run_test(cluster, is_control):
    clocks = ShiftedClocks(cluster.directory, ["REALTIME", "MONOTONIC", "BOOTTIME"])
    cluster.environment["LD_PRELOAD"] = str(clocks.library_path)
    cluster.start()
    cluster.create_topic("orders", 1)
    cluster.append_records("orders", 0, ["first"])
    cluster.run_json("fork", "create", "draft", "--parent=orders")
    cluster.wait_until_healthy()
    leader_id = cluster.get_metadata("orders")["leaders"][0]
    peer_ids = [node_id for node_id in cluster.node_ids if node_id != leader_id]
    connections = {name: cluster.open_kafka(leader_id, timeout_s=5) for name in ("orders", "draft")}

    def fetch_both_logs():
        for name, connection in connections.items():
            send_fetch(connection, name)
        cluster.processes[leader_id].send_signal(signal.SIGCONT)
        return [receive_high_watermark(connection) for connection in connections.values()]

    wait_until(lambda: fetch_both_logs() == [1, 1], 30, "the leader serves both logs")
    cluster.processes[leader_id].send_signal(signal.SIGSTOP)
    stop_time_ns = time.monotonic_ns()
    cluster.cut_links([leader_id], peer_ids)
    time.sleep(3)
    assert cluster.append_records("orders", 0, ["second"], node_ids=peer_ids) == 1
    cluster.run_json("fork", "drop", "draft", node_ids=peer_ids)
    if not is_control:
        # The 20 ms cover the signal's delivery, so that no clock goes back.
        clocks.set_lag_ns(time.monotonic_ns() - stop_time_ns - 20_000_000)
    topic_end, fork_end = fetch_both_logs()
    message = f"the high watermark is {topic_end} after 2 appends, and {fork_end} in a dropped fork"
    return topic_end == 1 or fork_end is not None, message


run_scenario(run_test, is_started=False, use_namespaces=True, settings=["initial_shard_count=1"])
