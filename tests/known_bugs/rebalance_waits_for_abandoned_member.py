#!/usr/bin/env python3
"""Through a replay node, a rebalance waits a whole session timeout for an abandoned member ID.

The requests are those that journal/abandoned-member-ids.md records for librdkafka: after the
coordinator's failover, the client commits under the member ID that it has given up, and then
joins with no ID on the same connection. With --control the cluster has no replay node.
"""

import signal
import struct
import time

from replay_support import (
    Cluster,
    HarnessError,
    encode_bytes,
    encode_string,
    run_script,
    wait_until,
)

SESSION_TIMEOUT_MS, REBALANCE_TIMEOUT_MS = 45_000, 300_000
MAX_EXPECTED_S = 10


def join_group(connection):
    """Returns the generation and the new member ID."""
    metadata = struct.pack(">hi", 0, 1) + encode_string("events") + encode_bytes(b"")
    body = (
        encode_string("workers")
        + struct.pack(">ii", SESSION_TIMEOUT_MS, REBALANCE_TIMEOUT_MS)
        + encode_string("")
    )
    decoder = connection.call(
        11,
        2,
        body
        + encode_string("consumer")
        + struct.pack(">i", 1)
        + encode_string("range")
        + encode_bytes(metadata),
    )
    _, error_code, generation = decoder.read_fields("ihi")
    if error_code:
        raise HarnessError(f"JoinGroup returned the error code {error_code}")
    return generation, [decoder.read_string() for _ in range(3)][2]


def commit_offset(connection, generation, member_id):
    """Returns whether the commit has succeeded."""
    body = (
        encode_string("workers")
        + struct.pack(">i", generation)
        + encode_string(member_id)
        + struct.pack(">qi", -1, 1)
    )
    decoder = connection.call(
        8, 2, body + encode_string("events") + struct.pack(">iiq", 1, 0, 0) + encode_string("")
    )
    decoder.read_fields("i"), decoder.read_string()
    return decoder.read_fields("iih")[2] == 0


def run_scenario(is_control):
    with Cluster(
        replay_count=0 if is_control else 1, settings={"initial_shard_count": 3}
    ) as cluster:
        cluster.start_nodes()
        nodes = cluster.storage_nodes + cluster.replay_nodes
        cluster.run_command("topic", "create", "events", "--partitions", "1")
        time.sleep(5)

        def connect_coordinator():
            error_code, node_id = (
                nodes[-1]
                .connect_kafka("agent-1")
                .call(10, 0, encode_string("workers"))
                .read_fields("hi")
            )
            if error_code:
                raise HarnessError(f"FindCoordinator returned the error code {error_code}")
            return nodes[node_id - 1].connect_kafka("agent-1", timeout_s=90)

        connection = connect_coordinator()
        generation, member_id = join_group(connection)
        connection.call(
            14,
            1,
            encode_string("workers")
            + struct.pack(">i", generation)
            + encode_string(member_id)
            + struct.pack(">i", 0),
        )
        for node in cluster.storage_nodes:
            node.stop_process(signal.SIGTERM)
            node.start_process()
            node.wait_until_ready()
        time.sleep(8)
        connection = connect_coordinator()
        wait_until(
            lambda: commit_offset(connection, generation, member_id),
            "a commit under the old member ID",
            10,
        )
        start_time = time.monotonic()
        join_group(connection)
        duration_s = time.monotonic() - start_time
        return duration_s > MAX_EXPECTED_S, f"the JoinGroup was answered after {duration_s:.1f} s"


run_script(run_scenario)
