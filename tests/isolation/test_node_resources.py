"""Agents and other processes use up a node's descriptors, connections or CPU time."""

import contextlib
import http.client
import os
import resource
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import Cluster, get_binary, run_cluster
from support.http import HttpClient
from support.raw import Connection, build_metadata
from support.waiting import TIMEOUT_S, wait_until


def test_idle_connections_leave_descriptors_for_storage(tmp_path: Path) -> None:
    descriptor_limit = 600
    wrapper = tmp_path / "forklog"
    wrapper.write_text(f'#!/bin/sh\nulimit -n {descriptor_limit}\nexec "{get_binary()}" "$@"\n')
    wrapper.chmod(0o755)
    with run_cluster(tmp_path, binary=wrapper) as cluster, contextlib.ExitStack() as cleanup:
        node, accepted_count = cluster.get_node(), 0
        assert resource.prlimit(node.pid, resource.RLIMIT_NOFILE)[1] == descriptor_limit
        for index in range(descriptor_limit // 2):
            connection = Connection(node.kafka_address, f"agent-{index}")
            cleanup.callback(connection.close)
            connection.send_requests(build_metadata("missing"))
            accepted_count += connection.receive_frame() is not None
        # Three quarters of the Kafka connections, which with HTTP get half of the descriptors.
        assert accepted_count == 180
        with contextlib.closing(Connection(node.kafka_address, "service")) as service:
            assert service.call(build_metadata("missing")).brokers


def test_agents_leave_http_connections_for_each_other_and_for_production(tmp_path: Path) -> None:
    with (
        run_cluster(tmp_path, ["max_connections=160"]) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        address = cluster.get_node().http_address

        def count_accepted_connections(client_id: str) -> int:
            statuses = []
            for _ in range(40):
                connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
                cleanup.callback(connection.close)
                connection.request("GET", "/v1/topics", headers={"X-Client-Id": client_id})
                response = connection.getresponse()
                response.read()
                statuses.append(response.status)
            assert set(statuses) == {200, 429}
            return statuses.count(200)

        assert [count_accepted_connections(name) for name in ("agent-a", "agent-b")] == [25, 5]
        for path in ("/healthz", "/v1/topics"):
            assert HttpClient(address).send_request("GET", path).status == 200
        cleanup.close()
        agent = HttpClient(address, {"X-Client-Id": "agent-a"})
        wait_until(lambda: agent.send_request("GET", "/v1/topics").status == 200, "a free slot")


def test_full_http_listener_closes_only_anonymous_connections(tmp_path: Path) -> None:
    with (
        run_cluster(tmp_path, ["max_connections=160"]) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        address = cluster.get_node().http_address
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
        cleanup.callback(connection.close)

        def get_topic_list_status() -> int:
            connection.request("GET", "/v1/topics")
            response = connection.getresponse()
            response.read()
            return response.status

        assert get_topic_list_status() == 200
        host, port = address.rsplit(":", 1)
        idle_sockets = [
            cleanup.enter_context(socket.create_connection((host, int(port)), TIMEOUT_S))
            for _ in range(60)
        ]
        assert HttpClient(address).send_request("GET", "/healthz").status == 200
        assert idle_sockets[0].recv(1) == b""
        assert get_topic_list_status() == 200


def list_fork_threads(cluster: Cluster) -> list[int]:
    tasks = Path(f"/proc/{cluster.get_node().pid}/task").iterdir()
    return [int(task.name) for task in tasks if (task / "comm").read_text() == "fork\n"]


def can_leave_idle_priority() -> bool:
    calls = [
        f"os.sched_setscheduler(0, os.SCHED_{p}, os.sched_param(0))" for p in ("IDLE", "OTHER")
    ]
    command = [sys.executable, "-c", "; ".join(["import os", *calls])]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def test_starved_fork_threads_get_normal_priority(tmp_path: Path) -> None:
    if not can_leave_idle_priority():
        pytest.skip("it needs CAP_SYS_NICE, or an RLIMIT_NICE of 20")
    with run_cluster(tmp_path) as cluster, contextlib.ExitStack() as cleanup:
        thread_ids, cores = list_fork_threads(cluster), {max(os.sched_getaffinity(0))}
        agent = HttpClient(cluster.get_node().http_address, {"X-Client-Id": "agent-a"})
        for _ in range(2):
            process = cleanup.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            cleanup.callback(process.kill)
            os.sched_setaffinity(process.pid, cores)
        for thread_id in thread_ids:
            os.sched_setaffinity(thread_id, cores)

        def has_normal_priority() -> bool:
            agent.fetch_json("GET", "/v1/cluster")
            return {os.sched_getscheduler(i) for i in thread_ids} == {os.SCHED_OTHER}

        wait_until(has_normal_priority, "normal priority of the fork threads")


def test_fork_threads_avoid_an_idle_priority_that_they_could_not_leave(tmp_path: Path) -> None:
    prefix = "prlimit --nice=0"
    if os.geteuid() == 0:
        prefix += " setpriv --bounding-set=-sys_nice --inh-caps=-sys_nice"
    wrapper = tmp_path / "forklog"
    wrapper.write_text(f'#!/bin/sh\nexec {prefix} "{get_binary()}" "$@"\n')
    wrapper.chmod(0o755)
    with run_cluster(tmp_path, binary=wrapper, node_count=1) as cluster:
        assert {os.sched_getscheduler(i) for i in list_fork_threads(cluster)} == {os.SCHED_BATCH}
