"""What a coordinator forgets: an evicted transactional ID, and the requests to its predecessor."""

import contextlib
import signal
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from kafka.protocol.metadata import FindCoordinatorRequest
from kafka.protocol.producer import AddOffsetsToTxnRequest, EndTxnRequest

from support.cluster import run_cluster
from support.raw import Connection, RawClient, retry_request
from support.waiting import wait_until

MAX_AGENT_ID_COUNT = 1024

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def get_producer_fields(producer: Any) -> dict[str, Any]:
    fields = {"producer_id": producer.producer_id, "producer_epoch": producer.producer_epoch}
    return fields | {"version": 1, "transactional_id": "orders"}


def add_group(connection: Connection, producer: Any) -> Any:
    request = AddOffsetsToTxnRequest(group_id="billing", **get_producer_fields(producer))
    return connection.call(request)


def test_idle_producer_outlasts_many_new_transactional_ids(tmp_path: Path) -> None:
    with (
        run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        connection = raw.connect_node(client_id="agent-1")
        producer = retry_request(partial(connection.init_producer, "orders"))
        for index in range(MAX_AGENT_ID_COUNT):
            retry_request(partial(connection.init_producer, f"other-{index}"))
        retry_request(partial(add_group, connection, producer))


def test_addition_is_late_after_its_coordinator_has_moved_away_and_back(tmp_path: Path) -> None:
    """A connection without ApiVersions counts as one of kafkajs."""

    def find_coordinator() -> int:
        request = FindCoordinatorRequest(version=3, key="orders", key_type=1)
        return retry_request(lambda: lookup_connection.call(request)).node_id

    with (
        run_cluster(tmp_path, ["initial_shard_count=3"]) as cluster,
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        cluster.wait_until_healthy()
        lookup_connection = raw.connect_node()
        node_id = find_coordinator()
        lookup_connection = raw.connect_node(min(cluster.nodes.keys() - {node_id}))
        delayed_connection = raw.connect_node(node_id)
        producer = retry_request(partial(delayed_connection.init_producer, "orders"))
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)
        wait_until(lambda: find_coordinator() != node_id, "a new coordinator")
        connection = raw.connect_node(find_coordinator())
        retry_request(partial(add_group, connection, producer))
        abort = EndTxnRequest(committed=False, **get_producer_fields(producer))
        retry_request(lambda: connection.call(abort))
        cluster.nodes[node_id].send_signal(signal.SIGCONT)
        wait_until(lambda: find_coordinator() == node_id, "the coordinator's return")
        cluster.wait_until_healthy()
        assert add_group(delayed_connection, producer).error_code != 0
