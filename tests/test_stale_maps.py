"""A node that missed changes of a topic gives no final answer until it has learned them."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary, run_cluster, start_process
from support.http import HttpClient, get_records_path
from support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path) as running_cluster:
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
