#!/usr/bin/env python3
"""Concurrent rebalances through a replay node deadlock, and stop every other group of their
coordinators.

24 agents each add 8 members to a group of their own. Each member has 100 KB of metadata, a tenth
of the documented limit and within the quota. Each group's first member rejoins 2 s later. All
rebalances must then complete, and an unrelated agent's offset commits must be answered. With
--control the metadata has 100 bytes. With --no-replay-node the storage nodes serve all agents.
"""

import select
import struct
import sys
import time

from replay_support import Cluster, HarnessError, encode_bytes, encode_string, run_script

GROUP_COUNT, JOINING_MEMBER_COUNT = 24, 8
GROUP_TIMEOUT_MS = 300_000
OBSERVATION_S = 60


def send_join(connection, member_id, user_data_bytes):
    metadata = (
        struct.pack(">hi", 0, 1) + encode_string("events") + encode_bytes(bytes(user_data_bytes))
    )
    body = (
        encode_string("workers")
        + struct.pack(">ii", GROUP_TIMEOUT_MS, GROUP_TIMEOUT_MS)
        + encode_string(member_id)
    )
    connection.send_request(
        11,
        2,
        body
        + encode_string("consumer")
        + struct.pack(">i", 1)
        + encode_string("range")
        + encode_bytes(metadata),
    )


def receive_join(connection):
    """Returns the generation and the own member ID."""
    decoder = connection.receive_response()
    _, error_code, generation = decoder.read_fields("ihi")
    if error_code:
        raise HarnessError(f"JoinGroup returned the error code {error_code}")
    return generation, [decoder.read_string() for _ in range(3)][2]


def list_unanswered(connections, deadline):
    pending = {connection.socket: connection for connection in connections}
    while pending and time.monotonic() < deadline:
        for ready_socket in select.select(list(pending), [], [], 0.5)[0]:
            del pending[ready_socket]
    return list(pending.values())


def run_scenario(is_control):
    with Cluster(
        replay_count=int("--no-replay-node" not in sys.argv), settings={"initial_shard_count": 6}
    ) as cluster:
        cluster.start_nodes()
        nodes = cluster.storage_nodes + cluster.replay_nodes
        cluster.run_command("topic", "create", "events", "--partitions", "1")
        time.sleep(5)

        def connect_coordinator(client_id, group_id="workers"):
            error_code, node_id = (
                nodes[-1]
                .connect_kafka(client_id)
                .call(10, 0, encode_string(group_id))
                .read_fields("hi")
            )
            if error_code:
                raise HarnessError(f"FindCoordinator returned the error code {error_code}")
            return nodes[node_id - 1].connect_kafka(client_id)

        first_members, joining = [], []
        for index in range(GROUP_COUNT):
            connection = connect_coordinator(f"agent-{index}")
            send_join(connection, "", 100)
            generation, member_id = receive_join(connection)
            connection.call(
                14,
                1,
                encode_string("workers")
                + struct.pack(">i", generation)
                + encode_string(member_id)
                + struct.pack(">i", 0),
            )
            first_members.append((connection, member_id))
        for index in range(GROUP_COUNT * JOINING_MEMBER_COUNT):
            joining.append(connect_coordinator(f"agent-{index % GROUP_COUNT}"))
            send_join(joining[-1], "", 100 if is_control else 100_000)
        time.sleep(2)
        for connection, member_id in first_members:
            send_join(connection, member_id, 100)
        committers, start_time = (
            [connect_coordinator("agent-other", f"reader-{index}") for index in range(12)],
            time.monotonic(),
        )
        for index, connection in enumerate(committers):
            body = (
                encode_string(f"reader-{index}")
                + struct.pack(">i", -1)
                + encode_string("")
                + struct.pack(">qi", -1, 1)
            )
            connection.send_request(
                8,
                2,
                body + encode_string("events") + struct.pack(">iiq", 1, 0, 0) + encode_string(""),
            )
        unanswered = list_unanswered(joining + committers, start_time + OBSERVATION_S)
        for connection in joining:
            if connection not in unanswered:
                receive_join(connection)
        if not unanswered:
            return (
                False,
                "all rebalances and commits were answered within "
                f"{time.monotonic() - start_time:.1f} s",
            )
        status = cluster.run_command("cluster", "status", "--check", check=False)
        return True, (
            f"{OBSERVATION_S} s after every member has joined, "
            f"{sum(c in unanswered for c in joining)} of {len(joining)} JoinGroup "
            f"requests and {sum(c in unanswered for c in committers)} of {len(committers)} "
            "commits of an unrelated agent have no "
            f"answer; `cluster status --check` exits {status.returncode}"
        )


run_script(run_scenario)
