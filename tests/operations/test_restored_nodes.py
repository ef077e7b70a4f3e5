"""The nodes that a restored cluster names, admits and takes its map from."""

import contextlib
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest

from support.backups import run_checked_tool
from support.cluster import Cluster
from support.node import ADDRESS_SETTINGS
from support.waiting import wait_until


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path, {"initial_shard_count": 4})) as cluster:
        yield cluster


def create_orders(cluster: Cluster) -> None:
    cluster.create_topic("orders", 1)
    cluster.open_failover_http().append_values("orders", ["first"])


def back_up_nodes(cluster: Cluster, node_ids: Iterable[int]) -> None:
    cluster.stop_nodes(cluster.get_all_nodes())
    for node in cluster.select_nodes(node_ids):
        backup = cluster.directory / "backup"
        run_checked_tool("backup", "create", "--data-dir", node.data_dir, "--to", backup)


def restore_nodes(cluster: Cluster, *plan_options: str) -> None:
    arguments = ["--from", cluster.directory / "backup", "--plan", cluster.directory / "plan"]
    run_checked_tool("restore", "plan", *arguments, *plan_options)
    for node_id, node in cluster.storage_nodes.items():
        shutil.rmtree(node.data_dir)
        options = ["--node-id", node_id, "--data-dir", node.data_dir]
        run_checked_tool("restore", "node", *arguments, *options)
    cluster.restart_nodes(cluster.storage_nodes)


def test_restored_cluster_names_no_replay_node_of_its_original(cluster: Cluster) -> None:
    cluster.create_nodes(3, replay_node_count=1)
    cluster.initialize()
    create_orders(cluster)
    back_up_nodes(cluster, [1, 2, 3])
    restore_nodes(cluster)
    cluster.run_command("topic", "create", "routes", node_ids=[1])
    assert cluster.nodes[4].kafka_address not in str(cluster.get_status([1]))
    cluster.restart_nodes([4])
    assert cluster.open_failover_http().read_values("orders") == ["first"]


def test_node_without_a_backup_joins_at_another_address(cluster: Cluster) -> None:
    cluster.create_nodes(3)
    cluster.initialize()
    create_orders(cluster)
    back_up_nodes(cluster, [1, 2])
    seeds = ",".join(node.peer_address for node in cluster.select_nodes([1, 2]))
    cluster.update_settings(initial_nodes=None, seed_addresses=seeds)
    cluster.nodes[3].update_settings(
        **{key: cluster.allocate_address() for key in ADDRESS_SETTINGS}
    )
    restore_nodes(cluster, "--without-nodes=3")
    assert cluster.open_failover_http().read_values("orders") == ["first"]


def test_later_part_of_a_node_without_replicas_is_restored_empty(cluster: Cluster) -> None:
    def wait_for_stored_maps(topic_name: str) -> None:
        cluster.create_topic(topic_name, 1)
        paths = [Path(node.data_dir, "cluster-map") for node in cluster.nodes.values()]
        name = topic_name.encode()
        wait_until(lambda: all(name in path.read_bytes() for path in paths), "the stored maps")

    cluster.create_nodes(4)
    cluster.initialize()
    create_orders(cluster)
    cluster.run_text_command("cluster", "drain", "4")
    wait_for_stored_maps("before-backup")
    back_up_nodes(cluster, [1, 2, 3])
    cluster.restart_nodes(cluster.nodes)
    cluster.run_text_command("topic", "drop", "orders")
    wait_for_stored_maps("after-backup")
    back_up_nodes(cluster, [4])
    restore_nodes(cluster)
    cluster.create_topic("routes", 1)
    assert cluster.open_failover_http().read_values("orders") == ["first"]
