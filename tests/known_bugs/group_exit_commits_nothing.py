#!/usr/bin/env python3
"""`forklog consume --group --count` exits with 0 and commits nothing if its coordinator has just
moved: it sends LeaveGroup once, and then takes its own membership for another member's.

The trigger is a rolling restart, in which a node takes its leaderships back. The control
restarts no node.
"""

import signal
import socket
import struct
import time

from interfaces_harness import receive_frame, run_cluster, run_main, wait_until

GROUP_COUNT = 6


def find_coordinator(cluster, group_id):
    request = struct.pack(f">hhihh{len(group_id)}s", 10, 0, 1, -1, len(group_id), group_id.encode())
    with socket.create_connection(("127.0.0.1", cluster.get_port(1, 0)), 10) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        error_code, node_id = struct.unpack(">hi", receive_frame(connection)[8:14])
    return None if error_code else node_id


def run_scenario(is_control):
    with run_cluster() as cluster:
        time.sleep(4)
        candidates = [f"billing-{index}" for index in range(100)]
        group_ids = [
            group_id for group_id in candidates if find_coordinator(cluster, group_id) == 3
        ][:GROUP_COUNT]
        for group_id in group_ids:
            cluster.create_topic(group_id)
        if not is_control:
            cluster.stop_node(3, signal.SIGTERM)
        consumers = {}
        for group_id in group_ids:
            consumers[group_id] = cluster.start_command(
                "consume", group_id, "--group", group_id, "--count", 10
            )
            wait_until(lambda: cluster.get_group_offsets(group_id), "the first commit")
            time.sleep(0.4)
        if not is_control:
            cluster.start_node(3)
        pending_ids = set(group_ids)

        def append_to_moved_groups():
            for group_id in [
                group_id for group_id in pending_ids if find_coordinator(cluster, group_id) == 3
            ]:
                cluster.append_values(group_id, [str(index) for index in range(20)])
                pending_ids.remove(group_id)
            return not pending_ids

        wait_until(append_to_moved_groups, "the return of the leaderships")
        results = []
        for group_id, consumer in consumers.items():
            results.append(
                (
                    consumer.wait_for_exit(),
                    len(consumer.lines),
                    cluster.get_group_offsets(group_id)[0],
                )
            )
            print(group_id, results[-1], consumer.error_lines)
        return (
            (0, 10, 0) in results,
            f"(status, printed records, committed offset) of each group's only member: {results}",
        )


run_main(run_scenario)
