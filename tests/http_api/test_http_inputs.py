"""The HTTP API refuses every parameter, header and body that it would ignore."""

import re
from collections.abc import Iterator
from typing import Any

from support.clients import ConfluentClient
from support.http import HttpClient, get_records_path

INVALID = (400, "invalid_argument")
NOT_FOUND = (404, "not_found")


def iterate_operations(api: HttpClient, name: str) -> Iterator[tuple[str, str, Any]]:
    """Yields the method, a path with `name`, and the OpenAPI description of each route."""
    for template, operations in api.fetch_json("GET", "/openapi.json")["paths"].items():
        path = template.format(name=name, index=0)
        yield from ((method.upper(), path, item) for method, item in operations.items())


def test_every_route_refuses_what_it_would_ignore(api: HttpClient, topic: str, fork: str) -> None:
    api.create_fork(fork, topic)
    for method, path, operation in [*iterate_operations(api, fork), ("POST", "/mcp", {})]:
        response = api.send_request(method, path, unknown="true")
        assert response.get_error() == INVALID and b"unknown" in response.body, (method, path)
        if operation:
            response = api.send_request(method, path, {"unknown": True})
            assert response.get_error() == INVALID, (method, path)
        header_names = ["Forklog-Expected-Fork", "If-Match"]
        if not (method == "POST" and path.endswith("/records")):
            header_names.append("Idempotency-Key")
        if (method == "GET" and fork not in path) or path == "/mcp":
            header_names.append("Forklog-Expected-Id")
        for header_name in header_names:
            headers = {header_name: "1", "Forklog-Request-Id": "1"}
            message = api.send_request(method, path, None, headers).body.decode()
            assert re.search(f"not take the header {header_name}", message, re.I), (method, path)
    api.fetch_json("DELETE", f"/v1/forks/{fork}?", {})


def test_header_name_that_is_not_utf8_is_refused(api: HttpClient, topic: str) -> None:
    headers = [{"key": "valid", "value": {"base64": "/wA="}}, {"key": {"base64": "/wA="}}]
    body = {"records": [{"value": "a", "headers": headers}], "expected_offset": 0}
    response = api.send_request("POST", get_records_path(topic), body)
    assert response.get_error() == INVALID
    assert b"records[0].headers[1].key is not valid UTF-8" in response.body
    assert api.read_values(topic) == []


def test_dry_run_in_the_query_promotes_nothing(
    api: HttpClient, confluent: ConfluentClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    fork_id = api.create_fork(fork, name)["id"]
    api.append_values(fork, ["what-if"])
    path = f"/v1/forks/{fork}/promote"
    assert api.send_request("POST", path, dry_run="true").get_error() == INVALID
    body, headers = {"expected_fork_id": fork_id}, {"Forklog-Expected-Id": str(fork_id + 1)}
    assert api.send_request("POST", path, body, headers).get_error() == INVALID
    assert api.read_values(name) == []


def test_expected_id_binds_reads_appends_and_the_parent_of_a_fork(
    api: HttpClient, topic: str, fork: str
) -> None:
    old_id = api.create_fork(fork, topic)["id"]
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    new_id = api.create_fork(fork, topic, reuse_name=True)["id"]
    requests = [
        ("POST", get_records_path(fork), {"records": [{"value": "a"}], "expected_offset": 0}),
        ("GET", get_records_path(fork), None),
        ("GET", f"{get_records_path(fork)}/stream", None),
        ("GET", f"/v1/topics/{fork}", None),
        ("GET", f"/v1/topics/{fork}/search?key=a", None),
        ("POST", "/v1/forks", {"name": f"{fork}-child", "parent": fork}),
    ]
    for request in requests:
        response = api.send_request(*request, {"Forklog-Expected-Id": str(old_id)})
        assert response.get_error() == NOT_FOUND, request
        api.fetch_json(*request, {"Forklog-Expected-Id": str(new_id)})
    response = api.send_request(*requests[-1], {"Forklog-Expected-Id": str(old_id)})
    assert response.get_error() == (409, "already_exists")


def test_expected_id_of_a_branch_creation_is_that_of_its_parent(
    api: HttpClient, topic: str, name: str
) -> None:
    body = {"name": name, "topics": [topic]}
    response = api.send_request("POST", "/v1/branches", body, {"Forklog-Expected-Id": "1"})
    assert response.get_error() == INVALID
    api.fetch_json("POST", "/v1/branches", body)
    parent_id = api.fetch_json("GET", f"/v1/branches/{name}")["id"]
    request = "POST", "/v1/branches", {"name": f"{name}-child", "parent": name}
    response = api.send_request(*request, {"Forklog-Expected-Id": str(parent_id + 1)})
    assert response.get_error() == NOT_FOUND
    api.fetch_json(*request, {"Forklog-Expected-Id": str(parent_id)})


def test_creation_with_a_request_id_finds_only_its_own_fork(
    api: HttpClient, topic: str, fork: str
) -> None:
    request = "POST", "/v1/forks", {"name": fork, "parent": topic}
    fork_id = api.fetch_json(*request, {"Forklog-Request-Id": "first"})["id"]
    for headers in [{"Forklog-Request-Id": "second"}, {}]:
        assert api.send_request(*request, headers).get_error() == (409, "already_exists")
    for header_name in ["Forklog-Request-Id", "Idempotency-Key"]:
        assert api.fetch_json(*request, {header_name: "first"})["id"] == fork_id
