"""A promotion's node dies among the appends of a transaction, and another node repeats it."""

import contextlib
import json
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from support.cluster import Cluster, run_cluster
from support.http import create_random_value, get_records_path
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, replay_node_count=1) as cluster:
        cluster.create_topic("orders", 2, "fork.promote.enable=true")
        yield cluster


def read_last_values(cluster: Cluster, partition: int) -> list[Any]:
    api, path = cluster.open_http(1), get_records_path("orders", partition)
    page = api.fetch_json("GET", path, offset=-20, max_value_bytes=20)
    return [record["value"] for record in page["records"] if record["key"]]


def append_conflict(cluster: Cluster, fork: str) -> None:
    cluster.open_http(1).append_records("orders", [{"key": f"{fork}-1", "value": "late"}], 1)


def interrupt_promotion(
    cluster: Cluster, fork: str, padding_counts: list[int], wait_for_kill: Callable[[], None]
) -> Callable[[], str]:
    """Large records slow each partition. Returns a function that gets a repetition's status."""
    api, node_id = cluster.open_failover_http(cluster.storage_nodes), min(cluster.replay_nodes)
    api.create_fork(fork, "orders")
    producer, padding = start_producer(cluster, fork, log_level=0), create_random_value(500_000)
    producer.begin_transaction()
    for partition, padding_count in enumerate(padding_counts):
        for _ in range(padding_count):
            producer.produce(fork, padding, partition=partition)
        producer.produce(fork, fork, f"{fork}-{partition}", partition)
    producer.commit_transaction(TIMEOUT_S)
    path, headers = f"/v1/forks/{fork}/promote", {"Forklog-Request-Id": fork}
    wait_until(
        lambda: (
            cluster.open_http(node_id).send_request("POST", path, {"dry_run": True}).status == 200
        ),
        "the markers",
    )
    limits = {str(partition): count + 2 for partition, count in enumerate(padding_counts)}
    body = {"record_limits": limits}
    with contextlib.closing(cluster.open_http(node_id).open_connection()) as connection:
        connection.request("POST", path, json.dumps(body), headers)
        wait_for_kill()
        cluster.kill_nodes([node_id])

    def repeat_promotion() -> str:
        statuses = []

        def is_final() -> bool:
            statuses.append(
                api.send_request("POST", path, body, headers).parse_json().get("status")
            )
            return statuses[-1] not in (None, "incomplete")

        wait_until(is_final, "a final status")
        cluster.restart_nodes([node_id])
        return str(statuses[-1])

    return repeat_promotion


def test_repetition_reports_the_conflict_that_a_transaction_has_followed(
    own_cluster: Cluster,
) -> None:
    for delay_ms in (20, 60, 140, 300):
        fork = f"plan-{delay_ms}"

        def wait_for_kill(fork: str = fork, delay_ms: int = delay_ms) -> None:
            wait_until(lambda: fork in read_last_values(own_cluster, 0), fork, interval_s=0.002)
            append_conflict(own_cluster, fork)
            time.sleep(delay_ms / 1000)

        status = interrupt_promotion(own_cluster, fork, [0, 15], wait_for_kill)()
        values = read_last_values(own_cluster, 1)
        assert fork in values
        assert values[-1] == "late" or status == "promoted_with_conflict"


def test_repetition_splits_no_transaction(own_cluster: Cluster) -> None:
    delay_s = 0.03
    for index in range(8):
        fork = f"plan-{index}"
        repeat = interrupt_promotion(own_cluster, fork, [4, 4], lambda s=delay_s: time.sleep(s))
        append_conflict(own_cluster, fork)
        status = repeat()
        has_records = [fork in read_last_values(own_cluster, partition) for partition in range(2)]
        assert has_records == [status != "refused"] * 2
        # The delay converges on the start of the appends.
        delay_s *= 1.4 if status == "refused" else 0.7
