#!/usr/bin/env python3
"""A replay node is paused and cut off while partitions are added. It resumes before its links are
back, and answers Metadata with the old count although its lease has ended.

--zone: no pause. The replay node and a storage node are cut off together, and the links return.
--control: the links are back before it resumes; with --zone, only the replay node is cut off.
"""

import contextlib
import signal
import sys
import time

from known_support import run_scenario


def poll_partition_counts(cluster, node_id, duration_s):
    counts, deadline = [], time.monotonic() + duration_s
    while time.monotonic() < deadline:
        with (
            contextlib.suppress(OSError),
            contextlib.closing(cluster.open_kafka(node_id, client_id="agent-a")) as connection,
        ):
            counts.append(len(connection.get_metadata("orders")["leaders"]))
        time.sleep(0.002)
    return counts


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    (replay_id,), is_paused = cluster.replay_ids, "--zone" not in sys.argv
    cut_ids = [replay_id] if is_paused or is_control else [3, replay_id]
    for count in range(2, 7):
        cluster.wait_until_healthy()
        time.sleep(2)
        if is_paused:
            cluster.processes[replay_id].send_signal(signal.SIGSTOP)
            time.sleep(1)
        cluster.cut_links(cut_ids, [i for i in cluster.node_ids if i not in cut_ids])
        cluster.run_json("topic", "add-partitions", "orders", "--total", count, node_ids=[1])
        if is_control or not is_paused:
            for node_id in cluster.node_ids:
                cluster.flush_rules(node_id)
        cluster.processes[replay_id].send_signal(signal.SIGCONT)
        counts = poll_partition_counts(cluster, replay_id, 4)
        if old_count := counts.count(count - 1):
            return True, f"{old_count} responses had {count - 1} partitions instead of {count}"
        for node_id in cluster.node_ids:
            cluster.flush_rules(node_id)
    return False, "no response had an old partition count"


run_scenario(run_test, replay_count=1, use_namespaces=True)
