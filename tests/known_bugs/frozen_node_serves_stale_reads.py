#!/usr/bin/env python3
"""A leader is stopped together with its clocks, as by a hypervisor. The others append a record and
drop a fork. It resumes before its peers reach it, and answers fetches from its old state.

A preloaded library subtracts the pause from the node's clocks. Building it needs `cc`.

--control: the clocks show the pause.
"""

import contextlib
import time

from support.clocks import ShiftedClocks
from support.cluster import Cluster
from support.network import create_bridged_nodes, cut_links
from support.raw import (
    Connection,
    RawClient,
    build_fetch,
)
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until


def receive_high_watermark(connection: Connection) -> int | None:
    """Returns None if the fetch got an error or no response."""
    with contextlib.suppress(OSError):
        if connection.reader.peek(1):
            result = connection.receive_response().responses[0].partitions[0]
            return None if result.error_code else result.high_watermark
    return None


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    clocks = ShiftedClocks(cluster.directory, ["REALTIME", "MONOTONIC", "BOOTTIME"])
    create_bridged_nodes(cluster, 3)
    for node in cluster.nodes.values():
        clocks.preload_library(node)
    cluster.initialize()
    cluster.create_topic("orders", 1)
    cluster.open_failover_http().append_values("orders", ["first"])
    cluster.run_command("fork", "create", "draft", "--parent=orders")
    cluster.wait_until_healthy()
    raw = RawClient(cluster)
    leader_id = raw.find_leader("orders")
    peer_ids = [node_id for node_id in cluster.nodes if node_id != leader_id]
    connections = {name: raw.connect_node(leader_id, timeout_s=5) for name in ("orders", "draft")}

    def fetch_both_logs() -> list[int | None]:
        for name, connection in connections.items():
            connection.send_requests(build_fetch(name, 0, version=4, max_wait_ms=0, min_bytes=0))
        cluster.nodes[leader_id].resume()
        return [receive_high_watermark(connection) for connection in connections.values()]

    wait_until(lambda: fetch_both_logs() == [1, 1], "the leader to serve both logs", 30)
    cluster.nodes[leader_id].pause()
    stop_time_ns = time.monotonic_ns()
    cut_links(cluster, [leader_id], peer_ids)
    time.sleep(3)
    result = cluster.open_failover_http(peer_ids).append_values("orders", ["second"])
    assert result["base_offset"] == 1
    cluster.run_command("fork", "drop", "draft", node_ids=peer_ids)
    if not is_control:
        # The 20 ms cover the signal's delivery, so that no clock goes back.
        clocks.set_lag_ns(time.monotonic_ns() - stop_time_ns - 20_000_000)
    topic_end, fork_end = fetch_both_logs()
    message = f"the high watermark is {topic_end} after 2 appends, and {fork_end} in a dropped fork"
    return topic_end == 1 or fork_end is not None, message


run_scenario(run_test, node_count=0, initial_shard_count=1)
