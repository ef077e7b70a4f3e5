"""A link whose source and target split their shards."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import Cluster, run_cluster
from support.links import (
    commit_offsets,
    create_topic,
    fetch_offset,
    open_link,
    open_producer,
    produce_records,
    read_contents,
)
from support.waiting import TIMEOUT_S, wait_until

PARTITION_COUNT, GROUP_COUNT = 6, 8


def start_split(cluster: Cluster, shard_id: int) -> None:
    """Each split leaves its parent one partition."""
    option = f"--first-partition={shard_id + 1}"
    cluster.run_command("cluster", "split-shard", str(shard_id), option)


def wait_for_split(cluster: Cluster) -> None:
    wait_until(lambda: not cluster.get_status()["moves"], "the split", interval_s=0.1)
    cluster.wait_until_healthy()


def test_copy_and_groups_are_equal_after_splits_and_kills(tmp_path: Path, name: str) -> None:
    (tmp_path / "source").mkdir()
    (tmp_path / "target").mkdir()
    with (
        run_cluster(tmp_path / "source", ["initial_shard_count=1"], node_count=1) as source,
        run_cluster(tmp_path / "target", ["initial_shard_count=1"]) as target,
        open_link(source, target, name) as link,
        ThreadPoolExecutor() as executor,
    ):
        create_topic(source, name, PARTITION_COUNT)
        produce_records(source, name, 20, range(PARTITION_COUNT))
        link.create()
        link.start_process()
        link.wait_for_partitions("end_offset", [20] * PARTITION_COUNT)
        is_finished = threading.Event()

        def produce_continuously() -> None:
            producer = open_producer(source)
            for index in itertools.takewhile(
                lambda _: not is_finished.wait(0.002), itertools.count()
            ):
                producer.produce(name, f"{index}-" * 50, partition=index % PARTITION_COUNT)
                producer.poll(0)
            assert producer.flush(TIMEOUT_S) == 0

        production = executor.submit(produce_continuously)
        try:
            for shard_id, node_id in enumerate(target.nodes):
                start_split(source, shard_id)
                start_split(target, shard_id)
                target.kill_nodes([node_id])
                target.restart_nodes([node_id])
                wait_for_split(source)
                wait_for_split(target)
        finally:
            is_finished.set()
        production.result()
        group_ids = [f"{name}-{index}" for index in range(GROUP_COUNT)]
        for offset, group_id in enumerate(group_ids):
            commit_offsets(source, group_id, name, {0: offset})
        start_split(target, len(target.nodes))
        assert link.run_command("cutover")["state"] == "cut_over"
        wait_for_split(target)
        expected = read_contents(source, name)
        assert len(expected) > 500 and read_contents(target, name) == expected
        offsets = [fetch_offset(target, group_id, name) for group_id in group_ids]
        assert offsets == list(range(GROUP_COUNT))
        produce_records(target, name, 1, range(PARTITION_COUNT))
        assert len(read_contents(target, name)) == len(expected) + PARTITION_COUNT
