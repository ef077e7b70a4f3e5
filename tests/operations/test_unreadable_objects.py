"""`cluster status` while production cannot read its evicted records."""

import contextlib
from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.http import create_random_value, get_records_path
from support.usage import sum_metric, wait_until_evicted
from support.waiting import wait_until


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_status_names_the_cause_until_the_read_succeeds(tmp_path: Path, is_corrupt: bool) -> None:
    store, moved_store = tmp_path / "store", tmp_path / "moved"
    store.mkdir()
    settings = ["segment_size_kb=64", "local_retention_ms=0", f"object_store_url=file://{store}"]
    with run_cluster(tmp_path, settings, node_count=1) as cluster:
        cluster.create_topic("orders", 1)
        api = cluster.open_failover_http()
        for _ in range(10):
            api.append_values("orders", [create_random_value(50_000)])
        wait_until(lambda: cluster.get_status()["object_store"]["stored_bytes"], "an upload")
        wait_until_evicted(cluster)
        # It empties the caches.
        cluster.stop_nodes(cluster.nodes)
        cluster.restart_nodes(cluster.nodes)
        wait_until_evicted(cluster)
        api = cluster.open_http(1)
        paths = [path for path in store.rglob("*") if path.is_file() and path.parent != store]

        def toggle_fault() -> None:
            if is_corrupt:
                for path in paths:
                    path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
            elif store.is_dir():
                store.rename(moved_store)
                store.touch()
            else:
                store.unlink()
                moved_store.rename(store)

        def read_first_record() -> bool:
            return api.send_request("GET", get_records_path("orders"), limit=1).status == 200

        def is_reported() -> bool:
            assert not read_first_record()
            return cluster.get_status()["health"] == "unavailable"

        toggle_fault()
        wait_until(is_reported, "the report")
        problem = cluster.get_status()["problems"][0]
        assert "reads from the object store fail on node 1" in problem
        assert "offset 0 of partition 0 of orders" in problem
        assert ("is corrupt" if is_corrupt else "Not a directory") in problem
        toggle_fault()
        wait_until(read_first_record, "the read")
        wait_until(lambda: cluster.get_status()["health"] != "unavailable", "the report's end")


def test_failed_read_of_retention_leaves_the_cluster_available(tmp_path: Path) -> None:
    store = tmp_path / "store"
    store.mkdir()
    settings = ["segment_size_kb=64", "local_retention_ms=0", "object_manifest_chunks=2"]
    settings.append(f"object_store_url=file://{store}")
    with run_cluster(tmp_path, settings, node_count=1) as cluster:
        cluster.create_topic("orders", 1, "retention.ms=604800000")
        api = cluster.open_failover_http()
        for _ in range(40):
            api.append_values("orders", [create_random_value(70_000)])
        wait_until_evicted(cluster)

        def list_manifests() -> list[Path]:
            paths = []
            for path in store.glob("*/0/*"):
                # An upload renames its temporary file.
                with contextlib.suppress(FileNotFoundError):
                    if path.read_bytes().startswith(b"FLOGMNFT"):
                        paths.append(path)
            return paths

        # A node writes the next one after it has committed the first.
        wait_until(lambda: len(list_manifests()) > 2, "the manifests")
        cluster.stop_nodes(cluster.nodes)
        for path in list_manifests():
            path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
        cluster.restart_nodes(cluster.nodes)

        def count_failed_reads() -> float:
            return sum_metric(cluster.nodes, "object_damaged_reads_total")

        # Retention reads every 2 s, and a failure is reported after 2 s.
        wait_until(lambda: count_failed_reads() >= 4, "the reads of retention")
        status = cluster.get_status()
        assert status["health"] != "unavailable", status["problems"]
