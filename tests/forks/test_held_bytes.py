"""The bytes that forks hold on the disks."""

import os
from pathlib import Path

from support.cluster import run_cluster
from support.usage import sum_metric
from support.waiting import wait_until

RECORD_COUNT, RECORD_BYTES = 10, 20_000


def test_tails_count_before_they_are_sealed(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["segment_size_kb=65536"], node_count=1) as cluster:
        api = cluster.open_http(1)
        cluster.create_topic("orders", 1)
        api.create_fork("draft", "orders")
        values = [os.urandom(RECORD_BYTES // 2).hex() for _ in range(RECORD_COUNT)]
        for name in ("orders", "draft"):
            api.append_values(name, values)

        def count_held_records() -> float:
            return sum_metric(cluster.nodes, "fork_held_bytes") // RECORD_BYTES

        wait_until(lambda: count_held_records() == RECORD_COUNT, "the size of the fork's tail")
        cluster.run_command("fork", "drop", "draft")
        wait_until(lambda: count_held_records() == 0, "the deletion of the fork's tail")
