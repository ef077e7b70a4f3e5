"""A proxy in front of each node that keeps pipelining, and can lose Produce responses."""

import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from kafka.protocol.producer import ProduceRequest

from support.cluster import Cluster
from support.proxy import KafkaProxy, is_produce
from support.raw import split_batches
from support.tcp_proxy import Link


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


class LossyProxy(KafkaProxy):
    def __init__(self, cluster: Cluster) -> None:
        self.exchanges: list[Exchange] = []
        # Until this time, a connection loses a Produce response and all later ones. Then it closes.
        self.loss_end_time = 0.0
        super().__init__(cluster)

    def serve_link(self, link: Link) -> None:
        client_port = link.client.getpeername()[1]
        # By correlation ID.
        pending: dict[bytes, Exchange] = {}
        is_lost = False

        def record_request(request: bytes) -> bytes:
            if is_produce(request):
                pending[request[4:8]] = Exchange(client_port, time.monotonic(), request)
                self.exchanges.append(pending[request[4:8]])
            return request

        def close_after_loss() -> None:
            time.sleep(max(0, self.loss_end_time - time.monotonic()))
            link.close()

        def filter_response(response: bytes) -> bytes | None:
            nonlocal is_lost
            if exchange := pending.pop(response[:4], None):
                exchange.response_time, exchange.response = time.monotonic(), response
                if not is_lost and exchange.response_time < self.loss_end_time:
                    is_lost = True
                    threading.Thread(target=close_after_loss, daemon=True).start()
                exchange.is_lost = is_lost
            return None if is_lost else response

        self.forward_messages(link, record_request, filter_response)

    def describe_batches(self, topic: str) -> Iterator[str]:
        """Yields one line for each batch that was sent to `topic`, with the node's answer."""
        for exchange in self.exchanges:
            if topic.encode() in exchange.request:
                yield from exchange.describe_batches()
