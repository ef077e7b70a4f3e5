#!/usr/bin/env python3
"""Release 0.2 trims all records of a partition. After the upgrade, a fork that excludes
the partition fails the check `keys`, although nothing was appended to its parent.

--control: this release trims the records.
"""

import os
import time

from support.cluster import Cluster, get_binary
from support.http import create_random_value
from support.raw import ErrorCode, RawClient
from support.scenario import Verdict, run_scenario


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api = cluster.open_failover_http()
    if not is_control:
        cluster.get_node().command[0] = os.environ["FORKLOG_OLD_BINARY"]
    cluster.initialize()
    cluster.create_topic("orders", 2, "fork.promote.enable=true")
    api.append_records("orders", [{"key": "old", "value": "v"}], 1)
    leader = RawClient(cluster).connect_leader("orders", 1)
    assert leader.delete_records("orders", 1, partition=1).error_code == ErrorCode.NONE
    # A checkpoint must cover the trim, or this release applies it again from the WAL.
    cluster.create_topic("other", 1)
    for _ in range(12):
        api.append_values("other", [create_random_value(100_000)])
    time.sleep(5)
    cluster.stop_nodes([1])
    cluster.get_node().command[0] = str(get_binary())
    cluster.start_nodes([1])
    cluster.wait_until_healthy()
    time.sleep(10)
    cluster.run_command("fork", "create", "draft", "--parent=orders", "--partitions=0")
    api.append_records("draft", [{"key": "old", "value": "v"}])
    result = cluster.attempt_command("fork", "promote", "draft", "--check=keys")
    output = " ".join((result.stdout + result.stderr).split())
    assert result.returncode == 0 or "no longer has" in output, output
    return result.returncode, f"the command says {output!r}"


run_scenario(run_test, is_started=False, node_count=1, initial_shard_count=1, segment_size_kb=128)
