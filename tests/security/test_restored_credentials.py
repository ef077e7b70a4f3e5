"""A backup does not show which of its credentials were revoked afterwards."""

import contextlib
import dataclasses
import http.client
import os
import shutil
import signal
from pathlib import Path

import pytest

from support.backups import run_checked_tool
from support.cluster import Cluster
from support.http import HttpClient, get_records_path
from support.waiting import wait_until


def open_api(cluster: Cluster, token: str) -> HttpClient:
    headers = {"Authorization": f"Bearer {token}"}
    return dataclasses.replace(cluster.open_failover_http([1]), headers=headers)


@pytest.mark.parametrize("keeps_credentials", [False, True])
def test_restore_revokes_credentials_and_shares(tmp_path: Path, keeps_credentials: bool) -> None:
    def read_status(token: str, name: str) -> int:
        return open_api(cluster, token).send_request("GET", get_records_path(name)).status

    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.enable_security()
        cluster.create_nodes(1)
        cluster.initialize()
        cluster.create_topic("orders", 1)
        token = cluster.run_command("user", "create", "reader", "--role=agent", "--read=*")["token"]
        admin = open_api(cluster, Path(cluster.admin_token_file).read_text().strip())
        admin.create_fork("shared", "orders")
        cluster.run_command("fork", "share", "shared", "--with=reader")
        branch = admin.fetch_json("POST", "/v1/branches", {"name": "trial", "topics": ["orders"]})
        cluster.stop_nodes([1])

        backup, directory = tmp_path / "backup", cluster.nodes[1].data_dir
        run_checked_tool("backup", "create", "--data-dir", directory, "--to", backup)
        arguments = ["--from", backup, "--plan", tmp_path / "restore.plan"]
        options = ["--keep-credentials"] if keeps_credentials else []
        output = run_checked_tool("restore", "plan", *arguments, *options)
        assert ("reset-password" in output) != keeps_credentials
        shutil.rmtree(directory)
        run_checked_tool("restore", "node", *arguments, "--node-id=1", "--data-dir", directory)
        cluster.restart_nodes([1])

        statuses = [read_status(item, "orders") for item in (token, branch["token"])]
        assert statuses == [200 if keeps_credentials else 401] * 2
        token = cluster.run_command("user", "reset-password", "reader")["token"]
        assert read_status(token, "orders") == 200
        assert (read_status(token, "shared") == 200) == keeps_credentials


def test_replay_node_that_was_paused_during_a_restore_serves_no_abandoned_grant(
    tmp_path: Path,
) -> None:
    def create_agent(name: str, topic: str) -> str:
        return cluster.run_command("user", "create", name, "--role=agent", f"--read={topic}")[
            "token"
        ]

    def read_status(token: str, name: str) -> int | None:
        api = HttpClient(replay_node.http_address, {"Authorization": f"Bearer {token}"}, ca_file)
        with contextlib.suppress(OSError, http.client.HTTPException):
            return api.send_request("GET", get_records_path(name)).status
        return None

    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.enable_security()
        cluster.create_nodes(1, replay_node_count=1)
        cluster.set_initial_nodes({1: cluster.storage_nodes[1].peer_address})
        cluster.start_nodes([1, 2])
        cluster.run_command("cluster", "init", node_ids=[1])
        cluster.wait_until_ready([1, 2])
        replay_node, ca_file = cluster.replay_nodes[2], cluster.ca_file
        cluster.create_topic("payroll", 1)
        alice, bob = create_agent("alice", "payroll"), create_agent("bob", "late")
        cluster.stop_nodes([1])
        backup, directory = tmp_path / "backup", cluster.storage_nodes[1].data_dir
        run_checked_tool("backup", "create", "--data-dir", directory, "--to", backup)
        cluster.restart_nodes([1])
        cluster.create_topic("late", 1)
        abandoned_reads = [(bob, "late"), (create_agent("carol", "payroll"), "payroll")]
        # The abandoned map's version exceeds that of the restored map.
        for index in range(10):
            cluster.run_command(
                "topic", "alter", "payroll", f"--config=retention.ms={10**9 + index}"
            )
        wait_until(lambda: all(read_status(*read) == 200 for read in abandoned_reads), "the reads")

        os.kill(replay_node.pid, signal.SIGSTOP)
        cluster.stop_nodes([1])
        arguments = ["--from", backup, "--plan", tmp_path / "restore.plan"]
        run_checked_tool("restore", "plan", *arguments, "--keep-credentials")
        shutil.rmtree(directory)
        run_checked_tool("restore", "node", *arguments, "--node-id=1", "--data-dir", directory)
        cluster.restart_nodes([1])
        cluster.run_command("topic", "create", "salaries", node_ids=[1])
        # The catalog passes its abandoned index.
        for index in range(40):
            open_api(cluster, alice).create_fork(f"task-{index}", "payroll")
        os.kill(replay_node.pid, signal.SIGCONT)

        def serves_restored_fork() -> bool:
            is_served = read_status(alice, "task-39") == 200
            assert 200 not in [read_status(*read) for read in abandoned_reads]
            return is_served

        assert 200 not in [read_status(*read) for read in abandoned_reads]
        wait_until(serves_restored_fork, "a fork of the restored cluster")
