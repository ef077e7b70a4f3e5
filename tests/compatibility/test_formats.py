"""The binary opens each release's data directories. The simulator checks all their content."""

import tarfile
from pathlib import Path

import pytest
import zstandard

from support.backups import back_up_cluster, restore_cluster
from support.clients import ConfluentClient
from support.cluster import run_cluster

ARCHIVES = sorted((Path(__file__).parents[1] / "formats").glob("*[0-9].tar.zst"))


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_stock_client_reads_the_forks_of_a_release(
    archive: Path, is_restored: bool, tmp_path: Path
) -> None:
    with zstandard.open(archive) as stream, tarfile.open(fileobj=stream, mode="r|") as files:
        files.extractall(tmp_path / "cluster")
    if is_restored:
        restore_cluster(tmp_path / "cluster", back_up_cluster(tmp_path / "cluster"))
    with run_cluster(
        tmp_path, ["initial_shard_count=3"], confirms_disks=not is_restored
    ) as cluster:
        client = ConfluentClient(cluster.bootstrap_servers)
        for fork in ("checkpoint-pinning", "wal-pinning"):
            values = [record.value for record in client.read_topic(fork)]
            assert values == [b"record-%0193d" % index for index in (*range(15), *range(600, 605))]
