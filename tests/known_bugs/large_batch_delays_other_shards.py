#!/usr/bin/env python3
"""Each connection between nodes carries 40 Mbit/s. While a batch of 15 MB is replicated, a small
append to another shard of its leader waits for it, if it follows on the same Kafka connection.
The batch needs 3 s, and a slow host only adds to that.

--control: the small append has a connection of its own.
"""

import itertools
import os
import time

from support.cluster import Cluster
from support.raw import RawClient, build_batch, build_produce
from support.scenario import Verdict, run_scenario
from support.tcp_proxy import Hook, Link, Proxy

LINK_BYTES_PER_SECOND, LATENCY_LIMIT_S, SHARD_COUNT = 5_000_000, 2, 6


def create_pacer() -> Hook:
    """The hook delays each chunk until the earlier ones have taken their transmission time."""
    next_time = 0.0

    def pace_chunk(chunk: bytes) -> bytes:
        nonlocal next_time
        time.sleep(max(0, next_time - time.monotonic()))
        next_time = max(next_time, time.monotonic() - 0.01) + len(chunk) / LINK_BYTES_PER_SECOND
        return chunk

    return pace_chunk


class PacedProxy(Proxy):
    def serve_link(self, link: Link) -> None:
        self.forward_messages(link, create_pacer(), create_pacer())


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    proxy, client = PacedProxy(), RawClient(cluster)
    cluster.set_initial_nodes(
        {key: proxy.add_listener(node.peer_address) for key, node in cluster.nodes.items()}
    )
    cluster.initialize()
    # Each shard gets one partition.
    cluster.create_topic("orders", SHARD_COUNT)
    cluster.wait_until_healthy()
    leader_ids = [client.find_leader("orders", index) for index in range(SHARD_COUNT)]
    pairs = itertools.combinations(range(SHARD_COUNT), 2)
    large_index, small_index = next((a, b) for a, b in pairs if leader_ids[a] == leader_ids[b])
    large_connection = client.connect_node(leader_ids[large_index])
    small_connection = large_connection
    if is_control:
        small_connection = client.connect_node(leader_ids[small_index])
    large_batch = build_batch([os.urandom(15_000_000)], client.allocate_producer_id())
    small_batch = build_batch([b"x"], client.allocate_producer_id())

    start_time = time.monotonic()
    large_connection.send_requests(
        build_produce("orders", large_batch, large_index, timeout_ms=30_000)
    )
    small_connection.send_requests(build_produce("orders", small_batch, small_index))
    while small_connection.pending_headers:
        result = small_connection.receive_response().responses[0].partition_responses[0]
        latency_s = time.monotonic() - start_time
        assert latency_s > LATENCY_LIMIT_S or not result.error_code, result
    return latency_s > LATENCY_LIMIT_S, f"the small append was answered after {latency_s:.1f} s"


# Without balancing, a busy host moves no leadership.
run_scenario(
    run_test,
    is_started=False,
    memory_limit_mb=1024,
    initial_shard_count=SHARD_COUNT,
    balancing_enabled="false",
)
