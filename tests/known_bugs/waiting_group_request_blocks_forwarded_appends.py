#!/usr/bin/env python3
"""One agent's waiting SyncGroup blocks all appends that replay nodes forward to its
coordinator's storage node.

A storage node keeps the `PeerRequest` memory (8% of memory_limit_mb) of a forwarded request
until it answers. The agent's follower sends a SyncGroup of 22 MB before its leader has synced,
and the agent disconnects. Another agent then appends 2 KB to each partition of its fork.
With --control the SyncGroup is small. With --no-replay-node the storage nodes serve both agents.
"""

import struct
import sys
import time

from replay_support import (
    Cluster,
    HarnessError,
    build_batch,
    encode_bytes,
    encode_string,
    run_script,
    wait_until,
)

PARTITION_COUNT = 6
GROUP_TIMEOUT_MS = 300_000
OBSERVATION_S = 45


def send_join(connection, group_id, member_id, padding_bytes):
    metadata = (
        struct.pack(">hi", 0, 1) + encode_string("events") + encode_bytes(bytes(padding_bytes))
    )
    body = (
        encode_string(group_id)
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
    """Returns the generation, the leader's member ID and the own member ID."""
    decoder = connection.receive_response()
    _, error_code, generation = decoder.read_fields("ihi")
    if error_code:
        raise HarnessError(f"JoinGroup returned the error code {error_code}")
    return generation, *[decoder.read_string() for _ in range(3)][1:]


def send_sync(connection, group_id, generation, member_id, entry_count):
    body = encode_string(group_id) + struct.pack(">i", generation) + encode_string(member_id)
    connection.send_request(
        14,
        1,
        body
        + struct.pack(">i", entry_count)
        + (encode_string("m" * 32000) + encode_bytes(b"")) * entry_count,
    )


def run_scenario(is_control):
    with Cluster(
        replay_count=0 if "--no-replay-node" in sys.argv else 2, settings={"initial_shard_count": 6}
    ) as cluster:
        cluster.start_nodes()
        nodes = cluster.storage_nodes + cluster.replay_nodes
        cluster.run_command("topic", "create", "events", "--partitions", str(PARTITION_COUNT))
        nodes[-1].connect_http("agent-2").require_success(
            "POST", "/v1/forks", {"name": "what-if", "parent": "events"}
        )
        time.sleep(5)
        producer_id, sequences = (
            nodes[-1].connect_kafka("agent-2").allocate_producer_id(),
            [0] * PARTITION_COUNT,
        )

        def append_to_partitions(partitions):
            """Returns the error code of each partition whose append failed."""
            leaders, connections = (
                nodes[-1].connect_kafka("agent-2").describe_partitions("what-if")[1],
                {},
            )
            for partition in partitions:
                connections[partition] = nodes[leaders[partition][1] - 1].connect_kafka("agent-2")
                batch = build_batch([(1, None, bytes(2000))], producer_id, sequences[partition])
                connections[partition].send_produce("what-if", partition, batch, timeout_ms=5000)
            error_codes = {
                partition: connection.receive_produce()[0]
                for partition, connection in connections.items()
            }
            for partition, error_code in error_codes.items():
                sequences[partition] += error_code == 0
            return {
                partition: error_code for partition, error_code in error_codes.items() if error_code
            }

        wait_until(lambda: not append_to_partitions(range(PARTITION_COUNT)), "the first appends")
        coordinator = nodes[
            nodes[-1].connect_kafka("agent-1").call(10, 0, encode_string("g")).read_fields("hi")[1]
            - 1
        ]
        first, second = coordinator.connect_kafka("agent-1"), coordinator.connect_kafka("agent-1")
        send_join(first, "g", "", 0)
        generation, _, first_id = receive_join(first)
        send_sync(first, "g", generation, first_id, 0)
        first.receive_response()
        send_join(second, "g", "", 0)
        time.sleep(1)
        send_join(first, "g", first_id, 0)
        generation, leader_id, _ = receive_join(first)
        follower_id = ({first_id, receive_join(second)[2]} - {leader_id}).pop()
        send_sync(second, "g", generation, follower_id, 0 if is_control else 700)
        time.sleep(2)
        first.close()
        second.close()

        start_time, failed = time.monotonic(), append_to_partitions(range(PARTITION_COUNT))
        while failed and time.monotonic() - start_time < OBSERVATION_S:
            failed = append_to_partitions(failed)
            time.sleep(0.2)
        if not failed:
            return (
                False,
                f"all appends were acknowledged after {time.monotonic() - start_time:.1f} s",
            )
        status = cluster.run_command("cluster", "status", "--check", check=False)
        return True, (
            f"after {OBSERVATION_S} s of retries, another agent's appends still fail with "
            f"the error codes {failed} "
            f"by partition; `cluster status --check` exits {status.returncode}"
        )


run_script(run_scenario)
