"""A one-node cluster with itself as `initial_nodes` serves from a disk that it distrusts."""

import contextlib
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from kafka.protocol.consumer import OffsetForLeaderEpochRequest

from support.cluster import Cluster, find_free_base_port, get_binary, start_process
from support.raw import RawClient, retry_request, split_batches
from support.waiting import wait_until


@contextlib.contextmanager
def run_node(directory: Path) -> Iterator[Cluster]:
    description_path = directory / "cluster.json"
    description_path.unlink(missing_ok=True)
    command = [str(get_binary()), "dev", "--nodes=1", f"--data-dir={directory}"]
    command += [f"--base-port={find_free_base_port()}", "--set=initial_shard_count=2"]
    with start_process(command, directory.with_suffix(".log")) as process:
        try:
            wait_until(description_path.exists, "cluster.json")
            yield Cluster(directory)
        finally:
            process.terminate()


@pytest.mark.parametrize("change", ["copy", "chmod"])
def test_one_node_serves_after_a_change_of_its_files(tmp_path: Path, change: str) -> None:
    directory = tmp_path / "original"
    with run_node(directory) as cluster:
        cluster.run_command("topic", "create", "orders", "--partitions=1")
        cluster.kill_nodes([1])
    if change == "copy":
        directory = shutil.copytree(directory, tmp_path / "copy")
    else:
        # Above the 2 s by which a WAL file's change time may follow its last record.
        time.sleep(3)
        subprocess.run(["chmod", "-R", "g+rw", directory], check=True)

    with run_node(directory) as cluster:
        names = [topic["name"] for topic in cluster.run_command("topic", "list")]
        assert names == ["orders"]
    assert "replicas will recover from peers" in (directory / "node-1.log").read_text()


def create_topic_with_records(directory: Path, name: str) -> int:
    """Returns the epoch of the topic, which has 3 records."""
    with run_node(directory) as cluster, contextlib.closing(RawClient(cluster)) as raw:
        cluster.run_command("topic", "create", name, "--partitions=1")
        raw.append_values(name, [b"0", b"1", b"2"])
        records = raw.connect_leader(name).fetch_partition(name, 0).records
        return split_batches(records)[0].leader_epoch


def find_epoch_end(raw: RawClient, name: str, epoch: int) -> int:
    entry_type = OffsetForLeaderEpochRequest.OffsetForLeaderTopic
    partition = entry_type.OffsetForLeaderPartition(leader_epoch=epoch)
    entries = [entry_type(topic=name, partitions=[partition])]
    request = OffsetForLeaderEpochRequest(version=3, replica_id=-1, topics=entries)
    leader = raw.connect_leader(name)
    return retry_request(lambda: leader.call(request).topics[0].partitions[0]).end_offset


def test_position_from_another_restore_of_the_same_backup_is_refused(tmp_path: Path) -> None:
    backup = tmp_path / "backup"
    create_topic_with_records(backup, "early")
    # Each restore draws its epochs at random.
    directories: dict[int, Path] = {}
    for index in range(5):
        directory = shutil.copytree(backup, tmp_path / f"restore-{index}")
        directories[create_topic_with_records(directory, "orders")] = directory
        if max(directories) - min(directories) > 1 << 17:
            break

    directory = directories[min(directories)]
    with run_node(directory) as cluster, contextlib.closing(RawClient(cluster)) as raw:
        assert find_epoch_end(raw, "orders", max(directories)) == 0

    # A far higher epoch of a known log with another name stays valid.
    directory = shutil.copytree(directory, tmp_path / "later-restore")
    other_epoch = create_topic_with_records(directory, "other")
    with run_node(directory) as cluster, contextlib.closing(RawClient(cluster)) as raw:
        assert find_epoch_end(raw, "orders", other_epoch) == 3
