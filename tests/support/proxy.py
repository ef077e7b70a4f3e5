"""A proxy in front of each node, through which a test changes Kafka requests and responses."""

import contextlib
import queue
import socket
import threading
from collections.abc import Callable, Iterator

from kafka.protocol.producer import ProduceRequest

from support.cluster import Cluster
from support.ports import HOST, parse_address
from support.tcp_proxy import Hook, Link, Proxy
from support.waiting import TIMEOUT_S

# Sends a request frame to the node, and returns the response frame.
Forward = Callable[[bytes], bytes]


def add_length(frame: bytes) -> bytes:
    return len(frame).to_bytes(4, "big") + frame


def encode_endpoint(address: str) -> bytes:
    return HOST.encode() + parse_address(address)[1].to_bytes(4, "big")


def is_produce(request: bytes) -> bool:
    return int.from_bytes(request[:2], "big") == ProduceRequest.API_KEY


def set_error_code(response: bytes, topic: str, error_code: int) -> bytes:
    """`response` is a Produce response of version 9 to 11, for one partition."""
    index = response.index(topic.encode()) + len(topic) + 5
    return response[:index] + error_code.to_bytes(2, "big") + response[index + 2 :]


class KafkaProxy(Proxy):
    """Its messages are frames without their length. Responses name the proxy as the brokers."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        targets = [node.kafka_address for node in cluster.nodes.values()]
        # The proxy's address, by the node's.
        self.addresses = {target: self.add_listener(target) for target in targets}
        self.bootstrap_servers = ",".join(self.addresses.values())

    def read_messages(self, source: socket.socket) -> Iterator[bytes]:
        with source.makefile("rb") as reader, contextlib.suppress(ConnectionResetError):
            while size := int.from_bytes(reader.read(4), "big"):
                if len(frame := reader.read(size)) == size:
                    yield frame

    def write_message(self, sink: socket.socket, message: bytes) -> None:
        sink.sendall(add_length(message))

    def forward_messages(
        self, link: Link, on_request: Hook = bytes, on_response: Hook = bytes
    ) -> None:
        super().forward_messages(
            link, on_request, lambda response: on_response(self.replace_endpoints(response))
        )

    def replace_endpoints(self, response: bytes) -> bytes:
        for target, address in self.addresses.items():
            response = response.replace(encode_endpoint(target), encode_endpoint(address))
        return response


class HookProxy(KafkaProxy):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        # By API key. Each returns the request to forward, if any.
        self.hooks: dict[int, Callable[[Link, bytes], bytes | None]] = {}
        # Each is closed instead of getting its next response.
        self.lossy_links: list[Link] = []
        self.is_accepting, self.has_refused = True, threading.Event()

    def serve_link(self, link: Link) -> None:
        def run_hook(request: bytes) -> bytes | None:
            hook = self.hooks.get(int.from_bytes(request[:2], "big"))
            return hook(link, request) if hook else request

        def filter_response(response: bytes) -> bytes | None:
            return link.close() if link in self.lossy_links else response

        if self.is_accepting:
            self.forward_messages(link, run_hook, filter_response)
        else:
            self.has_refused.set()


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

    def observe_request(request: bytes) -> bytes:
        on_request(request)
        return request

    class PipelinedProxy(KafkaProxy):
        def serve_link(self, link: Link) -> None:
            self.forward_messages(link, observe_request, change_response)

    class SequentialProxy(KafkaProxy):
        def serve_link(self, link: Link) -> None:
            requests: queue.SimpleQueue[bytes] = queue.SimpleQueue()
            responses = self.read_messages(link.server)

            def queue_requests() -> None:
                with contextlib.suppress(OSError):
                    for request in self.read_messages(link.client):
                        requests.put(observe_request(request))
                requests.put(b"")

            def forward_request(request: bytes) -> bytes:
                self.write_message(link.server, request)
                return change_response(self.replace_endpoints(next(responses, b"")))

            link.server.settimeout(TIMEOUT_S)
            link.connect_server()
            threading.Thread(target=queue_requests, daemon=True).start()
            with contextlib.closing(responses):
                while request := requests.get():
                    if is_produce(request):
                        self.write_message(link.client, handle_produce(request, forward_request))
                    else:
                        self.write_message(link.client, forward_request(request))

    proxy_type = PipelinedProxy if is_pipelined else SequentialProxy
    with contextlib.closing(proxy_type(cluster)) as proxy:
        yield next(iter(proxy.addresses.values()))
