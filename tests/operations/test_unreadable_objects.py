"""`cluster status` while production cannot read its evicted records."""

from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.http import create_random_value, get_records_path
from support.usage import wait_until_evicted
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
