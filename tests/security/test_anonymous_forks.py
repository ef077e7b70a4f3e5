"""In a secured cluster, no fork of an anonymous agent follows a topic without a grant."""

import contextlib
import dataclasses
from pathlib import Path

from support.cluster import Cluster
from support.http import get_records_path

USER_NAME = "agent-planner"


def test_securing_a_cluster_confines_earlier_forks_and_branches(tmp_path: Path) -> None:
    with contextlib.closing(Cluster(tmp_path, {})) as cluster:
        cluster.create_nodes(1)
        cluster.initialize()
        cluster.create_topic("orders", 1)
        user = cluster.run_command("user", "create", USER_NAME, "--role=agent", "--read=orders")
        api = dataclasses.replace(cluster.open_failover_http(), headers={"X-Client-Id": USER_NAME})
        for name, parent, mode in [
            ("child", "orders", "continuous"),
            ("grandchild", "child", "continuous"),
            ("severed", "orders", "severed"),
            ("below-severed", "severed", "continuous"),
        ]:
            api.create_fork(name, parent, mode=mode)
        body = {"name": "trial", "topics": ["orders"], "mode": "continuous"}
        branch = api.fetch_json("POST", "/v1/branches", body)
        cluster.stop_nodes([1])
        cluster.enable_security()
        cluster.update_settings(**cluster.settings)
        cluster.nodes[1].ca_file = cluster.ca_file
        cluster.restart_nodes([1])

        def read_status(token: str, name: str) -> int:
            headers = {"Authorization": f"Bearer {token}"}
            api = dataclasses.replace(cluster.open_failover_http(), headers=headers)
            return api.send_request("GET", get_records_path(name)).status

        names = ["child", "grandchild", "severed", "below-severed"]
        assert [read_status(user["token"], name) for name in names] == [200] * 4
        cluster.run_command("user", "alter", USER_NAME, "--read=")
        assert [read_status(user["token"], name) for name in names] == [403, 403, 200, 200]
        assert read_status(branch["token"], "orders") == 401
        for name in ("child", "severed"):
            cluster.run_command("fork", "drop", name)
        assert [read_status(user["token"], name) for name in names[1::2]] == [403, 200]
