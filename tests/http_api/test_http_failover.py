"""HTTP appends and streams while nodes are killed."""

import contextlib
import http.client
import itertools
import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.http import HttpClient, Response, get_records_path
from support.waiting import wait_until

PARTITION_COUNT = 3


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("http-failover")) as cluster:
        yield cluster


def send_until_answered(clients: Iterator[HttpClient], *arguments: object) -> Response:
    responses: list[Response] = []

    def is_answered() -> bool:
        with contextlib.suppress(OSError, http.client.HTTPException):
            responses.append(next(clients).send_request("POST", *arguments))
        return bool(responses) and responses[-1].status not in (429, 503)

    wait_until(is_answered, "an answer to an append")
    return responses[-1]


def test_appends_exactly_once_across_failover(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 2 * PARTITION_COUNT)
    api.create_fork(fork, name)
    logs = list(itertools.product([name, fork], range(2 * PARTITION_COUNT)))
    counts, is_stopped = dict.fromkeys(logs, 0), threading.Event()

    def append_values(log: tuple[str, int]) -> None:
        """Sends each append twice, with a key in some partitions and an offset in the others."""
        clients = itertools.cycle(HttpClient(n.http_address) for n in cluster.nodes.values())
        while not is_stopped.is_set():
            offset, uses_key = counts[log], log[1] < PARTITION_COUNT
            body = {"records": [{"value": str(offset)}]}
            headers = {"Idempotency-Key": str(offset)} if uses_key else {}
            body |= {} if uses_key else {"expected_offset": offset}
            for _ in range(2):
                response = send_until_answered(clients, get_records_path(*log), body, headers)
                if response.status == 409 and not uses_key:
                    assert response.parse_json()["error"]["end_offset"] == offset + 1
                else:
                    assert response.parse_json().get("base_offset") == offset, response.body
            counts[log] += 1

    def wait_for_progress() -> None:
        earlier = dict(counts)
        wait_until(lambda: all(counts[log] > earlier[log] + 3 for log in logs), "appends")

    with ThreadPoolExecutor(len(logs)) as pool:
        writers = [pool.submit(append_values, log) for log in logs]
        try:
            for node_id in cluster.nodes:
                wait_for_progress()
                cluster.kill_nodes([node_id])
                wait_for_progress()
                cluster.restart_nodes([node_id])
        finally:
            is_stopped.set()
            for writer in writers:
                writer.result()
    for log in logs:
        assert api.read_values(*log) == [str(offset) for offset in range(counts[log])]
    first_request = {"records": [{"value": "0"}]}, {"Idempotency-Key": "0"}
    assert api.fetch_json("POST", get_records_path(fork), *first_request)["base_offset"] == 0


def test_stream_outlasts_its_leader(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    with contextlib.ExitStack() as stack:
        paths = [get_records_path(name, index) + "/stream" for index in range(PARTITION_COUNT)]
        streams = [stack.enter_context(api.open_response("GET", p, follow="true")) for p in paths]
        for node_id in (2, 3):
            cluster.kill_nodes([node_id])
            for partition, stream in enumerate(streams):
                request = {"records": [{"value": str(node_id)}]}, {"Idempotency-Key": str(node_id)}
                path = get_records_path(name, partition)
                send_until_answered(itertools.repeat(api), path, *request)
                assert json.loads(stream.readline())["value"] == str(node_id)
            cluster.restart_nodes([node_id])


def test_stream_of_a_branch_outlasts_the_controller(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    token = cluster.run_command("branch", "create", fork, "--topics", name)["token"]
    branch = HttpClient(api.address, {"Authorization": f"Bearer {token}"})
    paths = [get_records_path(name, index) for index in range(PARTITION_COUNT)]
    with contextlib.ExitStack() as stack:
        streams = [
            stack.enter_context(branch.open_response("GET", f"{path}/stream", follow="true"))
            for path in paths
        ]
        cluster.kill_nodes([2, 3])
        # The outage exceeds the 3 s for which one login waits for the controller.
        time.sleep(8)
        cluster.restart_nodes([2, 3])
        for path, stream in zip(paths, streams, strict=True):
            request = {"records": [{"value": "after"}]}, {"Idempotency-Key": "after"}
            send_until_answered(itertools.repeat(branch), path, *request)
            assert json.loads(stream.readline()).get("value") == "after"
