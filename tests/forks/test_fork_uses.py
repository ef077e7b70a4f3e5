"""A request keeps each fork that it uses alive, until the last byte of its response."""

import contextlib
import http.client
import json
from collections.abc import Callable

import pytest

from support.clients import ConfluentClient
from support.http import HttpClient, get_records_path
from support.raw import RawClient, build_fetch
from support.waiting import TIMEOUT_S, wait_until

LEASE_MS = 2000
# One such batch exceeds the buffers of a socket that is not read.
VALUE_BYTES = 7_000_000
RECORD_COUNT = 3


@pytest.fixture
def large_topic(confluent: ConfluentClient, api: HttpClient, name: str) -> str:
    confluent.create_topic(name, 1, {"max.message.bytes": str(2 * VALUE_BYTES)})
    for _ in range(RECORD_COUNT):
        api.append_values(name, ["x" * VALUE_BYTES])
    return name


def check_fork_outlives_its_lease(
    api: HttpClient, fork: str, parent: str, use_fork: Callable[[], None] = lambda: None
) -> None:
    """An unused fork with a longer lease expires first. A description renews no lease."""
    api.create_fork(f"{fork}-unused", parent, lease_ms=2 * LEASE_MS)
    path = f"/v1/forks/{fork}"

    def has_unused_fork_expired() -> bool:
        use_fork()
        return api.send_request("GET", f"{path}-unused").status == 404

    wait_until(has_unused_fork_expired, "the expiry")
    assert api.send_request("GET", path).status == 200


def test_slowly_read_stream_keeps_its_fork(api: HttpClient, large_topic: str, fork: str) -> None:
    api.create_fork(fork, large_topic, lease_ms=LEASE_MS)
    with api.open_response("GET", get_records_path(fork) + "/stream") as stream:
        check_fork_outlives_its_lease(api, fork, large_topic)
        assert [json.loads(line)["offset"] for line in stream] == list(range(RECORD_COUNT))


def test_slowly_read_fetch_keeps_its_fork(
    api: HttpClient, raw: RawClient, large_topic: str, fork: str
) -> None:
    connection = raw.connect_leader(large_topic)
    api.create_fork(fork, large_topic, lease_ms=LEASE_MS)
    connection.send_requests(build_fetch(fork, 0))
    check_fork_outlives_its_lease(api, fork, large_topic)


def test_slowly_sent_append_keeps_its_fork(api: HttpClient, topic: str, fork: str) -> None:
    api.create_fork(fork, topic, lease_ms=LEASE_MS)
    body = json.dumps({"records": [{"value": "a"}], "expected_offset": 0}).encode()
    connection = http.client.HTTPConnection(api.address, timeout=TIMEOUT_S)
    with contextlib.closing(connection):
        connection.request("POST", get_records_path(fork), body[:1], {"Content-Length": len(body)})
        check_fork_outlives_its_lease(api, fork, topic)
        connection.send(body[1:])
        assert connection.getresponse().status == 200


def test_promotions_keep_the_fork_that_they_append_to(
    api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic, lease_ms=LEASE_MS, configs={"fork.promote.enable": "true"})
    child = api.create_fork(f"{fork}-child", fork)["name"]

    def promote_record() -> None:
        api.append_values(child, ["a"])
        assert api.fetch_json("POST", f"/v1/forks/{child}/promote", {})["status"] == "promoted"

    check_fork_outlives_its_lease(api, fork, topic, promote_record)
