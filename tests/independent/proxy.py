"""A TCP proxy on the peer ports that can block each direction between two nodes."""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable
from pathlib import Path


def find_socket_owner(local_port: int, remote_port: int, pids: dict[int, int]) -> int | None:
    """Returns the key in `pids` of the process that owns a loopback connection."""
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    suffixes = (f":{local_port:04X}", f":{remote_port:04X}")
    links = {f"socket:[{row[9]}]" for row in rows if (row[1][-5:], row[2][-5:]) == suffixes}
    for node_id, pid in pids.items():
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(path) in links:
                        return node_id
    return None


class PeerProxy:
    def __init__(self, get_pids: Callable[[], dict[int, int]]) -> None:
        self.get_pids = get_pids
        # (source node ID, destination node ID). Blocked bytes are delivered late, as by TCP.
        self.blocked_links: set[tuple[int, int]] = set()
        self.sockets: set[socket.socket] = set()

    def add_listener(self, node_id: int, proxy_port: int, peer_port: int) -> None:
        listener = socket.create_server(("127.0.0.1", proxy_port))

        def accept_connections() -> None:
            while True:
                arguments = (listener.accept()[0], node_id, peer_port)
                threading.Thread(target=self.serve_connection, args=arguments, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()

    def serve_connection(self, inbound: socket.socket, node_id: int, peer_port: int) -> None:
        with inbound, contextlib.suppress(OSError):
            ports = inbound.getpeername()[1], inbound.getsockname()[1]
            source_id = find_socket_owner(*ports, self.get_pids())
            if source_id is None:
                return
            with socket.create_connection(("127.0.0.1", peer_port)) as outbound:
                self.sockets |= {inbound, outbound}
                arguments = (outbound, inbound, (node_id, source_id))
                reverse = threading.Thread(target=self.copy_bytes, args=arguments, daemon=True)
                reverse.start()
                self.copy_bytes(inbound, outbound, (source_id, node_id))
                reverse.join()
                self.sockets -= {inbound, outbound}

    def copy_bytes(self, source: socket.socket, sink: socket.socket, link: tuple[int, int]) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                while link in self.blocked_links:
                    time.sleep(0.01)
                sink.sendall(data)
        for endpoint in (source, sink):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)

    def close_connections(self) -> None:
        for endpoint in list(self.sockets):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)
