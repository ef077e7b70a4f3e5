"""A storage node that lacks `admin_password_hash`, in a cluster that has it."""

import http.client
import shutil
import ssl
import subprocess
from pathlib import Path

from support.cluster import Node, run_cluster
from support.waiting import TIMEOUT_S


def get_anonymous_status(node: Node, path: str) -> int:
    context = ssl.create_default_context(cafile=node.ca_file)
    connection = http.client.HTTPSConnection(node.http_address, timeout=TIMEOUT_S, context=context)
    connection.request("GET", path)
    return connection.getresponse().status


def test_node_without_password_hash_serves_no_anonymous_client(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=2"], is_secure=True) as cluster:
        node = cluster.nodes[3]
        cluster.kill_nodes([3])
        config_path = Path(node.command[-1])
        config_path.write_text(config_path.read_text().replace("admin_password_hash", "#"))
        result = subprocess.run(
            node.command, capture_output=True, text=True, timeout=TIMEOUT_S, env={}
        )
        assert result.returncode == 1 and "admin_password_hash is not set" in result.stderr

        shutil.rmtree(node.data_dir)
        cluster.restart_nodes([3])
        for path in ["/v1/topics", "/metrics"]:
            assert get_anonymous_status(node, path) == 401
        command = [node.command[0], "topic", "create", "anonymous", "--timeout=1s"]
        command += [f"--bootstrap-server={node.kafka_address}", f"--ca-file={cluster.ca_file}"]
        assert subprocess.run(command, capture_output=True, env={}).returncode != 0
