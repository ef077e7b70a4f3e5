"""Single Kafka requests on a socket, for input and replies that client libraries hide.

kafka-python supplies only the codecs and SCRAM.
"""

import contextlib
import enum
import itertools
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any

from kafka.errors import RetriableError, for_code
from kafka.net.sasl.scram import ScramClient
from kafka.protocol.admin import DeleteRecordsRequest
from kafka.protocol.consumer import (
    FetchRequest,
    ListOffsetsRequest,
    OffsetCommitRequest,
    OffsetForLeaderEpochRequest,
)
from kafka.protocol.metadata import ApiVersionsRequest, FindCoordinatorRequest, MetadataRequest
from kafka.protocol.producer import InitProducerIdRequest, ProduceRequest
from kafka.protocol.sasl import SaslAuthenticateRequest, SaslHandshakeRequest
from kafka.record import MemoryRecords
from kafka.record.default_records import DefaultRecordBatchBuilder
from kafka.record.util import calc_crc32c

from support.clients import CODECS, Record, make_records
from support.cluster import Cluster
from support.ports import parse_address
from support.waiting import TIMEOUT_S, wait_until

LATEST_TIMESTAMP = -1
EARLIEST_TIMESTAMP = -2
BATCH_HEADER_SIZE = 61
SASL_MECHANISM = "SCRAM-SHA-256"


class ErrorCode(enum.IntEnum):
    NONE = 0
    OFFSET_OUT_OF_RANGE = 1
    CORRUPT_MESSAGE = 2
    UNKNOWN_TOPIC_OR_PARTITION = 3
    NOT_LEADER_OR_FOLLOWER = 6
    REQUEST_TIMED_OUT = 7
    MESSAGE_TOO_LARGE = 10
    REBALANCE_IN_PROGRESS = 27
    INVALID_TIMESTAMP = 32
    UNSUPPORTED_VERSION = 35
    TOPIC_ALREADY_EXISTS = 36
    NOT_ENOUGH_REPLICAS = 19
    INVALID_CONFIG = 40
    INVALID_REQUEST = 42
    OUT_OF_ORDER_SEQUENCE_NUMBER = 45
    DUPLICATE_SEQUENCE_NUMBER = 46
    INVALID_PRODUCER_EPOCH = 47
    FETCH_SESSION_ID_NOT_FOUND = 70
    INVALID_FETCH_SESSION_EPOCH = 71
    INVALID_RECORD = 87
    UNKNOWN_TOPIC_ID = 100
    FETCH_SESSION_TOPIC_ID_ERROR = 106
    MISMATCHED_ENDPOINT_TYPE = 114


def is_retriable(error_code: int) -> bool:
    return issubclass(for_code(error_code), RetriableError)


def encode_string(text: bytes) -> bytes:
    return struct.pack(">h", len(text)) + text


def encode_frame(api_key: int, version: int, client_id: bytes, body: bytes) -> bytes:
    request = struct.pack(">hhi", api_key, version, 1) + encode_string(client_id) + body
    return struct.pack(">i", len(request)) + request


def build_batch(
    values: Iterable[bytes],
    producer_id: int = -1,
    sequence: int = 0,
    *,
    epoch: int = 0,
    codec: str = "none",
    timestamps: Iterable[int] | None = None,
    is_transactional: bool = False,
    key: bytes | None = None,
) -> bytes:
    stamp = (producer_id, epoch, sequence) if producer_id >= 0 else (-1, -1, -1)
    builder = DefaultRecordBatchBuilder(2, CODECS.index(codec), is_transactional, *stamp, 1 << 30)
    pairs = zip(timestamps or itertools.repeat(None), values, strict=False)
    for offset, (timestamp, value) in enumerate(pairs):
        builder.append(offset, timestamp, key, value, [])
    return bytes(builder.build())


def replace_payload(batch: bytes, codec: str, payload: bytes) -> bytes:
    """Returns `batch` with other records, and with the length and the CRC corrected."""
    checked = struct.pack(">h", CODECS.index(codec)) + batch[23:BATCH_HEADER_SIZE] + payload
    return struct.pack(">qiibI", 0, 9 + len(checked), -1, 2, calc_crc32c(checked)) + checked


def split_batches(records: bytes) -> list[Any]:
    batches = list(iter(MemoryRecords(records).next_batch, None))
    assert all(batch.validate_crc() for batch in batches)
    return batches


def decode_records(records: bytes, partition: int = 0) -> list[Record]:
    batches = split_batches(records)
    return [Record(partition, item.offset, item.value) for batch in batches for item in batch]


def build_produce(
    topic: str,
    batch: bytes,
    partition: int = 0,
    acks: int = -1,
    version: int = 9,
    timeout_ms: int = 5000,
) -> Any:
    partition_data = ProduceRequest.TopicProduceData.PartitionProduceData
    data = [partition_data(index=partition, records=batch)]
    topics = [ProduceRequest.TopicProduceData(name=topic, partition_data=data)]
    return ProduceRequest(version=version, acks=acks, timeout_ms=timeout_ms, topic_data=topics)


def build_fetch(
    topic: str, offset: int | None, partition: int = 0, max_bytes: int = 1 << 20, **fields: int
) -> Any:
    """With `offset=None`, the request names no partition."""
    topics = []
    if offset is not None:
        item = FetchRequest.FetchTopic.FetchPartition(
            partition=partition, fetch_offset=offset, partition_max_bytes=max_bytes
        )
        topics.append(FetchRequest.FetchTopic(topic=topic, partitions=[item]))
    fields = {"version": 12, "max_wait_ms": 200, "min_bytes": 1, **fields}
    return FetchRequest(topics=topics, max_bytes=max_bytes, forgotten_topics_data=[], **fields)


def build_metadata(topic: str) -> Any:
    topics = [MetadataRequest.MetadataRequestTopic(name=topic)]
    return MetadataRequest(version=12, topics=topics, allow_auto_topic_creation=True)


class Connection:
    def __init__(
        self,
        address: str,
        client_id: str = "raw",
        timeout_s: float = TIMEOUT_S,
        ca_file: str | None = None,
    ) -> None:
        self.client_id = client_id
        host, port = parse_address(address)
        self.socket = socket.create_connection((host, port), timeout_s)
        if ca_file:
            context = ssl.create_default_context(cafile=ca_file)
            self.socket = context.wrap_socket(self.socket, server_hostname=host)
        self.reader = self.socket.makefile("rb")
        self.correlation_ids = itertools.count(1)
        self.pending_headers: deque[Any] = deque()

    def close(self) -> None:
        self.reader.close()
        self.socket.close()

    def send_requests(self, *requests: Any) -> None:
        """Sends all `requests` in one write."""
        for request in requests:
            request.with_header(next(self.correlation_ids), self.client_id)
            if request.expect_response():
                self.pending_headers.append(request.header)
        self.socket.sendall(b"".join(item.encode(header=True, framed=True) for item in requests))

    def receive_frame(self) -> bytes | None:
        """Returns None if the server closed the connection."""
        with contextlib.suppress(ConnectionResetError):
            if prefix := self.reader.read(4):
                return self.reader.read(int.from_bytes(prefix, "big"))
        return None

    def receive_response(self) -> Any:
        frame = self.receive_frame()
        assert frame is not None, "the server closed the connection"
        header = self.pending_headers.popleft()
        assert int.from_bytes(frame[:4], "big") == header.correlation_id
        return header.get_response_class().decode(frame, header=True)

    def call(self, request: Any) -> Any:
        self.send_requests(request)
        return self.receive_response()

    def authenticate(self, user: str, password: str) -> None:
        def exchange_messages(message: bytes) -> bytes:
            response = self.call(SaslAuthenticateRequest(version=0, auth_bytes=message))
            assert response.error_code == ErrorCode.NONE, response
            return response.auth_bytes

        self.call(SaslHandshakeRequest(version=1, mechanism=SASL_MECHANISM))
        scram = ScramClient(user, password, SASL_MECHANISM)
        scram.process_server_first_message(exchange_messages(scram.first_message()))
        scram.process_server_final_message(exchange_messages(scram.final_message()))

    def check_destination(self, cluster_id: str | None = None, broker_id: int = -1) -> int:
        """Returns the error code of ApiVersions 5, which kafka-python cannot encode."""
        encoded_id = bytes([len(cluster_id) + 1]) + cluster_id.encode() if cluster_id else b"\0"
        body = b"\0\x04raw\x021" + encoded_id + struct.pack(">ib", broker_id, 0)
        self.socket.sendall(encode_frame(ApiVersionsRequest.API_KEY, 5, b"raw", body))
        response = self.receive_frame()
        assert response is not None, "the server closed the connection"
        return int.from_bytes(response[4:6], "big")

    def produce_batch(self, topic: str, batch: bytes, partition: int = 0, **options: int) -> Any:
        """`options` are for `build_produce`."""
        request = build_produce(topic, batch, partition, **options)
        return self.call(request).responses[0].partition_responses[0]

    def delete_records(self, topic: str, offset: int, partition: int = 0) -> Any:
        topic_type = DeleteRecordsRequest.DeleteRecordsTopic
        item = topic_type.DeleteRecordsPartition(partition_index=partition, offset=offset)
        topics = [topic_type(name=topic, partitions=[item])]
        response = self.call(DeleteRecordsRequest(version=1, topics=topics, timeout_ms=5000))
        return response.topics[0].partitions[0]

    def commit_offset(
        self, group_id: str, topic: str, offset: int, metadata: str = "", version: int = 7
    ) -> Any:
        """Commits for partition 0, without membership in the group."""
        topic_type = OffsetCommitRequest.OffsetCommitRequestTopic
        item = topic_type.OffsetCommitRequestPartition(
            committed_offset=offset, committed_metadata=metadata
        )
        topics = [topic_type(name=topic, partitions=[item])]
        response = self.call(OffsetCommitRequest(version=version, group_id=group_id, topics=topics))
        return response.topics[0].partitions[0]

    def fetch_partition(self, topic: str, offset: int, **options: int) -> Any:
        return self.call(build_fetch(topic, offset, **options)).responses[0].partitions[0]

    def list_offset(self, topic: str, timestamp: int, partition: int = 0) -> Any:
        topic_type = ListOffsetsRequest.ListOffsetsTopic
        item = topic_type.ListOffsetsPartition(partition_index=partition, timestamp=timestamp)
        topics = [topic_type(name=topic, partitions=[item])]
        response = self.call(ListOffsetsRequest(version=7, replica_id=-1, topics=topics))
        return response.topics[0].partitions[0]

    def init_producer(self, transactional_id: str | None = None) -> Any:
        return self.call(
            InitProducerIdRequest(
                version=4, transactional_id=transactional_id, transaction_timeout_ms=60_000
            )
        )


def retry_request(call: Callable[[], Any]) -> Any:
    """Repeats `call` while its result has a retriable error; the last result must have no error."""

    def attempt() -> list[Any]:
        result = call()
        return [] if is_retriable(result.error_code) else [result]

    [result] = wait_until(attempt, "a response without a retriable error")
    assert result.error_code == ErrorCode.NONE, result
    return result


class RawClient:
    """Opens connections to the nodes of a cluster, and closes them all at the end."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.connections: list[Connection] = []

    def close(self) -> None:
        for connection in self.connections:
            connection.close()

    def connect_node(self, node_id: int | None = None, **options: Any) -> Connection:
        """The default is the first running node. `options` are for `Connection`."""
        nodes = self.cluster.nodes
        node_id = node_id or next(key for key, node in nodes.items() if node.is_running())
        self.connections.append(Connection(nodes[node_id].kafka_address, **options))
        return self.connections[-1]

    def describe_topic(self, topic: str) -> Any:
        with contextlib.closing(self.connect_node()) as connection:
            return connection.call(build_metadata(topic)).topics[0]

    def list_known_partitions(self, topic: str) -> list[Any]:
        """Returns none if the node closes the connection, as it does without the controller."""
        with contextlib.closing(self.connect_node()) as connection:
            connection.send_requests(build_metadata(topic))
            with contextlib.suppress(ConnectionResetError):
                if connection.reader.peek(1):
                    return connection.receive_response().topics[0].partitions
        return []

    def find_leader(self, topic: str, partition: int = 0) -> int:
        """Returns the ID of the node that leads `partition` and can confirm its end offset."""

        def get_confirmed_leader() -> int | None:
            for item in self.list_known_partitions(topic):
                node = self.cluster.nodes.get(item.leader_id)
                if item.partition_index == partition and node and node.is_running():
                    with contextlib.closing(self.connect_node(node.node_id)) as connection:
                        result = connection.list_offset(topic, LATEST_TIMESTAMP, partition)
                    return None if result.error_code else node.node_id
            return None

        return wait_until(get_confirmed_leader, f"a leader of {topic} partition {partition}")

    def connect_leader(self, topic: str, partition: int = 0, **options: Any) -> Connection:
        return self.connect_node(self.find_leader(topic, partition), **options)

    def connect_coordinator(self, group_id: str) -> Connection:
        connection = self.connect_node()
        request = FindCoordinatorRequest(version=3, key=group_id)
        return self.connect_node(retry_request(lambda: connection.call(request)).node_id)

    def allocate_producer_id(self) -> int:
        return retry_request(self.connect_node().init_producer).producer_id

    def append_values(
        self, topic: str, values: list[bytes], partition: int = 0, **options: Any
    ) -> list[Record]:
        """Appends `values` as one batch of a new producer; `options` are for `build_batch`."""
        batch = build_batch(values, self.allocate_producer_id(), **options)
        result = retry_request(
            lambda: self.connect_leader(topic, partition).produce_batch(topic, batch, partition)
        )
        return make_records(values, partition, result.base_offset)

    def find_offset(self, topic: str, timestamp: int) -> int:
        return retry_request(
            lambda: self.connect_leader(topic).list_offset(topic, timestamp)
        ).offset


def check_leader_epochs(connection: Connection, topic: str) -> None:
    """Checks that no consumer of the first batches of partition 0 would detect truncation."""
    batches = split_batches(connection.fetch_partition(topic, 0).records)
    epochs = [batch.leader_epoch for batch in batches]
    assert epochs and epochs == sorted(epochs)
    assert epochs[-1] <= connection.call(build_metadata(topic)).topics[0].partitions[0].leader_epoch

    topic_type = OffsetForLeaderEpochRequest.OffsetForLeaderTopic
    for epoch, end_offset in {batch.leader_epoch: batch.next_offset for batch in batches}.items():
        item = topic_type.OffsetForLeaderPartition(partition=0, leader_epoch=epoch)
        topics = [topic_type(topic=topic, partitions=[item])]
        request = OffsetForLeaderEpochRequest(version=4, topics=topics)
        result = connection.call(request).topics[0].partitions[0]
        assert result.error_code == ErrorCode.NONE
        assert result.end_offset >= end_offset
