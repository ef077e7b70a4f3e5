"""A node authorizes only from users that other nodes have confirmed."""

import contextlib
import dataclasses
import http.client
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import Cluster, run_cluster
from support.http import HttpClient, get_records_path
from support.raw import Connection, build_metadata
from support.waiting import wait_until

AGENT_LEASE_S = 5


def open_api(cluster: Cluster, node_id: int, token: str) -> HttpClient:
    headers = {"Authorization": f"Bearer {token}"}
    return dataclasses.replace(cluster.open_http(node_id), headers=headers)


def wait_for_status(api: HttpClient, path: str) -> int:
    def fetch_status() -> int | None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            return api.send_request("GET", path).status
        return None

    return wait_until(fetch_status, "a response")


def list_partitions(cluster: Cluster, node_id: int, token: str) -> list[object]:
    """Returns none if the node refuses the login or the request."""
    address = cluster.nodes[node_id].kafka_address
    with (
        contextlib.suppress(OSError, AssertionError),
        contextlib.closing(Connection(address, ca_file=cluster.ca_file)) as connection,
    ):
        connection.authenticate(*token.split(":", 1))
        return connection.call(build_metadata("orders")).topics[0].partitions
    return []


@pytest.mark.parametrize("initial_node_count", [3, 1])
def test_old_disk_alone_serves_no_dropped_user(tmp_path: Path, initial_node_count: int) -> None:
    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.enable_security()
        cluster.create_nodes(initial_node_count)
        cluster.initialize()
        node, copy = cluster.nodes[1], tmp_path / "copy"
        cluster.create_topic("orders", 1)
        token = cluster.run_command("user", "create", "former", "--role=admin")["token"]
        api = open_api(cluster, 1, token)
        wait_until(lambda: list_partitions(cluster, 1, token), "the user's first login")
        # It succeeds once each node has stored the user.
        cluster.run_command("user", "create", "other", "--role=service")
        cluster.run_command("user", "drop", "other")
        cluster.stop_nodes([1])
        shutil.copytree(node.data_dir, copy)
        new_ids = range(initial_node_count + 1, 4)
        for node_id in new_ids:
            peer = cluster.create_node(node_id, seed_addresses=node.peer_address)
            node.update_settings(seed_addresses=peer.peer_address)
        cluster.start_nodes([1, *new_ids])
        cluster.wait_until_healthy()
        cluster.run_command("user", "drop", "former")
        cluster.kill_nodes([1, 2, 3])
        shutil.rmtree(node.data_dir)
        copy.rename(node.data_dir)
        cluster.start_nodes([1])

        wait_until(lambda: cluster.attempt_command("cluster", "status").stdout, "admin's status")
        assert [wait_for_status(api, path) for path in ("/v1/cluster", "/metrics")] == [503, 503]
        assert list_partitions(cluster, 1, token) == []
        recovery = ["cluster", "recover", "--lost-nodes=2,3", "--survivors=1", "--accept-data-loss"]
        result = cluster.attempt_command(*recovery, "--timeout=3s", token=token, node_ids=[1])
        assert result.returncode == 1


def test_only_services_are_served_without_the_controller(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=5"], is_secure=True, node_count=5) as cluster:
        cluster.create_topic("orders", 5)
        tokens = {
            role: cluster.run_command("user", "create", role, f"--role={role}", "--read=*")["token"]
            for role in ("agent", "service")
        }
        admin_token = cluster.run_command("user", "create", "operator", "--role=admin")["token"]
        cluster.wait_until_healthy()
        partitions = cluster.run_command("topic", "describe", "orders")["partitions"]
        index = next(item["partition"] for item in partitions if {4, 5} <= set(item["replicas"]))
        path = get_records_path("orders", index)
        agent, service = (open_api(cluster, 4, token) for token in tokens.values())
        wait_until(lambda: wait_for_status(agent, path) == 200, "the agent's read")
        assert list_partitions(cluster, 4, tokens["agent"])
        # Nodes 4 and 5 cannot tell this from a cut, behind which the agent is dropped.
        cluster.kill_nodes([1, 2, 3])
        time.sleep(AGENT_LEASE_S)
        wait_until(lambda: wait_for_status(service, path) == 200, "the service's read")
        options = {"token": admin_token, "node_ids": [4]}
        recover = ["recover", "--lost-nodes=1,2,3", "--survivors=4,5", "--accept-data-loss"]
        # Each refusal takes seconds.
        with ThreadPoolExecutor() as executor:
            apis = [agent, open_api(cluster, 4, admin_token)]
            statuses = executor.map(lambda api: wait_for_status(api, path), apis)
            partition_lists = executor.map(
                lambda token: list_partitions(cluster, 4, token), [tokens["agent"], admin_token]
            )
            recovery = executor.submit(
                cluster.attempt_command, "cluster", *recover, "--timeout=4s", **options
            )
            wait_until(
                lambda: cluster.attempt_command("cluster", "status", **options).stdout, "the status"
            )
        assert (list(statuses), list(partition_lists)) == ([503, 503], [[], []])
        assert recovery.result().returncode == 1
