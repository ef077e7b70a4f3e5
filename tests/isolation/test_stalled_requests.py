"""Clients stall in the middle of large requests."""

import os
import struct
from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.raw import Connection, ErrorCode, build_batch, build_metadata, encode_string


@pytest.mark.parametrize(
    ("client_prefix", "log_name", "client_count", "request_size", "record_size"),
    [("service", "orders", 8, 15_000_000, 3_000_000), ("agent", "draft", 200, 1_000_000, 1_000_000)],
)
def test_stalled_requests_hold_no_memory_for_unsent_bytes(
    tmp_path: Path, client_prefix: str, log_name: str, client_count: int, request_size: int, record_size: int
) -> None:
    with run_cluster(tmp_path, ["memory_limit_mb=256"], node_count=1) as cluster:
        cluster.create_topic("orders", 1, "producer.idempotence.required=false")
        cluster.run_command("fork", "create", "draft", "--parent=orders")
        address = cluster.get_node().kafka_address
        sender, *stalled_connections = [
            Connection(address, f"{client_prefix}-{index}") for index in range(1 + client_count)
        ]
        for connection in stalled_connections:
            connection.call(build_metadata("orders"))
            header = struct.pack(">ihhi", request_size, 0, 8, 1)
            header += encode_string(connection.client_id.encode())
            connection.socket.sendall(header + bytes(40_000))
        sender.call(build_metadata("orders"))
        batch = build_batch([os.urandom(record_size)])
        assert sender.produce_batch(log_name, batch, version=8).error_code == ErrorCode.NONE
        # An append that waits for their memory gets it only when the node closes their connections.
        for connection in stalled_connections:
            connection.socket.setblocking(False)
            with pytest.raises(BlockingIOError):
                connection.socket.recv(1)
