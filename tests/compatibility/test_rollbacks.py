"""A cluster can return to release 0.3 under `max_protocol_version=5`, and refuses it later."""

import contextlib
import json
import shutil
import signal
from pathlib import Path
from typing import Any

from support.cluster import Cluster, get_binary
from support.releases import get_release_binary
from support.waiting import wait_until

# Small segments, so that each release writes segments and checkpoints.
SETTINGS = {"initial_shard_count": 3, "segment_size_kb": 64, "max_protocol_version": 5}


def replace_binary(cluster: Cluster, node_id: int, binary: Path) -> None:
    cluster.kill_nodes([node_id], signal.SIGKILL if node_id % 2 else signal.SIGTERM)
    cluster.get_all_nodes()[node_id].command[0] = str(binary)
    cluster.restart_nodes([node_id])


def test_secure_cluster_returns_to_release_0_3_after_requests_with_new_options(
    tmp_path: Path,
) -> None:
    old_binary = get_release_binary("0.3")
    values = [f"{index}-{'x' * 500}" for index in range(600)]
    lines = "".join(f"{index}={value}\n" for index, value in enumerate(values))
    with contextlib.closing(Cluster(tmp_path, SETTINGS, old_binary)) as cluster:

        def run_command(arguments: str, **options: object) -> str:
            return cluster.run_text_command(*arguments.split(), **options)

        cluster.enable_security()
        cluster.create_nodes(3, replay_node_count=1)
        cluster.initialize()
        for node_id in cluster.get_all_nodes():
            replace_binary(cluster, node_id, get_binary())

        cluster.binary = get_binary()
        cluster.create_topic("shipments", 3, "cleanup.policy=delete")
        run_command("produce shipments --key-separator== --partitioner=fnv1a", input_text=lines)
        run_command("consume shipments --group=billing --until-end")
        run_command("branch create storm --topics=shipments --copy-groups=billing --reuse-name")
        run_command("fork create plan --parent=shipments --reuse-name")
        run_command("fork create draft --parent=plan")
        for arguments in (
            "topic alter shipments --partitioner=crc32",
            "topic create routes --config=message.timestamp.after.max.ms=5",
            "branch create past --topics=shipments --copy-groups=billing --at=-1s",
            "fork drop plan --recursive",
        ):
            assert "protocol version 6" in cluster.attempt_command(*arguments.split()).stderr
        run_command("fork drop plan")
        run_command("branch drop storm")

        cluster.binary = old_binary
        for node_id in cluster.get_all_nodes():
            replace_binary(cluster, node_id, old_binary)
        cluster.wait_until_healthy()
        for name in ("shipments", "draft"):
            assert sorted(run_command(f"consume {name} --until-end").split()) == sorted(values)
        assert run_command("consume shipments --group=billing --until-end") == ""


def test_nodes_of_release_0_3_exit_at_protocol_version_7(tmp_path: Path) -> None:
    with contextlib.closing(Cluster(tmp_path, SETTINGS, get_release_binary("0.3"))) as cluster:

        def get_status() -> Any:
            # The exit status is nonzero while a node is down.
            return json.loads(
                cluster.attempt_command("cluster", "status", "--json", node_ids=[1]).stdout
            )

        cluster.create_nodes(3, replay_node_count=2)
        cluster.initialize()
        cluster.update_settings(max_protocol_version=None)
        replace_binary(cluster, 1, get_binary())
        replace_binary(cluster, 2, get_binary())
        cluster.wait_until_healthy()
        cluster.stop_nodes([4])
        cluster.replay_nodes[5].pause()
        replace_binary(cluster, 3, get_binary())
        wait_until(lambda: get_status()["protocol_version"] == 7, "protocol version 7")
        # Release 0.3 cannot decode a cluster map with this topic.
        cluster.run_command("topic", "create", "shipments", node_ids=[1])

        cluster.replay_nodes[5].resume()
        cluster.create_node(6, seed_addresses=cluster.storage_nodes[1].peer_address)
        cluster.stop_nodes([3])
        shutil.rmtree(cluster.storage_nodes[3].data_dir)
        cluster.storage_nodes[3].command[0] = str(cluster.binary)
        cluster.start_nodes([3, 4, 6])

        nodes = cluster.select_nodes([3, 4, 5, 6])
        wait_until(lambda: not any(node.is_running() for node in nodes), "the old nodes to exit")
        for node in nodes:
            assert "uses protocol version 7" in cluster.get_log_path(node.node_id).read_text()
        assert 6 not in [node["node_id"] for node in get_status()["nodes"]]


def test_copied_disks_are_confirmed_at_protocol_version_5(tmp_path: Path) -> None:
    with contextlib.closing(Cluster(tmp_path, SETTINGS)) as cluster:
        cluster.create_nodes(3)
        cluster.initialize()
        cluster.create_topic("shipments", 1)
        cluster.run_text_command("produce", "shipments", input_text="loaded\n")
        cluster.stop_nodes(cluster.nodes)
        for node in cluster.nodes.values():
            node.update_settings(data_dir=shutil.copytree(node.data_dir, f"{node.data_dir}-copy"))
        cluster.start_nodes(cluster.nodes)
        log_paths = [cluster.get_log_path(node_id) for node_id in cluster.nodes]
        wait_until(
            lambda: all("confirm-disks" in path.read_text() for path in log_paths),
            "each node to require a confirmation",
        )

        wait_until(
            lambda: cluster.run_command("cluster", "confirm-disks")["node_ids"] == [1, 2, 3],
            "the confirmation of all nodes",
        )

        cluster.wait_until_healthy()
        assert cluster.run_text_command("consume", "shipments", "--until-end") == "loaded\n"
