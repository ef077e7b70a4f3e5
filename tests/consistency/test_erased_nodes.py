"""A node that has lost its disk confirms no map until the controller or its peers have."""

import contextlib
import shutil
import time
from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.raw import Connection, RawClient, build_metadata
from support.waiting import wait_until

# The erased node takes its peer's map within this time, and would store it.
OBSERVATION_S = 3


def test_restart_does_not_confirm_an_old_map(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        cluster.create_topic("orders", 2)
        cluster.wait_until_healthy()
        cluster.stop_nodes([3])
        cluster.run_command("topic", "add-partitions", "orders", "--total=6")
        cluster.kill_nodes([1, 2])
        shutil.rmtree(cluster.nodes[2].data_dir)
        cluster.start_nodes([2, 3])
        time.sleep(OBSERVATION_S)
        cluster.kill_nodes([2])
        cluster.start_nodes([2])

        def count_partitions() -> int | None:
            address = cluster.nodes[3].kafka_address
            with (
                contextlib.suppress(OSError, AssertionError),
                contextlib.closing(Connection(address)) as connection,
            ):
                return len(connection.call(build_metadata("orders")).topics[0].partitions)
            return None

        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            assert not count_partitions()
            time.sleep(0.05)
        cluster.start_nodes([1])
        assert wait_until(count_partitions, "the topic's metadata") == 6


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replica_that_was_rebuilt_without_the_controller_counts_for_appends(
    tmp_path: Path, is_restarted: bool
) -> None:
    replica_ids = [5, 6, 7]
    settings = ["initial_shard_count=7", "balancing_enabled=false"]
    with run_cluster(tmp_path, settings, node_count=7) as cluster:
        cluster.create_topic("orders", 7)
        cluster.wait_until_healthy()
        assert sorted(cluster.get_status()["controller_replicas"]) == [1, 2, 3]
        partitions = RawClient(cluster).describe_topic("orders").partitions
        index = next(p.partition_index for p in partitions if set(p.replica_nodes) == {5, 6, 7})
        http = cluster.open_failover_http([5])
        cluster.kill_nodes([1, 2, 3, 4, 6])
        shutil.rmtree(cluster.nodes[6].data_dir)
        http.append_values("orders", ["before"], index)

        def is_in_sync() -> bool:
            shards = cluster.get_status([5])["shards"]
            return any(sorted(shard["in_sync_replicas"]) == replica_ids for shard in shards)

        wait_until(lambda: not is_in_sync(), "the loss of node 6")
        cluster.start_nodes([6])
        wait_until(is_in_sync, "the replica of node 6")
        wait_until(Path(cluster.nodes[6].data_dir, "cluster-map").exists, "the map of node 6")
        assert Path(cluster.nodes[6].data_dir, "cluster-map-unconfirmed").exists()
        cluster.kill_nodes([7])
        if is_restarted:
            cluster.kill_nodes([6])
            cluster.start_nodes([6])
        # Longer than a lease that node 7 has granted.
        time.sleep(1)
        http.append_values("orders", ["after"], index)
