#!/usr/bin/env python3
"""The store's mount becomes read-only on a shard's leader alone. It keeps leading, so the objects
of a deleted topic remain, although both followers could delete them.

--control: the mount becomes read-only on a follower.
"""

import contextlib
import subprocess
import time

from known_support import create_random_value, run_scenario, wait_until

OBSERVATION_S = 40


def run_test(cluster, is_control):
    cluster.command_prefix = ["unshare", "--mount"]
    cluster.start()
    objects = cluster.directory / "objects"
    cluster.create_topic("orders", 1, "local.retention.ms=0")
    cluster.wait_until_healthy()
    for _ in range(12):
        cluster.append_records("orders", 0, [create_random_value(100_000)])

    def list_segments():
        command = ["find", objects, "-type", "f", "-size", "+50k"]
        return subprocess.run(command, capture_output=True).stdout.splitlines()

    wait_until(list_segments, 30, "an upload")
    time.sleep(5)
    leader_id = cluster.get_metadata("orders")["leaders"][0]
    process = cluster.processes[leader_id % 3 + 1 if is_control else leader_id]
    command = ["mount", "-o", "bind,ro", objects, objects]
    subprocess.run(["nsenter", "-t", str(process.pid), "-m", *command], check=True)
    segments = set(list_segments())
    assert cluster.open_kafka(leader_id).delete_topic("orders")["error"] == 0
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: segments - set(list_segments()), OBSERVATION_S, "a deletion")
    deleted_count = len(segments - set(list_segments()))
    return deleted_count == 0, f"{deleted_count} of {len(segments)} unused objects were deleted"


SETTINGS = ["initial_shard_count=1", "segment_size_kb=128", "object_deletion_delay_ms=2000"]
run_scenario(run_test, is_started=False, store="file", settings=SETTINGS)
