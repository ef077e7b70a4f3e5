"""A node that missed changes of a topic gives no final answer until it has learned them."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary, run_cluster, start_process
from support.http import HttpClient, get_records_path
from support.raw import Connection, build_metadata
from support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    with run_cluster(tmp_path, replay_node_count=getattr(request, "param", 0)) as running_cluster:
        yield running_cluster


def test_added_partition_is_not_denied(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    node = cluster.nodes[3]
    wait_until(lambda: topic.encode() in Path(node.data_dir, "cluster-map").read_bytes(), "the map")
    cluster.kill_nodes([3])
    cluster.run_command("topic", "add-partitions", topic, "--total", "2")
    confluent.produce_values(topic, {1: [b"acknowledged"]})
    cluster.kill_nodes([1, 2])
    log_path = cluster.directory / "restarted-node-3.log"
    node.process = start_process(node.command, log_path)
    wait_until(lambda: "started forklog" in log_path.read_text(), "the start of node 3")

    api = HttpClient(node.http_address)
    paths = [get_records_path(topic, 1), "/v1/topics"]
    assert [api.send_request("GET", path).status for path in paths] == [503, 503]
    cluster.restart_nodes([1, 2])
    assert api.read_values(topic, 1) == ["acknowledged"]
    assert api.send_request("GET", get_records_path(topic, 2)).status == 404


def receive_partition_count(connection: Connection) -> int | None:
    """Returns None if the node closes the connection."""
    with contextlib.closing(connection), contextlib.suppress(ConnectionResetError):
        if connection.reader.peek(1):
            return len(connection.receive_response().topics[0].partitions)
    return None


@pytest.mark.parametrize("cluster", [0, 1], ids=["storage", "replay"], indirect=True)
def test_resumed_node_never_reports_the_old_count(cluster: Cluster, topic: str) -> None:
    node, request = cluster.get_node(-1), build_metadata(topic)
    cluster.bootstrap_servers = cluster.storage_nodes[1].kafka_address

    def fetch_partition_count() -> int | None:
        connection = Connection(node.kafka_address)
        connection.send_requests(request)
        return receive_partition_count(connection)

    for total in range(2, 6):
        connections = [Connection(node.kafka_address) for _ in range(8)]
        for connection in connections:
            connection.call(request)
        os.kill(node.pid, signal.SIGSTOP)
        try:
            cluster.run_command("topic", "add-partitions", topic, f"--total={total}")
            for connection in connections:
                connection.send_requests(request)
        finally:
            os.kill(node.pid, signal.SIGCONT)
        assert set(map(receive_partition_count, connections)) <= {total, None}
        wait_until(lambda total=total: fetch_partition_count() == total, "the new count")


def test_command_lists_no_topics_from_an_old_map(tmp_path: Path) -> None:
    """Two nodes have the old map, since one without a peer would close the connection."""
    with run_cluster(tmp_path, node_count=5) as cluster:
        stale_nodes = [cluster.nodes[4], cluster.nodes[5]]
        for node in stale_nodes:
            wait_until(Path(node.data_dir, "cluster-map").exists, "the map")
        cluster.kill_nodes([4, 5])
        cluster.run_command("topic", "create", "orders")
        cluster.kill_nodes([1, 2, 3])
        for node in stale_nodes:
            log_path = cluster.directory / f"restarted-node-{node.node_id}.log"
            node.process = start_process(node.command, log_path)
            wait_until(lambda path=log_path: "started forklog" in path.read_text(), "the start")

        command = [get_binary(), "topic", "list", "--timeout=5s", "--bootstrap-server"]
        result = subprocess.run([*command, node.kafka_address], capture_output=True, text=True)
        assert (result.returncode, result.stdout) == (1, "")
        cluster.restart_nodes([1, 2, 3])
        assert cluster.run_command("topic", "list") == [{"name": "orders", "partition_count": 1}]
