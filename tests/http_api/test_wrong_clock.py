"""Retries of keyed appends, after the keys' mapping has changed under one wrong wall clock."""

import contextlib
import time
from pathlib import Path

import pytest

from support.clocks import ShiftedClocks
from support.cluster import Cluster

KEY_COUNT = 20
# A node that has first heard only the wrong clock leaves its time after 5 s.
STEP_CONFIRMATION_S = 6
REPORT_EXPIRY_S = 2


@pytest.mark.parametrize(
    ("lag_s", "change"),
    [
        (-7200, ["add-partitions", "orders", "--total=7"]),
        (7200, ["alter", "orders", "--config=partitioner=crc32"]),
    ],
)
def test_retry_finds_its_partition_after_a_change_under_a_wrong_clock(
    tmp_path: Path, lag_s: int, change: list[str]
) -> None:
    with contextlib.closing(Cluster(tmp_path, {"initial_shard_count": 3})) as cluster:
        cluster.create_nodes(3)
        clocks = ShiftedClocks(tmp_path, ["REALTIME"])
        clocks.preload_library(cluster.nodes[1])
        clocks.set_lag_ns(lag_s * 10**9)
        cluster.initialize()
        cluster.create_topic("orders", 2, "partitioner=murmur2")
        api = cluster.open_failover_http([2])

        def append_record(key: str) -> object:
            body = {"records": [{"key": key, "timestamp_ms": 1}]}
            headers = {"Idempotency-Key": key}
            return api.fetch_json("POST", "/v1/topics/orders/records", body, headers)

        expected = {key: append_record(key) for key in map(str, range(KEY_COUNT))}
        time.sleep(STEP_CONFIRMATION_S)
        cluster.run_command("topic", "add-partitions", "orders", "--total=5", node_ids=[2])
        # Two clocks have no median.
        cluster.kill_nodes([3])
        time.sleep(REPORT_EXPIRY_S)
        cluster.run_command("topic", *change, node_ids=[2])
        clocks.set_lag_ns(0)
        # The expiry time has then left the slow clock.
        time.sleep(STEP_CONFIRMATION_S + REPORT_EXPIRY_S if lag_s > 0 else 0)
        assert {key: append_record(key) for key in expected} == expected
