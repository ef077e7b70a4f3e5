"""The documented change of `admin_password_hash`, which restarts the nodes one by one."""

import contextlib
import http.client
import json
import re
import ssl
from pathlib import Path

from support.cluster import Cluster, Node, run_cluster
from support.waiting import TIMEOUT_S, wait_until


def open_connection(node: Node) -> http.client.HTTPSConnection:
    context = ssl.create_default_context(cafile=node.ca_file)
    return http.client.HTTPSConnection(node.http_address, timeout=TIMEOUT_S, context=context)


def send_request(
    connection: http.client.HTTPSConnection, token: str, method: str, path: str, body: object = None
) -> int:
    """Returns the status."""
    content = None if body is None else json.dumps(body)
    connection.request(method, path, content, {"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    response.read()
    return response.status


def post_until_final(node: Node, token: str, path: str, body: object = None) -> int:
    def post_request() -> int | None:
        with contextlib.closing(open_connection(node)) as connection:
            status = send_request(connection, token, "POST", path, body)
        return status if status < 500 else None

    return wait_until(post_request, f"a final status of POST {path}")


def restart_with_new_hash(cluster: Cluster, node: Node, directory: Path) -> None:
    cluster.run_command("security", "init", f"--output-dir={directory}", "localhost")
    setting = f'admin_password_hash = "{(directory / "admin.hash").read_text().strip()}"'
    cluster.kill_nodes([node.node_id])
    config_path = Path(node.command[-1])
    config_path.write_text(re.sub("admin_password_hash.*", setting, config_path.read_text()))
    cluster.restart_nodes([node.node_id])


def test_promotion_does_not_run_after_its_retry_failed_on_a_new_hash(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=2"], is_secure=True) as cluster:
        token = Path(cluster.admin_token_file).read_text().strip()
        old_node, new_node = cluster.nodes[1], cluster.nodes[3]
        config = "--config=fork.promote.enable=true"
        cluster.run_command("topic", "create", "orders", "--partitions=1", config)
        cluster.run_command("fork", "create", "plan", "--parent=orders")
        records_path = "/v1/topics/plan/partitions/0/records"
        body = {"records": [{"value": "a"}], "expected_offset": 0}
        assert post_until_final(old_node, token, records_path, body) == 200
        restart_with_new_hash(cluster, new_node, tmp_path / "new-security")

        path, body = "/v1/forks/plan/promote", {"expected_record_count": 1}
        # Two attempts are delayed on connections that are older than the retry.
        connections = [open_connection(old_node) for _ in range(2)]
        for connection in connections:
            assert send_request(connection, token, "GET", "/v1/principal") == 200
        assert post_until_final(new_node, token, path, body) == 401
        for connection in connections:
            with contextlib.closing(connection):
                assert send_request(connection, token, "POST", path, body) == 503

        with contextlib.closing(open_connection(old_node)) as connection:
            parent_path = "/v1/topics/orders/partitions/0/records"
            connection.request("GET", parent_path, headers={"Authorization": f"Bearer {token}"})
            assert json.load(connection.getresponse())["records"] == []
        # A sender that still waits succeeds.
        assert post_until_final(old_node, token, path, body) == 200
