"""A backup does not show which of its credentials were revoked afterwards."""

import contextlib
import dataclasses
import shutil
from pathlib import Path

import pytest

from support.backups import run_checked_tool
from support.cluster import Cluster
from support.http import HttpClient, get_records_path


def open_api(cluster: Cluster, token: str) -> HttpClient:
    headers = {"Authorization": f"Bearer {token}"}
    return dataclasses.replace(cluster.open_failover_http(), headers=headers)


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
