"""Fetches of many partitions stay within `memory_limit_mb`."""

import contextlib
import itertools
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from kafka.protocol.consumer import FetchRequest, OffsetFetchRequest

from support.cluster import Cluster, run_cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb, run_concurrently
from support.raw import Connection, RawClient
from support.waiting import TIMEOUT_S, wait_until

TOPICS, PARTITION_COUNT = [f"wide-{index}" for index in range(20)], 2000
# The sessions' budget has room for three connections.
CONNECTION_COUNT = 10
FETCH_SESSION_ID_NOT_FOUND = 70


@pytest.fixture
def cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """Its optional parameter is a list of further settings."""
    settings = [f"memory_limit_mb={MEMORY_LIMIT_MB}", *getattr(request, "param", [])]
    with run_cluster(tmp_path, settings, node_count=1) as cluster:
        for name in TOPICS:
            cluster.create_topic(name, PARTITION_COUNT)
        yield cluster


def build_wide_fetch(topics: list[str], **fields: int) -> FetchRequest:
    partitions = [
        FetchRequest.FetchTopic.FetchPartition(partition=index, partition_max_bytes=1 << 20)
        for index in range(PARTITION_COUNT)
    ]
    return FetchRequest(
        version=12,
        topics=[FetchRequest.FetchTopic(topic=name, partitions=partitions) for name in topics],
        forgotten_topics_data=[],
        **{"max_wait_ms": 0, "min_bytes": 1, "max_bytes": 1 << 20} | fields,
    )


def open_connection(cluster: Cluster) -> contextlib.closing[Connection]:
    return contextlib.closing(
        Connection(cluster.get_node().kafka_address, "service", 4 * TIMEOUT_S)
    )


def send_wide_fetches(cluster: Cluster, connection_count: int) -> None:
    """Each connection gets its whole response, and stays open until all have theirs."""
    request = build_wide_fetch(TOPICS)
    request.with_header(1, "service")
    frame = request.encode(header=True, framed=True)
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(open_connection(cluster)) for _ in range(connection_count)
        ]

        def fetch_partitions(index: int) -> None:
            connections[index].socket.sendall(frame)
            response = connections[index].receive_frame()
            assert response and len(response) > 30 * len(TOPICS) * PARTITION_COUNT

        run_concurrently(connection_count, fetch_partitions)


def test_wide_fetches_stay_within_the_memory_limit(cluster: Cluster) -> None:
    send_wide_fetches(cluster, CONNECTION_COUNT)
    peak_mb = read_peak_memory_mb(cluster.get_node().pid)
    print(f"peak resident memory in MiB: {peak_mb}")
    assert peak_mb <= MEMORY_LIMIT_MB


def test_agents_wide_sessions_are_refused_beyond_their_share(cluster: Cluster) -> None:
    # Each counts 20 MiB, and their share is 102 MiB.
    with contextlib.ExitStack() as stack:
        is_answered = []
        for _ in range(6):
            connection = stack.enter_context(open_connection(cluster))
            connection.client_id = "agent-1"
            connection.send_requests(build_wide_fetch(TOPICS))
            is_answered.append(connection.receive_frame() is not None)
        assert is_answered[0] and not is_answered[-1]


def test_idle_session_yields_its_memory_and_misses_no_record(cluster: Cluster) -> None:
    # Two such sessions do not fit.
    topics = [f"other-{index}" for index in range(15)]
    for name in topics:
        cluster.create_topic(name, PARTITION_COUNT)
    with open_connection(cluster) as first, open_connection(cluster) as second:
        session_id = first.call(build_wide_fetch(TOPICS + topics, session_epoch=0)).session_id
        assert second.call(build_wide_fetch(TOPICS + topics, session_epoch=0)).error_code == 0
        with contextlib.closing(RawClient(cluster)) as raw:
            raw.append_values(TOPICS[0], [b"value"])
        response = first.call(build_wide_fetch([], session_id=session_id, session_epoch=1))
        assert response.error_code == FETCH_SESSION_ID_NOT_FOUND
        [topic] = first.call(build_wide_fetch(TOPICS[:1], session_epoch=0)).responses
        assert b"value" in topic.partitions[0].records


@pytest.mark.parametrize("partition_count", [600, PARTITION_COUNT])
def test_consumer_with_records_takes_no_turns_with_idle_fetches(
    cluster: Cluster, partition_count: int
) -> None:
    """The full request for PARTITION_COUNT partitions is large enough to need a reservation."""
    cluster.create_topic("orders", PARTITION_COUNT)
    with contextlib.closing(RawClient(cluster)) as raw:
        raw.append_values("orders", [b"value"])
    idle_request = build_wide_fetch(TOPICS, max_wait_ms=500)
    idle_request.with_header(1, "service")
    idle_frame = idle_request.encode(header=True, framed=True)
    idle_response_counts, is_finished = [0] * CONNECTION_COUNT, threading.Event()

    def repeat_idle_fetch(index: int) -> None:
        with open_connection(cluster) as connection:
            while not is_finished.is_set():
                connection.socket.sendall(idle_frame)
                assert connection.receive_frame()
                idle_response_counts[index] += 1

    def check_session(connection: Connection) -> None:
        request = build_wide_fetch(["orders"], session_epoch=0)
        del request.topics[0].partitions[partition_count:]
        session_id = connection.call(request).session_id
        # The session survives a turn of each idle connection.
        min_response_count = max(idle_response_counts) + 2
        for epoch in itertools.count(1):
            request.session_id, request.session_epoch = session_id, epoch
            response = connection.call(request)
            assert response.error_code == 0
            assert b"value" in response.responses[0].partitions[0].records
            if min(idle_response_counts) >= min_response_count or idle_fetches.done():
                break

    with ThreadPoolExecutor(1) as pool, open_connection(cluster) as connection:
        idle_fetches = pool.submit(run_concurrently, CONNECTION_COUNT, repeat_idle_fetch)
        try:
            wait_until(lambda: all(idle_response_counts), "idle responses", 4 * TIMEOUT_S)
            check_session(connection)
        finally:
            is_finished.set()
        idle_fetches.result()


@pytest.mark.parametrize("cluster", [["initial_shard_count=3"]], indirect=True, ids=["3-shards"])
def test_wide_offset_fetches_stay_within_the_memory_limit(cluster: Cluster) -> None:
    # These fill the write cache.
    with contextlib.closing(RawClient(cluster)) as raw:
        for name in TOPICS * 15:
            raw.append_values(name, [os.urandom(500_000)])
    indexes = list(range(PARTITION_COUNT))
    topics = [
        OffsetFetchRequest.OffsetFetchRequestTopic(name=name, partition_indexes=indexes)
        for name in TOPICS
    ]
    request = OffsetFetchRequest(version=7, group_id="billing", topics=topics, require_stable=False)
    request.with_header(1, "service")
    frame = request.encode(header=True, framed=True)

    def fetch_offsets(_: int) -> None:
        with open_connection(cluster) as connection:
            barrier.wait(TIMEOUT_S)
            connection.socket.sendall(frame)
            response = connection.receive_frame()
            assert response and len(response) > 10 * len(TOPICS) * PARTITION_COUNT

    barrier = threading.Barrier(800)
    run_concurrently(barrier.parties, fetch_offsets)
    peak_mb = read_peak_memory_mb(cluster.get_node().pid)
    print(f"peak resident memory in MiB: {peak_mb}")
    assert peak_mb <= MEMORY_LIMIT_MB
