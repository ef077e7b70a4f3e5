#!/usr/bin/env python3
"""An agent's consumer group writes bypass the admission of fork appends, and production is refused.

For 15 s, 16 connections of one agent each repeat one request in a group of their own:

- by default, a JoinGroup of 100 bytes by a static member whose assignment has 1 MB;
- with `--commit`, an OffsetCommit of 200 partitions with 4,000 bytes of metadata each (the limit
is 4,096).

`--control` sends Produce requests of 800 KB to a fork on these connections instead.
`--replay` adds a replay node, through which the group requests then go; it has no control.
Further arguments of the form KEY=VALUE replace the node settings.
"""

import collections
import os
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from stress_support import (
    IS_CONTROL,
    Cluster,
    RawProductionProbe,
    build_gzip_batch,
    encode_bytes,
    encode_string,
    find_leaders,
    run_main,
)

SETTINGS = [argument for argument in sys.argv[1:] if "=" in argument] or [
    "memory_limit_mb=2048",
    "disk_limit_mb=400",
]
CONNECTION_COUNT, PARTITION_COUNT, BASELINE_S, LOAD_S = 16, 200, 5, 15


def connect_coordinator(cluster, token, group_id):
    error_code, node_id = struct.unpack_from(
        ">hi", cluster.connect_kafka(0, token).call_raw(10, 0, encode_string(group_id))
    )
    assert error_code == 0
    return cluster.connect_kafka(node_id - 1, token)


def prepare_commit(cluster, token, index):
    connection = connect_coordinator(cluster, token, f"group-{index}")
    partitions = b"".join(
        struct.pack(">iq", partition, 0) + encode_string("m" * 4000)
        for partition in range(PARTITION_COUNT)
    )
    body = (
        encode_string(f"group-{index}")
        + struct.pack(">ihqi", -1, 0, -1, 1)
        + encode_string("what-if")
        + struct.pack(">i", PARTITION_COUNT)
        + partitions
    )
    return lambda: struct.unpack(">h", connection.call_raw(8, 2, body)[-2:])[0]


def prepare_join(cluster, token, index):
    connection, group_id = (
        connect_coordinator(cluster, token, f"group-{index}"),
        encode_string(f"group-{index}"),
    )
    subscription = struct.pack(">hi", 0, 1) + encode_string("what-if") + encode_bytes(b"")
    body = (
        group_id
        + struct.pack(">iih", 60_000, 60_000, 0)
        + encode_string("instance")
        + encode_string("consumer")
    )
    body += struct.pack(">i", 1) + encode_string("range") + encode_bytes(subscription)
    response = connection.call_raw(11, 5, body)
    _, error_code, generation = struct.unpack_from(">ihi", response)
    assert error_code == 0
    leader_position = 10 + len(encode_string("range"))
    member_id = response[leader_position:][
        : 2 + struct.unpack_from(">h", response, leader_position)[0]
    ]
    assignment = encode_bytes(struct.pack(">hi", 0, 0) + encode_bytes(b"u" * 1_000_000))
    connection.call_raw(
        14,
        3,
        group_id
        + struct.pack(">i", generation)
        + member_id
        + encode_string("instance")
        + struct.pack(">i", 1)
        + member_id
        + assignment,
    )
    return lambda: struct.unpack_from(">ih", connection.call_raw(11, 5, body))[1]


def prepare_append(cluster, token, index):
    node_index = next(
        node for node, partitions in find_leaders(cluster, "what-if").items() if index in partitions
    )
    connection = cluster.connect_kafka(node_index, token)
    body = (
        struct.pack(">hhii", -1, -1, 20_000, 1)
        + encode_string("what-if")
        + struct.pack(">ii", 1, index)
        + encode_bytes(build_gzip_batch(os.urandom(800_000)))
    )
    return lambda: struct.unpack_from(
        ">h", connection.call_raw(0, 3, body), 4 + len(encode_string("what-if")) + 8
    )[0]


def measure_disk_mb(cluster):
    outputs = [
        subprocess.run(["du", "-sm", node["data_dir"]], capture_output=True, text=True).stdout
        for node in cluster.nodes
    ]
    return max(int(output.split()[0]) for output in outputs)


def main():
    with Cluster(
        *SETTINGS,
        "producer.idempotence.required=false",
        is_secure=True,
        replay_nodes=int("--replay" in sys.argv),
    ) as cluster:
        cluster.run_cli("topic", "create", "shipments", "--partitions", str(PARTITION_COUNT))
        token = cluster.create_user("planner", "--role", "agent", "--read", "shipments")["token"]
        cluster.run_cli("fork", "create", "what-if", "--parent", "shipments", token=token)
        prepare_request = (
            prepare_append
            if IS_CONTROL
            else prepare_commit
            if "--commit" in sys.argv
            else prepare_join
        )
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            senders = list(
                executor.map(
                    lambda index: prepare_request(cluster, token, index), range(CONNECTION_COUNT)
                )
            )
        probe = RawProductionProbe(cluster, "shipments", BASELINE_S + LOAD_S)
        time.sleep(BASELINE_S)
        start, error_codes, peak_disk_mb = time.monotonic(), collections.Counter(), 0

        def repeat_request(send_request):
            while time.monotonic() < start + LOAD_S and peak_disk_mb < 1500:
                error_codes[error_code := send_request()] += 1
                time.sleep(0.1 if error_code else 0)

        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            futures = [executor.submit(repeat_request, sender) for sender in senders]
            while not all(future.done() for future in futures):
                peak_disk_mb = max(peak_disk_mb, measure_disk_mb(cluster))
                time.sleep(0.5)
            for future in futures:
                future.result()
        probe.wait_for_samples()
        baseline, loaded = probe.summarize(0, start), probe.summarize(start, start + LOAD_S)
        print(f"{SETTINGS}\nproduction before: {baseline}\nproduction during: {loaded}")
        print(
            f"the agent's error codes: {dict(error_codes)}; largest data directory: "
            f"{peak_disk_mb} MB"
        )
        # NOT_ENOUGH_REPLICAS and KAFKA_STORAGE_ERROR. A change of leader can have other causes.
        refusal_count = sum(
            count for error, count in loaded["refusals"].items() if error.split()[0] in ("19", "56")
        )
        is_bug = refusal_count > 0 or loaded["mean_ms"] > 10 * baseline["mean_ms"]
        return (
            is_bug,
            f"{refusal_count} of {loaded['count']} production appends were refused; mean "
            f"latency {baseline['mean_ms']} -> {loaded['mean_ms']} ms",
        )


run_main(main)
