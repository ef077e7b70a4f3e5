#!/usr/bin/env python3
"""A fork's creation races a DeleteRecords, and two replicas of the shard are killed after the
catalog has got the new start and before the shard has. The creation's wait for the parent's
start times out, but with `history_ms` it is reported as a success. When the replicas return, the
parent shows records that the fork lacks.

--control: the fork has no `history_ms`. Its creation is then repeated until the parent reports
the new start.
"""

import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from known_support import encode_string, log_message, run_scenario


def run_attempt(cluster, is_control, topic, fork):
    cluster.create_topic(topic, 7)
    cluster.wait_until_healthy()
    status, metadata = cluster.get_status(), cluster.get_metadata(topic)
    voters, controller_id = set(status["controller_replicas"]), status["controller_leader"]
    partition = next(
        index for index, replicas in metadata["replicas"].items() if not voters & set(replicas)
    )
    leader, followers = metadata["leaders"][partition], voters - {controller_id}
    killed_ids = [leader, next(i for i in metadata["replicas"][partition] if i != leader)]
    cluster.append_records(topic, partition, [str(index) for index in range(100)])
    connection = cluster.open_kafka(leader)
    connection.get_metadata(topic)
    body = {"name": fork, "parent": topic, "partitions": [partition]} | (
        {} if is_control else {"history_ms": 86_400_000}
    )

    # A pause of 330 ms, which causes no election, widens the window between the two commits.
    for node_id in followers:
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    time.sleep(0.02)
    connection.send_request(
        21,
        1,
        struct.pack(">i", 1) + encode_string(topic) + struct.pack(">iiqi", 1, partition, 60, 5000),
    )
    time.sleep(0.08)
    creation = ThreadPoolExecutor().submit(
        cluster.send_http, controller_id, "POST", "/v1/forks", body, timeout_s=40
    )
    time.sleep(0.2)
    for node_id in killed_ids:
        cluster.processes[node_id].kill()
    time.sleep(0.03)
    for node_id in followers:
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    creation_status, reply = creation.result()
    log_message("creation:", creation_status, str(reply)[:200])
    for node_id in killed_ids:
        cluster.stop_node(node_id)
        cluster.start_node(node_id)
    if creation_status == 503:
        assert cluster.call_http("POST", "/v1/forks", body)[0] in (200, 201), (
            "the repeated creation failed"
        )

    parent_count, fork_count = (
        len(cluster.read_records(name, partition, node_ids=[controller_id]))
        for name in (topic, fork)
    )
    time.sleep(6)
    later_count = len(cluster.read_records(topic, partition))
    return parent_count > fork_count, (
        f"the creation got {creation_status}; after its success the parent shows "
        f"{parent_count} records "
        f"and the fork {fork_count}; 6 s later the parent shows {later_count}"
    )


def run_test(cluster, is_control):
    """The shard applies the start within 2 s of its election, so the first read can come too
    late."""
    for attempt in range(6):
        has_bug, message = run_attempt(
            cluster, is_control, f"orders-{attempt}", f"what-if-{attempt}"
        )
        log_message(message)
        if has_bug:
            break
    return has_bug, f"attempt {attempt + 1}: {message}"


run_scenario(run_test, storage_count=7, settings=["initial_shard_count=14"])
