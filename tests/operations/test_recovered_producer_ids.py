"""A forced recovery repeats no producer ID of a burst."""

import contextlib
from pathlib import Path

import pytest

from support.cluster import Cluster, run_cluster
from support.raw import RawClient, retry_request
from support.waiting import wait_until

BURST_SIZE = 2000


def allocate_ids(
    cluster: Cluster, node_ids: list[int], indexes: range, is_transactional: bool
) -> set[int]:
    def find_leader() -> int | None:
        leader_id = cluster.get_status(node_ids)["shards"][0]["leader"]
        return leader_id if leader_id in node_ids else None

    def allocate_id(index: int) -> int:
        transactional_id = f"producer-{index}" if is_transactional else None
        return retry_request(lambda: connection.init_producer(transactional_id)).producer_id

    with contextlib.closing(RawClient(cluster)) as raw:
        connection = raw.connect_node(wait_until(find_leader, "the shard's leader"))
        return {allocate_id(index) for index in indexes}


@pytest.mark.parametrize("is_transactional", [False, True])
def test_forced_recovery_repeats_no_id_of_a_burst(tmp_path: Path, is_transactional: bool) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=1"]) as cluster:
        cluster.kill_nodes([3])
        earlier_ids = allocate_ids(cluster, [1, 2], range(BURST_SIZE), is_transactional)
        cluster.kill_nodes([1, 2])
        cluster.start_nodes([3])
        options = ["--lost-nodes=1,2", "--survivors=3", "--accept-data-loss"]
        wait_until(
            lambda: cluster.attempt_command("cluster", "recover", *options).returncode == 0,
            "the recovery",
        )
        later_ids = allocate_ids(cluster, [3], range(-10, 0), is_transactional)
        assert len(earlier_ids | later_ids) == BURST_SIZE + 10
