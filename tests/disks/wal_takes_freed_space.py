#!/usr/bin/env python3
"""Another program leaves 100 MiB of a running follower's volume, and a topic fills that. After
DeleteRecords has removed all records, the follower's WAL must leave the freed space.

--control: the other program writes nothing.
"""

import os
import shutil
import subprocess
from functools import partial

from support.cluster import Cluster
from support.http import create_random_value
from support.raw import RawClient
from support.scenario import Verdict, run_scenario
from support.volumes import mount_tmpfs
from support.waiting import wait_until

VOLUME_MB, FREE_MB, OBSERVATION_S, PARTITION_COUNT = 1024, 100, 30, 3
VALUE = create_random_value(900_000)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    volume = cluster.directory / "volume"
    mount_tmpfs(volume, VOLUME_MB << 20)
    # A file in `data_dir` would count as the node's own.
    cluster.nodes[3].update_settings(data_dir=volume / "data")
    cluster.initialize()
    cluster.create_topic("orders", PARTITION_COUNT)
    cluster.wait_until_healthy()
    if not is_control:
        with (volume / "other-program").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(volume).free - (FREE_MB << 20))
    for index in range(300):
        cluster.open_failover_http([1, 2]).append_values("orders", [VALUE], index % PARTITION_COUNT)

    def try_deletion(partition: int) -> bool:
        leader = RawClient(cluster).connect_leader("orders", partition)
        return not leader.delete_records("orders", -1, partition).error_code

    for partition in range(PARTITION_COUNT):
        wait_until(partial(try_deletion, partition), f"an empty partition {partition}", 30)
    try:
        cluster.wait_until_healthy(OBSERVATION_S)
    except TimeoutError:
        problems = cluster.get_status()["problems"]
        assert any("disk of node 3 is full" in problem for problem in problems), problems
        usage = subprocess.check_output(["du", "-m", "-d1", "data"], cwd=volume, text=True)
        return True, f"node 3 is full {OBSERVATION_S} s after the deletion; MiB: {usage.split()}"
    return False, "the cluster is healthy"


run_scenario(run_test, is_started=False)
