#!/usr/bin/env python3
"""Release 0.2 trims all records of a partition. After the upgrade, a fork that excludes
the partition fails the check `keys`, although nothing was appended to its parent.

--control: this release trims the records.
"""

import os
import signal
import time

from known_support import BINARY, create_random_value, run_scenario


def run_test(cluster, is_control):
    if not is_control:
        cluster.binaries[1] = os.environ["FORKLOG_OLD_BINARY"]
    cluster.start()
    cluster.create_topic("orders", 2, "fork.promote.enable=true")
    cluster.append_records("orders", 1, [{"key": "old", "value": "v"}])
    assert cluster.open_leader("orders", 1).delete_records("orders", 1, 1)["error"] == 0
    # A checkpoint must cover the trim, or this release applies it again from the WAL.
    cluster.create_topic("other", 1)
    for _ in range(12):
        cluster.append_records("other", 0, [create_random_value(100_000)])
    time.sleep(5)
    cluster.stop_node(1, signal.SIGTERM)
    cluster.binaries[1] = BINARY
    cluster.start_node(1)
    cluster.wait_until_healthy()
    time.sleep(10)
    cluster.run_json("fork", "create", "draft", "--parent=orders", "--partitions=0")
    cluster.append_records("draft", 0, [{"key": "old", "value": "v"}])
    result = cluster.run_command("fork", "promote", "draft", "--check=keys")
    output = " ".join((result.stdout + result.stderr).split())
    assert result.returncode == 0 or "no longer has" in output, output
    return result.returncode, f"the command says {output!r}"


SETTINGS = ["initial_shard_count=1", "segment_size_kb=128"]
run_scenario(run_test, is_started=False, storage_count=1, settings=SETTINGS)
