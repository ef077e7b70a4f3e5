#!/usr/bin/env python3
"""A topic's evicted history has a record that is dated an hour ahead. While the store is not
mounted, a fork by time cannot be created.

--control: no record is postdated.
"""

import signal
import time

from known_support import create_random_value, get_time_ms, run_scenario, wait_until


def run_test(cluster, is_control):
    objects = cluster.directory / "objects"
    cluster.create_topic("orders", 1, "local.retention.ms=0")
    for index in range(12):
        timestamp_ms = get_time_ms() + (3_600_000 if index == 1 and not is_control else 0)
        record = {"value": create_random_value(100_000), "timestamp_ms": timestamp_ms}
        cluster.append_records("orders", 0, [record])
    wait_until(lambda: sum(path.is_file() for path in objects.rglob("*")) > 1, 30, "an upload")
    time.sleep(10)
    # The restart empties the caches.
    cluster.stop_node(1, signal.SIGTERM)
    cluster.start_node(1)
    cluster.wait_until_ready()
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
    result = cluster.run_command(*arguments)
    if result.returncode:
        objects.rmdir()
        (cluster.directory / "unmounted").rename(objects)
        cluster.run_json(*arguments)
    return result.returncode, f"without the store, the command says {result.stderr.strip()!r}"


SETTINGS = ["initial_shard_count=1", "segment_size_kb=128"]
run_scenario(run_test, storage_count=1, store="file", settings=SETTINGS)
