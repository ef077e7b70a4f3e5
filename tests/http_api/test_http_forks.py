"""Forks over HTTP, and the OpenAPI document."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient


def test_fork_lifecycle(api: HttpClient, topic: str, fork: str) -> None:
    api.append_values(topic, ["a", "b", "c"])
    created = api.create_fork(fork, topic, offsets={"0": 2}, lease_ms=60_000)
    assert (created["name"], created["parent_name"], created["lease_ms"]) == (fork, topic, 60_000)
    api.append_values(fork, ["what-if"])
    description = api.fetch_json("GET", f"/v1/forks/{fork}")
    assert description["partitions"] == [
        {
            "partition": 0,
            "start_offset": 0,
            "fork_offset": 2,
            "end_offset": 3,
            "own_offset_count": 1,
            "own_record_count": 1,
        }
    ]
    assert description["expires_at_ms"] > description["created_at_ms"]
    assert description["pinned_bytes"] == 0
    assert description["throttle"]["is_throttled"] == bool(description["throttle"]["reasons"])
    assert api.fetch_json("POST", f"/v1/forks/{fork}/renew", {"lease_ms": -1})["lease_ms"] == -1
    assert api.send_request("DELETE", f"/v1/forks/{topic}").get_error()[0] == 400
    assert api.send_request("DELETE", f"/v1/forks/{fork}").status == 204
    assert api.send_request("GET", f"/v1/forks/{fork}").get_error() == (404, "not_found")
    assert api.read_values(topic) == ["a", "b", "c"]


def test_repeated_request_returns_the_same_fork(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    parent = api.create_fork(f"{fork}-parent", topic)["name"]
    body = {"name": fork, "parent": parent, "timestamp": "-2h", "partitions": [0]}
    clients = [HttpClient(node.http_address) for node in cluster.nodes.values()] * 2
    with ThreadPoolExecutor(len(clients)) as pool:
        responses = list(pool.map(lambda c: c.send_request("POST", "/v1/forks", body), clients))
    api.fetch_json("DELETE", f"/v1/forks/{parent}")
    responses.append(api.send_request("POST", "/v1/forks", body))
    assert sorted(response.status for response in responses) == [200] * 6 + [201]
    assert len({response.parse_json()["id"] for response in responses}) == 1
    response = api.send_request("POST", "/v1/forks", {"name": fork, "parent": topic})
    assert response.get_error() == (409, "already_exists")


def test_refuses_a_fork_point_outside_the_parent(api: HttpClient, topic: str, fork: str) -> None:
    body = {"name": fork, "parent": topic, "offsets": {"0": 5}}
    response = api.send_request("POST", "/v1/forks", body)
    assert response.get_error() == (400, "invalid_argument")
    assert "0 to 0" in response.parse_json()["error"]["message"]


def test_lists_in_pages(api: HttpClient, topic: str, fork: str) -> None:
    names = [api.create_fork(f"{fork}-{index}", topic)["name"] for index in range(5)]
    pages = [api.fetch_json("GET", "/v1/forks", topic=topic, limit=2)]
    while cursor := pages[-1]["next_cursor"]:
        pages.append(api.fetch_json("GET", "/v1/forks", topic=topic, limit=2, cursor=cursor))
    listed = [[entry["name"] for entry in page["forks"]] for page in pages]
    assert listed == [names[:2], names[2:4], names[4:]]
    page = api.fetch_json("GET", "/v1/topics", cursor=topic[:-1], limit=1)
    assert [entry["name"] for entry in page["topics"]] == [topic]


def test_diff(confluent: ConfluentClient, api: HttpClient, name: str, fork: str) -> None:
    confluent.create_topic(name, 4)
    for partition in range(4):
        api.append_values(name, ["shared", "later"], partition)
    parent = api.create_fork(f"{fork}-parent", name)["name"]
    api.create_fork(fork, parent, offsets={"0": 1}, partitions="0-2")
    api.append_values(fork, ["x", "y", "z"], 0)
    api.append_values(fork, ["own"], 3)
    api.append_values(parent, ["new"], 2)

    def read_changes(**query: int) -> tuple[list[object], int | None]:
        diff = api.fetch_json("GET", f"/v1/forks/{fork}/diff", **query)
        changes: list[object] = []
        for change in diff["partitions"]:
            sides = [change["fork"], change["parent"]]
            values = [side and [record["value"] for record in side["records"]] for side in sides]
            changes.append((change["partition"], change["fork_offset"], *values))
        return changes, diff["next_partition"]

    expected = [(0, 1, ["x", "y"], ["later"]), (2, 2, [], ["new"]), (3, 0, ["own"], None)]
    assert read_changes(record_limit=2) == (expected, None)
    assert read_changes(record_limit=2, own_only=True) == (expected[::2], None)
    assert read_changes(first_partition=1, partition_limit=1) == (expected[1:2], 3)
    assert read_changes(max_bytes=1) == ([(0, 1, ["x"], ["later"])], 2)
    diff = api.fetch_json("GET", f"/v1/forks/{fork}/diff", record_limit=0)
    assert (diff["fork_offset_count"], diff["parent_offset_count"]) == (4, 2)
    api.fetch_json("DELETE", f"/v1/forks/{parent}")
    assert read_changes() == ([(0, 1, ["x", "y", "z"], None), expected[2]], None)


def test_openapi_document_is_complete(api: HttpClient) -> None:
    document = api.fetch_json("GET", "/openapi.json")
    assert set(document["paths"]["/v1/topics/{name}/partitions/{index}/records"]) == {"get", "post"}
    references = set(re.findall(r"#/components/schemas/(\w+)", json.dumps(document)))
    assert references == set(document["components"]["schemas"])


def test_promotion(confluent: ConfluentClient, api: HttpClient, name: str, fork: str) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    api.create_fork(fork, name)
    api.append_records(fork, [{"key": "route", "value": "south"}])
    api.append_records(name, [{"key": "route", "value": "north"}])
    path = f"/v1/forks/{fork}/promote"
    response = api.send_request("POST", path)
    assert (response.status, response.parse_json()["conflict_count"]) == (409, 1)
    assert api.fetch_json("POST", path, {"check": "none", "dry_run": True})["status"] == "ready"
    for _ in range(2):
        assert api.fetch_json("POST", path, {"check": "none"})["status"] == "promoted"
    assert api.read_values(name) == ["north", "south"]


def test_branch(api: HttpClient, topic: str, fork: str) -> None:
    api.append_values(topic, ["shared"])
    branch = api.fetch_json("POST", "/v1/branches", {"name": fork, "topics": [topic]})
    assert "bootstrap.servers" in branch["kafka_config"]
    inside = HttpClient(api.address, {"Authorization": f"Bearer {branch['token']}"})
    inside.append_values(topic, ["what-if"])
    assert inside.read_values(topic) == api.read_values(f"{fork}:{topic}") == ["shared", "what-if"]
    assert api.read_values(topic) == ["shared"]
    assert fork in [entry["name"] for entry in api.fetch_json("GET", "/v1/branches")["branches"]]
    api.fetch_json("POST", f"/v1/branches/{fork}/renew", {"lease_ms": 60_000})
    assert api.fetch_json("GET", f"/v1/branches/{fork}")["lease_ms"] == 60_000
    api.fetch_json("DELETE", f"/v1/branches/{fork}")
    assert api.send_request("GET", f"/v1/branches/{fork}").get_error() == (404, "not_found")


def test_late_attempt_does_not_bring_back_a_dropped_fork(
    api: HttpClient, topic: str, fork: str
) -> None:
    body, headers = {"name": fork, "parent": topic}, {"Forklog-Request-Id": fork}
    assert api.send_request("POST", "/v1/forks", body, headers).status == 201
    assert api.send_request("DELETE", f"/v1/forks/{fork}").status == 204
    assert api.send_request("POST", "/v1/forks", body, headers).status == 404
    assert api.send_request("POST", "/v1/forks", {**body, "reuse_name": True}).status == 201
