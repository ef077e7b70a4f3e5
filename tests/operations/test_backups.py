"""A copy that `cp -al` makes of a stopped node neither disturbs the node nor changes later."""

import hashlib
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.clients import ConfluentClient, make_values
from support.cluster import Cluster, run_cluster
from support.waiting import wait_until

# Above the 2 s by which a WAL file's change time may follow its last record.
CHANGE_DELAY_S = 2.5
SETTINGS = [
    "initial_shard_count=1",
    "segment_size_kb=256",
    "wal_file_size_kb=256",
    "blob_min_batch_bytes=30000",
    "blob_min_rate_mb_s=0",
]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, SETTINGS) as running_cluster:
        yield running_cluster


def hash_files(directory: Path) -> dict[Path, bytes]:
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}


def test_linked_copy_needs_no_recovery_and_keeps_its_content(
    cluster: Cluster, confluent: ConfluentClient, tmp_path: Path
) -> None:
    data_dir, backup_dir = Path(cluster.nodes[1].data_dir), tmp_path / "backup"
    value_lengths = {"inline": 20_000, "blobs": 40_000}
    for topic in value_lengths:
        confluent.create_topic(topic)
    for _ in range(12):
        for topic, length in value_lengths.items():
            confluent.produce_values(topic, {0: [b"x" * length]})
    segment_paths = wait_until(
        lambda: sorted(data_dir.glob("segments/0/*.segment"))[:-1], "segments"
    )
    cluster.kill_nodes([3])
    cluster.kill_nodes([1], signal.SIGTERM)
    time.sleep(CHANGE_DELAY_S)
    subprocess.run(["cp", "-al", data_dir, backup_dir], check=True)
    expected_hashes = hash_files(backup_dir)

    # A recovery would need node 3.
    cluster.restart_nodes([1])
    confluent.delete_topic("inline")
    # The collection of the first topic punches holes in the segments that both share.
    time.sleep(6)
    confluent.delete_topic("blobs")
    wait_until(lambda: not any(map(Path.exists, segment_paths)), "the removal of the segments")
    assert hash_files(backup_dir) == expected_hashes


@pytest.mark.parametrize("stop_signal", [signal.SIGKILL, signal.SIGTERM])
def test_links_do_not_hide_a_restore_from_the_last_run(
    cluster: Cluster,
    confluent: ConfluentClient,
    topic: str,
    tmp_path: Path,
    stop_signal: signal.Signals,
) -> None:
    data_dir, copy_dir = Path(cluster.nodes[1].data_dir), tmp_path / "copy"
    shutil.copytree(data_dir / "shards/wal", copy_dir)
    time.sleep(CHANGE_DELAY_S)
    confluent.produce_values(topic, {0: make_values("a", 10)})
    cluster.kill_nodes([1], stop_signal)
    for path in copy_dir.glob("*.wal"):
        shutil.copy2(path, data_dir / "shards/wal")
    subprocess.run(["cp", "-al", data_dir, tmp_path / "backup"], check=True)

    cluster.restart_nodes([1])
    log = (cluster.directory / "restarted-node-1.log").read_text()
    assert "replicas will recover from peers" in log


def test_links_do_not_hide_a_restore_in_place(
    cluster: Cluster, confluent: ConfluentClient, topic: str, tmp_path: Path
) -> None:
    data_dir, copy_dir = cluster.nodes[1].data_dir, tmp_path / "copy"
    cluster.kill_nodes([1])
    shutil.copytree(data_dir, copy_dir)
    time.sleep(CHANGE_DELAY_S)
    cluster.restart_nodes([1])
    confluent.produce_values(topic, {0: make_values("a", 10)})
    cluster.kill_nodes([1])
    shutil.copytree(copy_dir, data_dir, dirs_exist_ok=True)
    subprocess.run(["cp", "-al", data_dir, tmp_path / "backup"], check=True)

    cluster.restart_nodes([1])
    log = (cluster.directory / "restarted-node-1.log").read_text()
    assert "the WAL's files were changed after its last record" in log


@pytest.mark.parametrize("script", ["chown -R $(id -u) .", "cp -al . ../links && rm -r ../links"])
def test_changed_attributes_after_a_clean_stop_need_no_recovery(
    cluster: Cluster, confluent: ConfluentClient, topic: str, script: str
) -> None:
    cluster.kill_nodes([3])
    cluster.kill_nodes([1], signal.SIGTERM)
    time.sleep(CHANGE_DELAY_S)
    subprocess.run(["sh", "-c", script], cwd=cluster.nodes[1].data_dir, check=True)

    # A recovery would need node 3.
    cluster.restart_nodes([1])
    confluent.produce_values(topic, {0: make_values("a", 10)})


@pytest.mark.parametrize("copy_options", ["-a", "-alf"])
def test_restore_in_place_of_a_clean_stop_is_detected(
    cluster: Cluster, tmp_path: Path, copy_options: str
) -> None:
    data_dir, copy_dir = cluster.nodes[1].data_dir, tmp_path / "copy"
    cluster.kill_nodes([1], signal.SIGTERM)
    subprocess.run(["cp", copy_options, data_dir, copy_dir], check=True)
    time.sleep(CHANGE_DELAY_S)
    cluster.restart_nodes([1])
    cluster.kill_nodes([1])
    subprocess.run(["cp", copy_options, "-T", copy_dir, data_dir], check=True)

    cluster.restart_nodes([1])
    log = (cluster.directory / "restarted-node-1.log").read_text()
    assert "the WAL's files were changed after its last record" in log
