"""Short-lived producers whose batches are sent again after they were archived and compacted."""

import contextlib
import random
import uuid
from multiprocessing.synchronize import Event as ProcessEvent
from typing import Any

from independent.clients import REQUEST_TIMEOUT_S, Session
from independent.derived_readers import PARTITION_COUNT
from independent.target import retry_query
from support.raw import Connection, ErrorCode, build_batch, build_metadata, is_retriable

TOPIC = "retried"


class RawProducer:
    """Repeats each request until it has a final response."""

    def __init__(self, session: Session) -> None:
        self.target = session.target
        # By partition.
        self.connections: dict[int, Connection] = {}

    def open_connection(self, address: str) -> Connection:
        ca_file = self.target.ca_file and str(self.target.ca_file)
        connection = Connection(address, timeout_s=REQUEST_TIMEOUT_S, ca_file=ca_file)
        if self.target.token:
            connection.authenticate(*self.target.token.split(":", 1))
        return connection

    def connect_leader(self, partition: int) -> Connection:
        address = random.choice(self.target.bootstrap_servers.split(","))
        with contextlib.closing(self.open_connection(address)) as connection:
            metadata = connection.call(build_metadata(TOPIC))
        leader_ids = {p.partition_index: p.leader_id for p in metadata.topics[0].partitions}
        addresses = {item.node_id: f"{item.host}:{item.port}" for item in metadata.brokers}
        return self.open_connection(addresses[leader_ids[partition]])

    def send_request(self, partition: int, batch: bytes | None) -> Any:
        """Without `batch`, it requests a producer ID."""

        def attempt_request() -> Any:
            # `Connection` asserts that the node has not closed it.
            with contextlib.suppress(OSError, KeyError, AssertionError):
                if partition not in self.connections:
                    self.connections[partition] = self.connect_leader(partition)
                leader = self.connections[partition]
                reply = (
                    leader.produce_batch(TOPIC, batch, partition)
                    if batch
                    else leader.init_producer()
                )
                if reply.error_code == ErrorCode.NONE or not is_retriable(reply.error_code):
                    return reply
            if connection := self.connections.pop(partition, None):
                connection.close()
            return None

        return retry_query(attempt_request)


def repeat_batches(stop: ProcessEvent, session: Session, generator: random.Random) -> None:
    producer = RawProducer(session)
    # The partition, the producer ID, and each batch with its offset.
    histories: list[tuple[int, int, list[tuple[bytes, int]]]] = []
    while not stop.is_set():
        partition = generator.randrange(PARTITION_COUNT)
        histories.append((partition, producer.send_request(partition, None).producer_id, []))
        for partition, producer_id, batches in histories[-1], generator.choice(histories):
            offset: int | None
            if batches and generator.random() < 0.8:
                batch, offset = generator.choice(batches[-5:])
            else:
                values, key = [uuid.uuid4().bytes] * 2, bytes([generator.randrange(50)])
                batch, offset = build_batch(values, producer_id, 2 * len(batches), key=key), None
            reply = producer.send_request(partition, batch)
            if offset is None:
                batches.append((batch, reply.base_offset))
            fields = {
                "expected": offset,
                "offset": reply.base_offset,
                "error_code": reply.error_code,
            }
            kind = "first_attempt" if offset is None else "retry"
            session.recorder.write_event(
                kind, producer_id=producer_id, partition=partition, **fields
            )
