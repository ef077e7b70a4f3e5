"""A link whose forklog source loses records in a forced recovery."""

import signal
import time
from pathlib import Path

import pytest

from support.cluster import Cluster, run_cluster
from support.links import create_topic, open_link, open_producer, produce_records, read_contents
from support.recovery import choose_shard_majority, recover_shards
from support.releases import get_release_binary
from support.waiting import TIMEOUT_S, wait_until

PARTITIONS = range(3)


def test_paused_link_stops_after_a_forced_recovery_of_its_source(
    tmp_path: Path, target: Cluster, name: str
) -> None:
    settings = [f"initial_shard_count={len(PARTITIONS)}"]
    with (
        run_cluster(tmp_path, settings, node_count=6, replay_node_count=1) as source,
        open_link(source, target, name) as link,
    ):
        create_topic(source, name, len(PARTITIONS))
        produce_records(source, name, 10, PARTITIONS)
        link.create()
        source.wait_until_healthy()
        # The link reads the replay node, which keeps its connections if the controller is intact.
        lost_ids, survivor_id = choose_shard_majority(source)
        source.kill_nodes([survivor_id])
        produce_records(source, name, 10, PARTITIONS)
        process = link.start_process()
        expected = link.wait_for_equal_contents()
        process.send_signal(signal.SIGSTOP)
        # The pending fetch ends without an error after 500 ms.
        time.sleep(1)
        source.kill_nodes(lost_ids)
        source.start_nodes([survivor_id])
        recover_shards(source, lost_ids, survivor_id)
        produce_records(source, name, 30, PARTITIONS)
        contents = read_contents(source, name)
        states = [
            "following" if contents[i, 19] == expected[i, 19] else "stopped" for i in PARTITIONS
        ]
        assert "stopped" in states

        process.send_signal(signal.SIGCONT)
        link.wait_for_partitions("state", states)
        link.wait_for_partitions("end_offset", [20 if s == "stopped" else 50 for s in states])


def test_source_that_cannot_report_a_recovery_is_refused(
    tmp_path: Path, target: Cluster, name: str
) -> None:
    with (
        run_cluster(tmp_path, binary=get_release_binary("0.3"), node_count=1) as source,
        open_link(source, target, name) as link,
    ):
        create_topic(source, name)
        error = link.get_error("create", f"--source={source.bootstrap_servers}", f"--topics={name}")
        assert "a forklog cluster at protocol version 5" in error


@pytest.mark.parametrize("release", [None, "0.4"])
def test_link_stops_after_a_recovery_whose_last_copied_offset_is_compacted(
    tmp_path: Path, target: Cluster, name: str, release: str | None
) -> None:
    binary = get_release_binary(release) if release else None
    with (
        run_cluster(tmp_path, ["initial_shard_count=1"], binary=binary) as source,
        open_link(source, target, name) as link,
    ):

        def append_keys(node_id: int, *keys: str) -> None:
            records = [{"key": key, "value": "1"} for key in keys]
            source.open_failover_http([node_id]).append_records(name, records)

        source.create_topic(name, 1, "cleanup.policy=compact", "max.compaction.lag.ms=100")
        append_keys(1, "first")
        link.create()
        link.start_process()
        source.wait_until_healthy()
        source.stop_nodes([1])
        append_keys(2, "lost-1", "lost-2")
        link.wait_for_partitions("end_offset", [3])
        link.kill_processes()
        source.kill_nodes([2, 3])
        source.start_nodes([1])
        arguments = [
            "cluster",
            "recover",
            "--lost-nodes=2,3",
            "--survivors=1",
            "--accept-data-loss",
        ]
        wait_until(
            lambda: not source.attempt_command(*arguments, node_ids=[1]).returncode,
            "the recovery",
            interval_s=0.5,
        )
        append_keys(1, "new-1", "new-2", "new-2")
        wait_until(lambda: (0, 2) not in read_contents(source, name), "a pass", interval_s=0.5)
        link.start_process()
        link.wait_for_partitions("state", ["stopped"])
        assert "forced recovery" in link.list_partitions("stop_reason")[0]


@pytest.mark.parametrize("release", [None, "0.4"])
def test_unavailable_shard_of_the_source_stops_only_its_own_partitions(
    tmp_path: Path, target: Cluster, name: str, release: str | None
) -> None:
    binary, partitions = release and get_release_binary(release), range(6)
    settings = [f"initial_shard_count={len(partitions)}"]
    with (
        run_cluster(tmp_path, settings, binary=binary, node_count=6) as source,
        open_link(source, target, name) as link,
    ):
        create_topic(source, name, len(partitions))
        source.wait_until_healthy()
        # The marker of a transaction is a hole.
        producer = open_producer(source, transactional_id=name)
        producer.init_transactions(TIMEOUT_S)
        producer.begin_transaction()
        for partition in partitions:
            producer.produce(name, b"aborted", partition=partition)
        assert producer.flush(TIMEOUT_S) == 0
        producer.abort_transaction(TIMEOUT_S)
        produce_records(source, name, 1, partitions)
        link.create()
        lost_ids, _ = choose_shard_majority(source)
        shards = source.get_status()["shards"]
        available_count = sum(not set(shard["replicas"]).issuperset(lost_ids) for shard in shards)
        assert available_count > 0
        source.kill_nodes(lost_ids)
        link.start_process()

        def has_available_partitions() -> bool:
            return link.list_partitions("end_offset").count(3) >= available_count

        wait_until(has_available_partitions, "the available partitions", interval_s=0.2)
