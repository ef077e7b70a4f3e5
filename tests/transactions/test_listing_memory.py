"""Concurrent listings of transactional IDs stay within the node's memory."""

import contextlib
from functools import partial
from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb, run_concurrently
from support.raw import RawClient, encode_frame, retry_request
from support.waiting import wait_until

LIST_TRANSACTIONS = 66
ID_COUNT, ID_BYTES, WRITER_COUNT, LISTING_COUNT = 4000, 1000, 16, 150


@pytest.mark.parametrize("client_id", ["agent-1", "billing"])
def test_concurrent_listings_stay_within_the_memory_limit(tmp_path: Path, client_id: str) -> None:
    # The header's tags, two empty filters, and the body's tags.
    request = encode_frame(LIST_TRANSACTIONS, 0, client_id.encode(), b"\0\1\1\0")

    def initialize_ids(first_index: int) -> None:
        connection = raw.connect_node(client_id=client_id)
        for index in range(first_index, ID_COUNT, WRITER_COUNT):
            retry_request(partial(connection.init_producer, f"{index}-".ljust(ID_BYTES, "x")))

    def receive_listing(index: int) -> None:
        def is_listed() -> bool:
            is_complete = len(connections[index].receive_frame() or b"") > ID_COUNT * ID_BYTES
            if not is_complete:
                connections[index].socket.sendall(request)
            return is_complete

        wait_until(is_listed, "a complete listing")

    settings = [f"memory_limit_mb={MEMORY_LIMIT_MB}", "initial_shard_count=32"]
    with (
        run_cluster(tmp_path, settings, node_count=1) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        run_concurrently(WRITER_COUNT, initialize_ids)
        initial_peak_mb = read_peak_memory_mb(cluster.get_node().pid)
        connections = [raw.connect_node(client_id=client_id) for _ in range(LISTING_COUNT)]
        for connection in connections:
            connection.socket.sendall(request)
        run_concurrently(LISTING_COUNT, receive_listing)
        growth_mb = read_peak_memory_mb(cluster.get_node().pid) - initial_peak_mb
        assert growth_mb < MEMORY_LIMIT_MB // 2
