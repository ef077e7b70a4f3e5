"""Compacted topics, their forks and their readers, on real nodes."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import confluent_kafka
import pytest

from fault_matrix.clients import build_debian_sarama_driver
from support.backups import back_up_cluster, restore_cluster
from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.http import HttpClient
from support.java import build_java_command
from support.raw import RawClient, build_batch, split_batches
from support.waiting import TIMEOUT_S, wait_until

CONFIGS = {"cleanup.policy": "compact", "max.compaction.lag.ms": "100"}


@pytest.fixture
def small_cluster(tmp_path: Path) -> Iterator[Cluster]:
    settings = ["initial_shard_count=1", "wal_file_size_kb=256", "segment_size_kb=64"]
    with run_cluster(tmp_path, settings) as cluster:
        cluster.create_topic("state", 1, *(f"{key}={value}" for key, value in CONFIGS.items()))
        yield cluster


def append_values(api: HttpClient, name: str, *values: str) -> None:
    """A value's first character is its key. A value of one character denotes a tombstone."""
    records = [{"key": value[0], "value": value if value[1:] else None} for value in values]
    api.append_records(name, records)


def wait_for_values(api: HttpClient, name: str, expected: list[str | None]) -> None:
    wait_until(lambda: api.read_values(name) == expected, "compaction", interval_s=0.2)


def test_forks_keep_their_records_and_have_exact_states(
    confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, configs={"cleanup.policy": "compact", "segment.ms": "1"})
    append_values(api, name, "a1", "b1", "a2", "c1", "b", "a3")
    time.sleep(3)
    confluent.create_fork(f"{name}-past", name, offsets="0:3")
    resource = confluent_kafka.admin.ConfigResource("topic", name)
    for key, value in (CONFIGS | {"delete.retention.ms": "1500"}).items():
        operation = confluent_kafka.admin.AlterConfigOpType.SET
        entry = confluent_kafka.admin.ConfigEntry(key, value, incremental_operation=operation)
        resource.add_incremental_config(entry)
    confluent.admin.incremental_alter_configs([resource])[resource].result(TIMEOUT_S)
    wait_for_values(api, name, ["c1", None, "a3"])
    api.create_fork(f"{name}-continuous", name, mode="continuous")
    inherited = api.read_values(f"{name}-continuous")
    append_values(api, f"{name}-continuous", "a4")
    append_values(api, name, "c2", "c3")
    api.create_fork(f"{name}-child", f"{name}-continuous")
    wait_for_values(api, name, ["a3", "c3"])

    assert api.read_values(f"{name}-past") == ["a1", "b1", "a2"]
    for fork in [f"{name}-continuous", f"{name}-child"]:
        assert api.read_values(fork) == [*inherited, "a4", "c2", "c3"]
    for configs in [{"fork.offsets": "0:3"}, {"fork.timestamp": "1"}]:
        with pytest.raises(confluent_kafka.KafkaException, match="is compacted"):
            confluent.create_topic(f"{name}-late", -1, {"fork.parent": name, **configs})
    assert [record["offset"] for record in api.search_records(name, key="a")] == [5]


def test_record_without_a_key_is_refused(
    confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    confluent.create_topic(name, configs=CONFIGS)
    batch = build_batch([b"value"], raw.allocate_producer_id())
    assert "has no key" in raw.connect_leader(name).produce_batch(name, batch).error_message


def test_retention_applies_only_with_delete(
    confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    for topic, policy in [(f"{name}-kept", "compact"), (name, "compact,delete")]:
        configs = CONFIGS | {"cleanup.policy": policy, "retention.ms": "7000"}
        confluent.create_topic(topic, configs=configs)
        append_values(api, topic, "a1", "b1", "a2")
    wait_for_values(api, name, ["b1", "a2"])
    wait_for_values(api, name, [])
    assert api.read_values(f"{name}-kept") == ["b1", "a2"]


def test_promotion_never_misses_a_purged_tombstone(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    configs = CONFIGS | {"delete.retention.ms": "0", "fork.promote.enable": "true"}
    confluent.create_topic(name, configs=configs)
    append_values(api, name, "a1")
    expected_texts = {"severed": "cannot be checked", "continuous": "KEY IN CONFLICT"}
    for mode in expected_texts:
        api.create_fork(f"{name}-{mode}", name, mode=mode)
        append_values(api, f"{name}-{mode}", "a2")
    append_values(api, name, "a", "b1")
    wait_for_values(api, name, ["b1"])
    for mode, expected_text in expected_texts.items():
        result = cluster.attempt_command("fork", "promote", f"{name}-{mode}", "--check=keys")
        assert expected_text in result.stdout + result.stderr
    assert api.read_values(name) == ["b1"]


def test_every_client_reads_a_compacted_topic(
    cluster: Cluster, confluent: ConfluentClient, raw: RawClient, name: str, tmp_path: Path
) -> None:
    confluent.create_topic(name, 3, CONFIGS)
    expected = []
    # kafkajs has no other codec.
    for codec in ["none", "gzip"]:
        for key in [f"{codec}-{index}" for index in range(3)]:
            values = [f"{key}={index}".encode() for index in range(50)]
            raw.append_values(name, values, key=key.encode(), codec=codec)
            expected.append(values[-1].decode())
    wait_for_values(HttpClient(cluster.get_node().http_address), name, expected)
    connection = raw.connect_leader(name)
    for offset in range(300):
        [batch] = split_batches(connection.fetch_partition(name, offset, max_bytes=1).records)
        assert offset <= list(batch)[-1].offset == batch.last_offset

    def read_lines(command: list[str], log_name: str) -> list[str]:
        with subprocess.Popen(
            [*command, cluster.bootstrap_servers, log_name, "classic", "earliest"],
            cwd=Path(__file__).parents[1] / "clients",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as process:
            return [process.stdout.readline().strip() for _ in expected]

    python = [sys.executable, "python/follow_log.py"]
    commands = [[*python, library] for library in ["confluent-kafka", "kafka-python", "aiokafka"]]
    commands += [build_java_command("FollowLog"), ["node", "kafkajs/follow_log.mjs"]]
    commands.append([build_debian_sarama_driver(tmp_path, "follow_log.go")])
    # A driver's group has the name of its log, so each reads a fork with the same base.
    forks = [f"{name}-{index}" for index in range(1, len(commands))]
    for fork in forks:
        confluent.create_fork(fork, name)
    with ThreadPoolExecutor() as executor:
        results = executor.map(read_lines, commands, [name, *forks])
        assert list(results) == [expected] * len(commands)


def test_disk_holds_only_the_current_base_and_what_forks_pin(small_cluster: Cluster) -> None:
    api = small_cluster.open_failover_http()

    def overwrite_keys() -> list[str | None]:
        for _ in range(40):
            values = [key + os.urandom(5000).hex() for key in "0123456789"]
            append_values(api, "state", *values)
        wait_for_values(api, "state", list(values))
        return list(values)

    def get_segment_bytes() -> int:
        paths = Path(small_cluster.get_node().data_dir).glob("**/segments/**/*")
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_blocks * 512 for path in paths)
        return 0

    forked_values = overwrite_keys()
    for index in range(50):
        api.create_fork(f"fork-{index}", "state")
    values = overwrite_keys()
    wait_until(lambda: 100_000 < get_segment_bytes() < 500_000, "the deletion of 8 MB")
    small_cluster.kill_nodes(small_cluster.nodes)
    small_cluster.restart_nodes(small_cluster.nodes)
    assert (api.read_values("fork-0"), api.read_values("state")) == (forked_values, values)


@pytest.mark.parametrize("method", ["restore", "forced recovery"])
def test_compaction_continues_after_a_recovery(small_cluster: Cluster, method: str) -> None:
    cluster, api = small_cluster, small_cluster.open_failover_http([2])
    append_values(api, "state", "a1", "b1", "a2")
    wait_for_values(api, "state", ["b1", "a2"])
    api.create_fork("early", "state")
    # With these entries, node 2 stores that the earlier ones are committed.
    cluster.create_topic("later", 1)
    append_values(api, "later", "a1")
    if method == "restore":
        cluster.stop_nodes(cluster.nodes)
        restore_cluster(cluster.directory, back_up_cluster(cluster.directory))
        cluster.restart_nodes(cluster.nodes)
    else:
        time.sleep(1)
        cluster.kill_nodes([2])
        lost_api = cluster.open_failover_http([1, 3])
        append_values(lost_api, "state", "a3")
        wait_for_values(lost_api, "state", ["b1", "a3"])
        cluster.kill_nodes([1, 3])
        cluster.start_nodes([2])
        command = ["cluster", "recover", "--lost-nodes=1,3", "--survivors=2", "--accept-data-loss"]
        wait_until(lambda: cluster.attempt_command(*command).returncode == 0, "the recovery")
    append_values(api, "state", "b2")
    wait_for_values(api, "state", ["a2", "b2"])
    api.create_fork("late", "state")
    assert (api.read_values("early"), api.read_values("late")) == (["b1", "a2"], ["a2", "b2"])
