"""A forced recovery of emptied groups continues above the terms and IDs of earlier restores."""

import contextlib
import json
import shutil
import signal
import subprocess
from collections.abc import Collection, Iterator
from pathlib import Path

import forklog
import pytest
from confluent_kafka.admin import AdminClient

from support.backups import back_up_cluster, restore_cluster
from support.cluster import Cluster, get_binary, run_cluster, start_process
from support.releases import get_release_binary
from support.waiting import wait_until

NODE_COUNT = 6
# They have all replicas of the controller and of shard 0.
ERASED_NODE_IDS = [1, 2, 3]


@pytest.fixture
def release() -> str | None:
    """The earlier release that the cluster starts with."""
    return None


@pytest.fixture
def cluster(tmp_path: Path, release: str | None) -> Iterator[Cluster]:
    settings = ["memory_limit_mb=256", f"initial_shard_count={NODE_COUNT}"]
    binary = get_release_binary(release) if release else None
    with run_cluster(tmp_path, settings, binary=binary, node_count=NODE_COUNT) as cluster:
        cluster.bootstrap_servers = cluster.nodes[1].kafka_address
        cluster.run_command("topic", "create", "orders", f"--partitions={NODE_COUNT}")
        yield cluster


def get_status(cluster: Cluster) -> dict:
    try:
        return cluster.run_command("cluster", "status")
    except subprocess.CalledProcessError as error:
        # The command also fails if the cluster is not healthy.
        if not error.output:
            raise
        return json.loads(error.output)


def create_fork(cluster: Cluster, name: str) -> int:
    """Returns the ID of a new fork of `orders`."""
    cluster.run_command("fork", "create", name, "--parent=orders")
    return cluster.run_command("fork", "describe", name)["summary"]["id"]


def back_up_and_restore(cluster: Cluster) -> None:
    cluster.kill_nodes(cluster.nodes, signal.SIGTERM)
    restore_cluster(cluster.directory, back_up_cluster(cluster.directory))
    cluster.restart_nodes(cluster.nodes)


def restart_on_copies(cluster: Cluster) -> None:
    """Release 0.3 takes this for a restore, and does not record the skipped IDs in its map."""
    cluster.kill_nodes(cluster.nodes, signal.SIGTERM)
    for node in cluster.nodes.values():
        backup_directory = Path(node.data_dir).rename(f"{node.data_dir}.backup")
        subprocess.run(["cp", "-a", backup_directory, node.data_dir], check=True)
        shutil.rmtree(backup_directory)
    cluster.restart_nodes(cluster.nodes)


def recover_erased_nodes(cluster: Cluster, restarted_ids: Collection[int]) -> None:
    cluster.kill_nodes(restarted_ids)
    for node in (cluster.nodes[node_id] for node_id in restarted_ids):
        if node.node_id in ERASED_NODE_IDS:
            shutil.rmtree(node.data_dir)
        log_path = cluster.directory / f"restarted-node-{node.node_id}.log"
        node.process = start_process(node.command, log_path)
        node.pid = node.process.pid

    def try_recovery() -> bool:
        with contextlib.suppress(subprocess.CalledProcessError):
            cluster.run_command(
                "cluster", "recover", "--survivors=1,2,3,4,5,6", "--accept-data-loss"
            )
            has_controller = get_status(cluster)["controller_leader"] is not None
            return has_controller and all(node.is_ready() for node in cluster.nodes.values())
        return False

    wait_until(try_recovery, "all nodes to be ready after the recovery")


@pytest.mark.parametrize("is_full_restart", [False, True])
def test_emptied_shard_continues_above_its_term(cluster: Cluster, is_full_restart: bool) -> None:
    back_up_and_restore(cluster)
    shard = get_status(cluster)["shards"][0]
    assert sorted(shard["replicas"]) == ERASED_NODE_IDS

    recover_erased_nodes(cluster, cluster.nodes if is_full_restart else ERASED_NODE_IDS)
    assert get_status(cluster)["shards"][0]["term"] > shard["term"]


@pytest.mark.parametrize(
    ("release", "survivor_counts"),
    [(None, {0, 1, 2, 3}), ("0.3", {0, 1, 2, 3}), ("0.3", {1})],
)
def test_emptied_controller_continues_above_the_id_of_a_lost_fork(
    cluster: Cluster, release: str | None, survivor_counts: set[int]
) -> None:
    """A shard with one surviving replica has no leader, so it cannot apply its last entry."""
    # A recovery skips fewer IDs by itself, and no topic has a high ID.
    lost_id, restore = 0, restart_on_copies if release else back_up_and_restore
    while lost_id < (1 << 29) + (1 << 20):
        restore(cluster)
        name = f"after-{lost_id}"
        lost_id = create_fork(cluster, name)
    metadata = AdminClient({"bootstrap.servers": cluster.bootstrap_servers}).list_topics(
        "orders", 30
    )
    partitions = [
        partition.id
        for partition in metadata.topics["orders"].partitions.values()
        if len(set(partition.replicas).difference(ERASED_NODE_IDS)) in survivor_counts
    ]
    assert partitions
    with forklog.Client(cluster.bootstrap_servers) as client, client.get_topic(name) as fork:
        for partition in partitions:
            fork.append_record("lost", partition=partition)

    for node in cluster.nodes.values():
        node.command[0] = str(get_binary())
    recover_erased_nodes(cluster, cluster.nodes)
    assert create_fork(cluster, "new") > lost_id
