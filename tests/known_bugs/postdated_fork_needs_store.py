#!/usr/bin/env python3
"""A topic's evicted history has a record that is dated an hour ahead. While the store is not
mounted, a fork by time cannot be created.

--control: no record is postdated.
"""

import time

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.http import create_random_value
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    objects = cluster.directory / "objects"
    objects.mkdir()
    cluster.update_settings(object_store_url=objects.as_uri())
    cluster.initialize()
    configs = ["local.retention.ms=0", "message.timestamp.after.max.ms=7200000"]
    cluster.create_topic("orders", 1, *configs)
    for index in range(12):
        timestamp_ms = get_time_ms() + (3_600_000 if index == 1 and not is_control else 0)
        record = {"value": create_random_value(100_000), "timestamp_ms": timestamp_ms}
        cluster.open_failover_http().append_records("orders", [record])
    wait_until(lambda: sum(path.is_file() for path in objects.rglob("*")) > 1, "an upload", 30)
    time.sleep(10)
    # The restart empties the caches.
    cluster.stop_nodes([1])
    cluster.restart_nodes([1])
    objects.rename(cluster.directory / "unmounted")
    objects.mkdir()
    arguments = (
        "fork",
        "create",
        "past",
        "--parent=orders",
        f"--at={timestamp_ms}",
        "--timeout=8s",
    )
    result = cluster.attempt_command(*arguments)
    if result.returncode:
        objects.rmdir()
        (cluster.directory / "unmounted").rename(objects)
        cluster.run_command(*arguments)
    return result.returncode, f"without the store, the command says {result.stderr.strip()!r}"


run_scenario(run_test, node_count=1, is_started=False, initial_shard_count=1, segment_size_kb=128)
