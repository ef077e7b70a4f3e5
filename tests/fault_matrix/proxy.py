"""A proxy in front of each node that keeps pipelining, and can lose Produce responses."""

import contextlib
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from kafka.protocol.producer import ProduceRequest

from support.cluster import Cluster
from support.proxy import HOST, add_length, encode_endpoint
from support.raw import split_batches


@dataclass
class Exchange:
    client_port: int
    request_time: float
    request: bytes
    response_time: float = 0.0
    response: bytes = b""
    is_lost: bool = False

    def describe_batches(self) -> Iterator[str]:
        version = int.from_bytes(self.request[2:4], "big")
        request = ProduceRequest.decode(self.request, version=version, header=True)
        outcomes = {}
        if self.response:
            response = request.header.get_response_class().decode(self.response, header=True)
            for item in response.responses[0].partition_responses:
                outcomes[item.index] = (
                    f"error={item.error_code} {item.error_message!r} offset={item.base_offset} "
                    f"{'lost' if self.is_lost else 'delivered'} at {self.response_time:.3f}"
                )
        for item in request.topic_data[0].partition_data:
            for batch in split_batches(item.records):
                keys = [(record.key or b"none").decode().split("/")[-1] for record in batch]
                yield (
                    f"{self.request_time:.3f} port={self.client_port} partition={item.index} "
                    f"producer={batch.producer_id} epoch={batch.producer_epoch} "
                    f"sequence={batch.base_sequence}+{len(keys)} "
                    f"{outcomes.get(item.index, 'no response')} keys={','.join(keys)}\n"
                )


def read_frames(connection: socket.socket) -> Iterator[bytes]:
    with connection.makefile("rb") as reader:
        while size := int.from_bytes(reader.read(4), "big"):
            if len(frame := reader.read(size)) == size:
                yield frame


@contextlib.contextmanager
def shut_down_on_exit(connection: socket.socket) -> Iterator[None]:
    with contextlib.suppress(OSError):
        try:
            yield
        finally:
            connection.shutdown(socket.SHUT_RDWR)


class LossyProxy:
    def __init__(self, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        """The listeners close with `stack`."""
        self.exchanges: list[Exchange] = []
        # Until this time, a connection loses a Produce response and all later ones. Then it closes.
        self.loss_end_time = 0.0
        # The node's Kafka port, by the proxy's port.
        self.node_ports: dict[int, int] = {}
        for node in cluster.nodes.values():
            server = socketserver.ThreadingTCPServer((HOST, 0), self.serve_connection)
            stack.enter_context(server)
            server.daemon_threads = True
            server.socket.listen(socket.SOMAXCONN)
            self.node_ports[server.server_address[1]] = int(node.kafka_address.rsplit(":", 1)[1])
            threading.Thread(target=server.serve_forever, args=[0.05]).start()
            stack.callback(server.shutdown)
        self.bootstrap_servers = ",".join(f"{HOST}:{port}" for port in self.node_ports)

    def serve_connection(self, client: socket.socket, address: tuple[str, int], _: object) -> None:
        node_address = (HOST, self.node_ports[client.getsockname()[1]])
        # By correlation ID.
        pending: dict[bytes, Exchange] = {}
        with socket.socket() as node, shut_down_on_exit(node):
            node.connect(node_address)
            for connection in (client, node):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            arguments = (node, client, pending)
            threading.Thread(target=self.forward_responses, args=arguments, daemon=True).start()
            for request in read_frames(client):
                if int.from_bytes(request[:2], "big") == ProduceRequest.API_KEY:
                    pending[request[4:8]] = Exchange(address[1], time.monotonic(), request)
                    self.exchanges.append(pending[request[4:8]])
                node.sendall(add_length(request))

    def forward_responses(
        self, node: socket.socket, client: socket.socket, pending: dict[bytes, Exchange]
    ) -> None:
        def close_after_loss() -> None:
            with shut_down_on_exit(client):
                time.sleep(max(0, self.loss_end_time - time.monotonic()))

        is_lost = False
        with shut_down_on_exit(client):
            for response in read_frames(node):
                if exchange := pending.pop(response[:4], None):
                    exchange.response_time, exchange.response = time.monotonic(), response
                    if not is_lost and exchange.response_time < self.loss_end_time:
                        is_lost = True
                        threading.Thread(target=close_after_loss, daemon=True).start()
                    exchange.is_lost = is_lost
                if not is_lost:
                    client.sendall(add_length(self.replace_endpoints(response)))

    def replace_endpoints(self, response: bytes) -> bytes:
        for port, node_port in self.node_ports.items():
            response = response.replace(encode_endpoint(node_port), encode_endpoint(port))
        return response

    def describe_batches(self, topic: str) -> Iterator[str]:
        """Yields one line for each batch that was sent to `topic`, with the node's answer."""
        for exchange in self.exchanges:
            if topic.encode() in exchange.request:
                yield from exchange.describe_batches()
