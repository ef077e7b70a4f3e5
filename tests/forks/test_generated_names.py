"""Forks and branches whose creator gives no name."""

import re

from support.cluster import Cluster
from support.http import HttpClient


def test_command_generates_a_new_name_each_time(cluster: Cluster, topic: str) -> None:
    forks = {cluster.run_command("fork", "create", "--parent", topic)["name"] for _ in range(2)}
    assert len(forks) == 2
    assert forks == {fork["name"] for fork in cluster.run_command("fork", "list", "--topic", topic)}
    branch = cluster.run_command("branch", "create", "--topics", topic)["name"]
    child = cluster.run_command("fork", "create", "--parent", f"{branch}:{topic}")["name"]
    assert re.fullmatch(rf"branch-[0-9a-f]{{16}}\.{topic}-[0-9a-f]{{16}}", child)


def test_attempts_with_one_request_id_create_one_fork(cluster: Cluster, topic: str) -> None:
    apis = [HttpClient(node.http_address) for node in cluster.nodes.values()]
    headers, body = {"Forklog-Request-Id": topic}, {"parent": topic}
    names = {api.fetch_json("POST", "/v1/forks", body, headers)["name"] for api in apis}
    assert len(names) == 1
    other_caller = {**headers, "X-Client-Id": "agent-other"}
    for other_headers in ({}, {}, {"Forklog-Request-Id": f"{topic}-2"}, other_caller):
        names.add(apis[0].fetch_json("POST", "/v1/forks", body, other_headers)["name"])
    assert len(names) == 5


def test_attempts_with_one_request_id_create_one_branch(cluster: Cluster, topic: str) -> None:
    apis = [HttpClient(node.http_address) for node in cluster.nodes.values()]
    headers, body = {"Forklog-Request-Id": topic}, {"topics": [topic], "password": "p" * 24}
    assert len({api.fetch_json("POST", "/v1/branches", body, headers)["id"] for api in apis}) == 1


def test_empty_name_is_refused(api: HttpClient, topic: str) -> None:
    for path, body in (("/v1/forks", {"parent": topic}), ("/v1/branches", {"topics": [topic]})):
        response = api.send_request("POST", path, {"name": "", **body})
        assert response.get_error() == (400, "invalid_argument")
