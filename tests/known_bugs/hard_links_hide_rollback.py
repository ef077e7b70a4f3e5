#!/usr/bin/env python3
"""Node 2 is restored in place from a copy of its last run, and `cp -al` then makes a backup of
it. The links hide the restore. It forms a quorum with node 1, which was down, and records that
nodes 2 and 3 had acknowledged are lost. After a compaction and a restart, node 3's intact copy
is overwritten as well.

--control: the same without `cp -al`.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from known_support import create_random_value, log_message, run_scenario


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.create_topic("filler", 1)
    cluster.append_records("orders", 0, ["early"])
    cluster.wait_until_healthy()
    cluster.stop_node(1)
    time.sleep(3)
    data_directory, copy_directory = cluster.get_data_directory(2), cluster.directory / "copy"
    cluster.processes[2].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, cluster.processes[2].pid, os.WSTOPPED)
    shutil.copytree(data_directory, copy_directory)
    cluster.processes[2].send_signal(signal.SIGCONT)
    time.sleep(5)
    expected = [f"acknowledged-{index}" for index in range(20)]
    for value in expected:
        cluster.append_records("orders", 0, [value], node_ids=[2, 3])
    cluster.stop_node(2)
    cluster.stop_node(3)

    for path in filter(Path.is_file, copy_directory.rglob("*")):  # As `rsync --inplace` does.
        shutil.copy2(path, data_directory / path.relative_to(copy_directory))
    if not is_control:
        subprocess.run(["cp", "-al", data_directory, cluster.directory / "backup"], check=True)
    cluster.start_node(1)
    cluster.start_node(2)
    try:
        offset = cluster.append_records("orders", 0, ["other"], node_ids=[1, 2], timeout_s=20)
    except TimeoutError:
        offset = None
    log_message(
        "warnings of node 2:",
        [line for line in cluster.read_log(2).splitlines() if "recover from peers" in line],
    )
    log_message("offset of the next append:", offset)
    if offset is not None:
        for _ in range(60):
            cluster.append_records("filler", 0, [create_random_value(500_000)], node_ids=[1, 2])
        time.sleep(5)
        for node_id in (1, 2):
            cluster.stop_node(node_id, signal.SIGTERM)
            cluster.start_node(node_id)
        cluster.wait_until_ready(node_ids=[1, 2])
    cluster.start_node(3)
    time.sleep(15)
    values, status = cluster.read_values("orders"), cluster.get_status([1])
    lost_count = sum(value not in values for value in expected)
    return lost_count, (
        f"{lost_count} of 20 acknowledged records lost; offset 1 holds {values[1]!r}; with "
        "node 3 back: "
        f"health {status['health']}, in-sync replicas "
        f"{status['shards'][0]['in_sync_replicas']}, problems {status['problems']}"
    )


run_scenario(run_test, settings=["initial_shard_count=1", "segment_size_kb=1024"])
