"""A TCP proxy on loopback. Subclasses delay, change or drop what it forwards."""

import contextlib
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from support.ports import HOST, parse_address

# Returns what to forward in place of a message, or None to drop it. While a hook blocks, later
# messages in the same direction wait.
Hook = Callable[[bytes], bytes | None]


@dataclass(frozen=True)
class Link:
    """A client's connection, and the socket that continues it to `target_address`."""

    client: socket.socket
    server: socket.socket
    target_address: str

    def connect_server(self) -> None:
        self.server.connect(parse_address(self.target_address))
        for endpoint in self.client, self.server:
            endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def close(self) -> None:
        for endpoint in self.client, self.server:
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


class Listener(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN


class Proxy:
    def __init__(self) -> None:
        self.links: set[Link] = set()
        self.listeners = contextlib.ExitStack()

    def add_listener(self, target_address: str, port: int = 0) -> str:
        """Returns the address whose connections are forwarded to `target_address`."""

        def serve_client(client: socket.socket, *_: object) -> None:
            with socket.socket() as server, contextlib.suppress(OSError):
                link = Link(client, server, target_address)
                self.links.add(link)
                try:
                    self.serve_link(link)
                finally:
                    self.links.remove(link)
                    link.close()

        listener = self.listeners.enter_context(Listener((HOST, port), serve_client))
        threading.Thread(target=listener.serve_forever, args=[0.05], daemon=True).start()
        self.listeners.callback(listener.shutdown)
        return f"{HOST}:{listener.server_address[1]}"

    def serve_link(self, link: Link) -> None:
        """Runs in one thread for each connection. An override passes its hooks."""
        self.forward_messages(link)

    def forward_messages(
        self, link: Link, on_request: Hook = bytes, on_response: Hook = bytes
    ) -> None:
        """Returns when the server has closed `link`. The client may close only its direction."""

        def copy_messages(source: socket.socket, sink: socket.socket, hook: Hook) -> None:
            with contextlib.suppress(OSError):
                for message in map(hook, self.read_messages(source)):
                    if message is not None:
                        self.write_message(sink, message)

        def copy_requests() -> None:
            copy_messages(link.client, link.server, on_request)
            with contextlib.suppress(OSError):
                link.server.shutdown(socket.SHUT_WR)

        link.connect_server()
        request_thread = threading.Thread(target=copy_requests, daemon=True)
        request_thread.start()
        copy_messages(link.server, link.client, on_response)
        link.close()
        request_thread.join()

    def read_messages(self, source: socket.socket) -> Iterator[bytes]:
        while data := source.recv(256 << 10):
            yield data

    def write_message(self, sink: socket.socket, message: bytes) -> None:
        sink.sendall(message)

    def close_connections(self) -> None:
        for link in list(self.links):
            link.close()

    def close(self) -> None:
        """Closes the listeners. Open connections continue until one of their ends closes."""
        self.listeners.close()
