"""Clients without a credential cannot hold all Kafka connections."""

import contextlib
import socket
import ssl
import time
from pathlib import Path

from support.cluster import run_cluster
from support.waiting import TIMEOUT_S

MAX_CONNECTION_COUNT = 32
MIN_EVICTION_AGE_S = 1


def test_full_listener_closes_its_oldest_anonymous_connection(tmp_path: Path) -> None:
    settings = [f"max_connections={MAX_CONNECTION_COUNT}"]
    with (
        run_cluster(tmp_path, settings, is_secure=True, node_count=1) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        host, port = cluster.get_node().kafka_address.rsplit(":", 1)

        def open_socket() -> socket.socket:
            return cleanup.enter_context(socket.create_connection((host, int(port)), TIMEOUT_S))

        oldest, *_ = [open_socket() for _ in range(MAX_CONNECTION_COUNT + 1)]
        time.sleep(2 * MIN_EVICTION_AGE_S)
        context = ssl.create_default_context(cafile=cluster.ca_file)
        with context.wrap_socket(open_socket(), server_hostname=host) as connection:
            assert connection.version()
        assert oldest.recv(1) == b""
        assert cluster.run_command("user", "list")
