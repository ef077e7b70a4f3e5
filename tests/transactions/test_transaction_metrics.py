"""The metrics of transaction coordinators."""

from functools import partial
from pathlib import Path

from support.cluster import run_cluster
from support.transactions import start_producer, write_value
from support.usage import sum_metric
from support.waiting import TIMEOUT_S, wait_until


def test_each_transaction_counts_once(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=3"]) as cluster:
        cluster.create_topic("orders", 1)
        get_metric = partial(sum_metric, cluster.nodes)
        producer = start_producer(cluster, "writer")
        for end_transaction in [producer.commit_transaction] * 4 + [producer.abort_transaction]:
            write_value(producer, "orders", b"ended")
            end_transaction(TIMEOUT_S)
        write_value(producer, "orders", b"fenced")
        wait_until(lambda: get_metric("oldest_transaction_age_seconds") > 1, "the age")
        assert get_metric("open_transactions") == 1

        successor = start_producer(cluster, "writer", **{"transaction.timeout.ms": 2000})
        write_value(successor, "orders", b"abandoned")
        wait_until(lambda: get_metric("timed_out_transactions_total"), "the timeout")
        wait_until(lambda: get_metric("oldest_transaction_age_seconds") == 0, "the age's reset")
        names = ["committed", "aborted", "timed_out", "open"]
        assert [get_metric(f"{name}_transactions") for name in names] == [4, 3, 1, 0]
