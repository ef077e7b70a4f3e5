"""A returning node and a peer that has changed its address meanwhile form a majority."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.clients import attempt_appends
from support.cluster import Cluster
from support.node import ADDRESS_SETTINGS

VALUES = {partition: [b"value"] for partition in range(3)}


def count_acknowledgements(cluster: Cluster, node_ids: list[int]) -> int:
    return len(attempt_appends(cluster.get_bootstrap_servers(node_ids), "orders", VALUES))


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path, {"initial_shard_count": 3})) as cluster:
        cluster.create_nodes(3)
        cluster.initialize()
        yield cluster


def test_returning_node_learns_a_new_address_without_the_controller(cluster: Cluster) -> None:
    first, second, third = cluster.nodes.values()
    cluster.wait_until_healthy()
    cluster.create_topic("orders", 3)
    seeds = f"{first.peer_address},{third.peer_address}"
    cluster.update_settings(initial_nodes=None, seed_addresses=seeds)
    for node_id in cluster.nodes:
        cluster.stop_nodes([node_id])
        cluster.start_nodes([node_id])
        cluster.wait_until_healthy()
    cluster.stop_nodes([3])
    cluster.stop_nodes([2])
    second.update_settings(**{key: cluster.allocate_address() for key in ADDRESS_SETTINGS})
    cluster.restart_nodes([2])
    assert count_acknowledgements(cluster, [1, 2]) == 3
    # The registration of the address follows the controller's election.
    time.sleep(5)
    cluster.kill_nodes([1])
    cluster.start_nodes([3])
    assert count_acknowledgements(cluster, [2, 3]) == 3
