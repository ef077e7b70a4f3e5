"""A drill and its original do not take each other for their successors."""

import contextlib
import http.client
import shutil
import threading
import time
from pathlib import Path

from support.backups import run_checked_tool
from support.cluster import Cluster
from support.http import get_records_path
from support.waiting import wait_until


def restore_nodes(cluster: Cluster, backup: Path, plan_name: str) -> None:
    arguments = ["--from", backup, "--plan", backup / plan_name]
    run_checked_tool("restore", "plan", *arguments)
    for node_id, node in cluster.nodes.items():
        shutil.rmtree(node.data_dir, ignore_errors=True)
        options = ["--node-id", node_id, "--data-dir", node.data_dir]
        run_checked_tool("restore", "node", *arguments, *options)


def test_drill_of_a_backup_from_before_a_restore_runs_beside_its_original(tmp_path: Path) -> None:
    backup, settings = tmp_path / "backup", {"initial_shard_count": 1}
    for name in ("original", "drill"):
        (tmp_path / name).mkdir()
    with (
        contextlib.closing(Cluster(tmp_path / "original", settings)) as original,
        contextlib.closing(Cluster(tmp_path / "drill", settings)) as drill,
    ):
        original.create_nodes(3)
        original.initialize()
        original.stop_nodes(original.nodes)
        for node in original.nodes.values():
            run_checked_tool("backup", "create", "--data-dir", node.data_dir, "--to", backup)
        restore_nodes(original, backup, "original.plan")
        original.restart_nodes(original.nodes)
        addresses = [drill.create_node(node_id).peer_address for node_id in original.nodes]
        drill.update_settings(seed_addresses=",".join(addresses))
        restore_nodes(drill, backup, "drill.plan")
        drill.restart_nodes(drill.nodes)
        for cluster in (drill, original):
            cluster.wait_until_healthy()


def test_move_to_the_prefix_of_a_drill_stops_no_node(tmp_path: Path) -> None:
    store, copy, backup = (tmp_path / name for name in ("store", "copy", "backup"))
    for name in ("store", "original", "drill"):
        (tmp_path / name).mkdir()

    def open_cluster(name: str, prefix: Path) -> contextlib.closing[Cluster]:
        settings = {"initial_shard_count": 1, "segment_size_kb": 64}
        cluster = Cluster(tmp_path / name, settings | {"object_store_url": f"file://{prefix}"})
        cluster.create_nodes(3)
        return contextlib.closing(cluster)

    with open_cluster("original", store) as original, open_cluster("drill", copy) as drill:
        original.initialize()
        original.create_topic("orders", 1)
        original.run_command("produce", "orders", input_text=f"{'x' * 1000}\n" * 500)
        wait_until(lambda: any(store.glob("*/*/*")), "an upload")
        original.stop_nodes(original.nodes)
        for node in original.nodes.values():
            run_checked_tool("backup", "create", "--data-dir", node.data_dir, "--to", backup)
        shutil.copytree(store, copy)

        restore_nodes(drill, backup, "drill.plan")
        drill.restart_nodes(drill.nodes)
        start_time = time.monotonic()
        drill.run_command("cluster", "claim-objects")
        # Nodes of a previous owner have this long to read the claim.
        assert time.monotonic() - start_time >= 10
        drill.stop_nodes(drill.nodes)

        original.restart_nodes(original.nodes)
        original.wait_until_healthy()
        original.run_text_command("cluster", "move-store", f"file://{copy}")
        original.stop_nodes([1])
        original.nodes[1].update_settings(object_store_url=f"file://{copy}")
        original.start_nodes([1])

        def is_copy_refused() -> bool:
            assert original.nodes[1].is_running()
            result = original.attempt_command("cluster", "status", "--json", node_ids=[1])
            return "another copy of it has claimed the prefix" in result.stdout

        wait_until(is_copy_refused, "node 1 to refuse the copy", interval_s=0.2)


def test_node_that_was_paused_during_a_claim_acknowledges_no_append(tmp_path: Path) -> None:
    store, backup = tmp_path / "store", tmp_path / "backup"
    for name in ("store", "original", "restored"):
        (tmp_path / name).mkdir()
    settings = {"initial_shard_count": 1, "object_store_url": f"file://{store}"}
    with (
        contextlib.closing(Cluster(tmp_path / "original", settings)) as original,
        contextlib.closing(Cluster(tmp_path / "restored", settings)) as restored,
    ):
        node = original.create_node(1)
        original.initialize()
        original.create_topic("orders", 1)
        wait_until(lambda: any(store.rglob("owner")), "the original's claim")
        original.stop_nodes([1])
        run_checked_tool("backup", "create", "--data-dir", node.data_dir, "--to", backup)
        original.restart_nodes([1])
        original.open_failover_http().append_values("orders", ["before"])
        node.pause()

        restored.create_node(1)
        restore_nodes(restored, backup, "restored.plan")
        restored.restart_nodes([1])
        restored.run_command("cluster", "claim-objects")

        # The request waits in the node's socket. The node can exit instead of answering.
        threading.Timer(0.5, node.resume).start()
        body, headers = {"records": [{"value": "old"}]}, {"Idempotency-Key": "old"}
        path = get_records_path("orders")
        with contextlib.suppress(ConnectionError, http.client.HTTPException):
            response = original.open_http(1).send_request("POST", path, body, headers)
            assert response.status != 200, response.body
        wait_until(lambda: not node.is_running(), "the old node's exit")
