#!/usr/bin/env python3
"""Another program leaves 100 MiB of a running follower's volume, and a topic fills that. After
DeleteRecords has removed all records, the follower's WAL takes the freed space, so it stays full.

--control: the other program writes nothing.
"""

import os
import shutil
import subprocess

from known_support import create_random_value, run_scenario, wait_until

VOLUME_MB, FREE_MB, OBSERVATION_S, PARTITION_COUNT = 1024, 100, 30, 3
VALUE = create_random_value(900_000)


def run_test(cluster, is_control):
    volume = cluster.get_data_directory(3)
    volume.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", f"-osize={VOLUME_MB}m", "tmpfs", volume], check=True)
    cluster.cleanup.callback(subprocess.run, ["umount", volume])
    cluster.start().create_topic("orders", PARTITION_COUNT)
    cluster.wait_until_healthy()
    if not is_control:
        with (volume / "other-program").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(volume).free - (FREE_MB << 20))
    for index in range(300):
        cluster.append_records("orders", index % PARTITION_COUNT, [VALUE], node_ids=[1, 2])

    def try_deletion(partition):
        leader = cluster.open_leader("orders", partition)
        return not leader.delete_records("orders", partition, -1)["error"]

    for partition in range(PARTITION_COUNT):
        wait_until(lambda: try_deletion(partition), 30, f"partition {partition} is empty")
    try:
        cluster.wait_until_healthy(OBSERVATION_S)
    except TimeoutError:
        problems = cluster.get_status()["problems"]
        assert any("disk of node 3 is full" in problem for problem in problems), problems
        usage = subprocess.check_output(["du", "-sm", "shards", "segments"], cwd=volume, text=True)
        return True, f"node 3 is full {OBSERVATION_S} s after the deletion; MiB: {usage.split()}"
    return False, "the cluster is healthy"


run_scenario(run_test, is_started=False, use_mounts=True)
