#!/usr/bin/env python3
"""A new cluster that reuses one stopped node's address stops the first cluster, and loses its
acknowledged appends.

Production's node 3 is down. A new staging cluster, with empty directories and its own
`initial_nodes`, gets that address for its node 3. Both keep the default `cluster_id`.
Production's clients use only production's nodes 1 and 2.
`--control` gives staging's node 3 an unused address.
"""

import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    format_initial_nodes,
    get_status,
    log,
    produce_values,
    read_records,
    run_cli,
    run_test,
    start_cluster,
)

SETTINGS = {"initial_shard_count": 8, "segment_size_kb": 256}
PARTITIONS = range(8)


def produce_batch(nodes, label, timeout_s):
    values = {p: [b"%s-%d-%d" % (label, p, i) for i in range(20)] for p in PARTITIONS}
    return list(produce_values(nodes, "orders", values, batch_size=10, timeout_s=timeout_s).items())


def test(directory):
    production = start_cluster(directory, 3, 0, "production", **SETTINGS)
    run_cli(production, "topic", "create", "orders", "--partitions", 8)
    production[2].kill()
    earlier = produce_batch(production[:2], b"earlier", 20)
    if len(earlier) != 160:
        raise HarnessError("nodes 1 and 2 do not serve production before the trigger")

    port_indexes = [3, 4, 5 if IS_CONTROL else 2]
    staging = [
        Node(directory, i + 1, port_indexes[i], f"staging-{i + 1}", **SETTINGS) for i in range(3)
    ]
    for node in staging:
        node.settings["initial_nodes"] = format_initial_nodes(staging)
        node.start()
    log(
        "staging's cluster init:",
        run_cli(staging[:1], "cluster", "init", is_checked=False).stdout.strip(),
    )
    time.sleep(8)
    topics = run_cli(staging[:2], "topic", "list", "--timeout", "5s", is_checked=False).stdout
    log("staging lists production's topic:", "orders" in topics)
    later = []
    for index in range(4):
        later += produce_batch(production[:2], b"later%d" % index, 5)
    log(f"production acknowledged {len(later)} of 640 records while staging ran")

    for node in staging:
        node.kill()
    time.sleep(3)
    status = get_status(production[:2])
    log("production without staging, nodes 1 and 2 up:", status and status["health"])
    production[2].start()
    time.sleep(8)
    records, pending = read_records(production, "orders", PARTITIONS, 20)
    lost = [
        (key, value)
        for key, value in earlier + later
        if key[0] not in pending and records.get(key) != value
    ]
    reused_count = len(dict(earlier).keys() & dict(later).keys())
    log("examples of lost records:", [(key, value, records.get(key)) for key, value in lost[:2]])
    return bool(lost) or len(later) < 640, (
        f"{len(later)} of 640 appends were acknowledged; {len(lost)} acknowledged records "
        "are lost; "
        f"{reused_count} offsets were acknowledged twice; {len(pending)} partitions are unreadable"
    )


run_test(test)
