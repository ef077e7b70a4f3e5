"""A TCP proxy on the peer ports that can block each direction between two nodes."""

import contextlib
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
# The position of `inet_diag_msg.idiag_inode` in a reply.
INODE_POSITION = 84


def query_socket_inode(local_port: int, remote_port: int) -> int | None:
    """Uses sock_diag(7). A scan of /proc/net/tcp can outlast the nodes' handshake timeout."""
    address = socket.inet_aton("127.0.0.1")
    # `inet_diag_req_v2` for any state, interface and cookie.
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack("!HH16s16sIq", local_port, remote_port, address, address, 0, -1)
    header = struct.pack("=IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    if struct.unpack_from("=H", reply, 4)[0] != SOCK_DIAG_BY_FAMILY:
        return None
    return int(struct.unpack_from("=I", reply, INODE_POSITION)[0])


def find_socket_owner(local_port: int, remote_port: int, pids: dict[int, int]) -> int | None:
    """Returns the key in `pids` of the process that owns a loopback connection."""
    pattern = f"socket:?{query_socket_inode(local_port, remote_port)}?"
    node_ids = {f"/proc/{pid}/fd": node_id for node_id, pid in pids.items()}
    # In Python, each `readlink` would wait for the GIL behind the threads that copy bytes.
    command = ["find", *node_ids, "-lname", pattern, "-printf", "%h", "-quit"]
    if not node_ids:
        return None
    return node_ids.get(subprocess.run(command, capture_output=True, text=True).stdout)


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
