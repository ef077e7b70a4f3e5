"""A link whose forklog source loses records in a forced recovery."""

import signal
import time
from pathlib import Path

from support.cluster import Cluster, run_cluster
from support.links import create_topic, open_link, produce_records, read_contents
from support.releases import get_release_binary
from support.waiting import wait_until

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
        status = source.get_status()
        voter_ids = set(status["controller_replicas"])
        shards = (set(shard["replicas"]) for shard in status["shards"])
        replica_ids = max(shards, key=lambda node_ids: len(node_ids - voter_ids))
        lost_ids = sorted(replica_ids - voter_ids)[:2]
        [survivor_id] = replica_ids.difference(lost_ids)
        source.kill_nodes([survivor_id])
        produce_records(source, name, 10, PARTITIONS)
        process = link.start_process()
        expected = link.wait_for_equal_contents()
        process.send_signal(signal.SIGSTOP)
        # The pending fetch ends without an error after 500 ms.
        time.sleep(1)
        source.kill_nodes(lost_ids)
        source.start_nodes([survivor_id])
        options = [f"--lost-nodes={lost_ids[0]},{lost_ids[1]}", "--accept-data-loss"]
        options += [f"--survivors={i}" for i in source.storage_nodes if i not in lost_ids]

        def try_recovery() -> bool:
            result = source.attempt_command("cluster", "recover", *options, node_ids=[survivor_id])
            return result.returncode == 0

        wait_until(try_recovery, "the recovery", interval_s=0.5)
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


def test_link_stops_after_a_recovery_whose_last_copied_offset_is_compacted(
    tmp_path: Path, target: Cluster, name: str
) -> None:
    with (
        run_cluster(tmp_path, ["initial_shard_count=1"]) as source,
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
