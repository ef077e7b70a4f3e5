"""A TCP proxy on the peer ports that can block each direction between two nodes."""

import socket
import struct
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from support.tcp_proxy import Link, Proxy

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


class PeerProxy(Proxy):
    def __init__(self, get_pids: Callable[[], dict[int, int]]) -> None:
        super().__init__()
        self.get_pids = get_pids
        # (source node ID, destination node ID). Blocked bytes are delivered late, as by TCP.
        self.blocked_links: set[tuple[int, int]] = set()
        # By peer address.
        self.node_ids: dict[str, int] = {}

    def add_node(self, node_id: int, peer_address: str, proxy_port: int) -> None:
        self.node_ids[peer_address] = node_id
        self.add_listener(peer_address, proxy_port)

    def serve_link(self, link: Link) -> None:
        """The lookup can outlast a handshake on a busy host, so only a fault waits for it."""
        ports = link.client.getpeername()[1], link.client.getsockname()[1]
        target_id = self.node_ids[link.target_address]
        with ThreadPoolExecutor(1) as executor:
            source = executor.submit(find_socket_owner, *ports, self.get_pids())

            def delay_while_blocked(is_request: bool, data: bytes) -> bytes:
                while self.blocked_links:
                    if (source_id := source.result()) is None:
                        raise ConnectionResetError("no node has the connection")
                    node_ids = (source_id, target_id) if is_request else (target_id, source_id)
                    if node_ids not in self.blocked_links:
                        break
                    time.sleep(0.01)
                return data

            hooks = partial(delay_while_blocked, True), partial(delay_while_blocked, False)
            self.forward_messages(link, *hooks)
