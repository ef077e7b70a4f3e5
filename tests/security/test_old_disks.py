"""A node that starts on a copy of its disk does not undo a revocation."""

import contextlib
import dataclasses
import http.client
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import run_cluster
from support.http import HttpClient, get_records_path
from support.waiting import wait_until


def wait_for_final_status(api: HttpClient, path: str) -> int:
    def fetch_status() -> int | None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            status = api.send_request("GET", path).status
            return status if status != 503 else None
        return None

    return wait_until(fetch_status, "a final response", interval_s=0.002)


def test_dropped_user_reads_nothing_while_the_node_starts(tmp_path: Path) -> None:
    with run_cluster(tmp_path, is_secure=True) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_topic("orders", 1)
        for node_id, node in cluster.nodes.items():
            user, copy, path = f"reader-{node_id}", tmp_path / "copy", get_records_path("orders")
            token = cluster.run_command("user", "create", user, "--role=service", "--read=*")[
                "token"
            ]
            headers = {"Authorization": f"Bearer {token}"}
            api = dataclasses.replace(cluster.open_http(node_id), headers=headers)
            assert wait_for_final_status(api, path) == 200
            node.pause()
            shutil.copytree(node.data_dir, copy)
            node.resume()
            cluster.run_command("user", "drop", user)
            cluster.kill_nodes([node_id])
            shutil.rmtree(node.data_dir)
            copy.rename(node.data_dir)
            reads = [executor.submit(wait_for_final_status, api, path) for _ in range(3)]
            cluster.restart_nodes([node_id])
            assert [read.result() for read in reads] == [401] * len(reads)
            cluster.wait_until_healthy()
