"""A proxy in front of each node, through which a test changes Produce requests and responses."""

import contextlib
import queue
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator

from kafka.protocol.producer import ProduceRequest

from support.cluster import Cluster
from support.raw import Connection

HOST = "127.0.0.1"
# Sends a request frame to the node, and returns the response frame.
Forward = Callable[[bytes], bytes]


def add_length(frame: bytes) -> bytes:
    return len(frame).to_bytes(4, "big") + frame


def encode_endpoint(port: int) -> bytes:
    return HOST.encode() + port.to_bytes(4, "big")


def set_error_code(response: bytes, topic: str, error_code: int) -> bytes:
    """`response` is a Produce response of version 9 to 11, for one partition."""
    index = response.index(topic.encode()) + len(topic) + 5
    return response[:index] + error_code.to_bytes(2, "big") + response[index + 2 :]


@contextlib.contextmanager
def run_proxy(
    cluster: Cluster,
    handle_produce: Callable[[bytes, Forward], bytes],
    on_request: Callable[[bytes], None],
    change_response: Callable[[bytes], bytes] = bytes,
    is_pipelined: bool = False,
) -> Iterator[str]:
    """Yields a bootstrap address. `on_request` runs even while an earlier request is handled.

    With `is_pipelined`, no request waits for a response, and `handle_produce` is unused.
    """
    node_ports: dict[int, int] = {}

    class Handler(socketserver.StreamRequestHandler):
        def read_requests(self, deliver_request: Callable[[bytes], None]) -> None:
            with contextlib.suppress(OSError, ValueError):
                while request := self.rfile.read(int.from_bytes(self.rfile.read(4), "big")):
                    on_request(request)
                    deliver_request(request)
            with contextlib.suppress(OSError):
                deliver_request(b"")

        def handle(self) -> None:
            node = Connection(f"{HOST}:{node_ports[self.request.getsockname()[1]]}")

            def forward_request(request: bytes) -> bytes:
                node.socket.sendall(add_length(request))
                return rewrite_response(node.receive_frame() or b"")

            def send_request(request: bytes) -> None:
                if request:
                    node.socket.sendall(add_length(request))
                else:
                    node.socket.shutdown(socket.SHUT_WR)

            def rewrite_response(response: bytes) -> bytes:
                for port, node_port in node_ports.items():
                    response = response.replace(encode_endpoint(node_port), encode_endpoint(port))
                return change_response(response)

            requests: queue.SimpleQueue[bytes] = queue.SimpleQueue()
            deliver_request = send_request if is_pipelined else requests.put
            threading.Thread(target=self.read_requests, args=[deliver_request], daemon=True).start()
            with contextlib.closing(node), contextlib.suppress(OSError):
                while is_pipelined and (response := node.receive_frame()):
                    self.wfile.write(add_length(rewrite_response(response)))
                while not is_pipelined and (request := requests.get()):
                    if int.from_bytes(request[:2], "big") == ProduceRequest.API_KEY:
                        self.wfile.write(add_length(handle_produce(request, forward_request)))
                    else:
                        self.wfile.write(add_length(forward_request(request)))

    with contextlib.ExitStack() as stack:
        for node in cluster.nodes.values():
            server = stack.enter_context(socketserver.ThreadingTCPServer((HOST, 0), Handler))
            server.daemon_threads = True
            node_ports[server.server_address[1]] = int(node.kafka_address.rsplit(":", 1)[1])
            threading.Thread(target=server.serve_forever, args=[0.05]).start()
            stack.callback(server.shutdown)
        yield f"{HOST}:{next(iter(node_ports))}"
