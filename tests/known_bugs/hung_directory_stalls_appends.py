#!/usr/bin/env python3
"""A file:// store hangs, as a hard NFS mount does while its server is down, and one stock consumer
keeps asking for evicted records. Each request that times out leaves a thread of the background
pool blocked. At 512 threads, the node's own segment writes and checkpoints, which use the same
pool, never run, and appends stop.

The hang: the store's symbolic link points to a copy of its tree in which every file is a FIFO, so
each `open` blocks.

--control: the store fails for as long, but its requests return an error instead of blocking.
"""

import collections
import contextlib
import os
import signal
import time
from pathlib import Path

import confluent_kafka

from store_harness import (
    IS_CONTROL,
    Cluster,
    log_message,
    produce_records,
    run_scenario,
    wait_until,
)

PARTITIONS = range(24)
OUTAGE_S = 130


def set_mount(link, target):
    temporary_link = link.with_suffix(".new")
    temporary_link.symlink_to(target)
    os.replace(temporary_link, link)


def count_threads(node):
    names = (
        path.read_text().strip() for path in Path(f"/proc/{node.process.pid}/task").glob("*/comm")
    )
    with contextlib.suppress(OSError):
        return collections.Counter(names)["background"]


def run_test(directory, cleanup):
    shared_directory, hung_directory, link = (directory / n for n in ("shared", "hung", "mount"))
    shared_directory.mkdir()
    hung_directory.mkdir()
    set_mount(link, shared_directory)
    settings = {
        "object_store_url": f"file://{link}/production",
        "initial_shard_count": 3,
        "segment_size_kb": 256,
        "memory_limit_mb": 256,
    }
    cluster = Cluster(directory / "cluster", settings)
    cleanup.callback(cluster.stop_nodes)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("history", len(PARTITIONS), local_retention_ms=0)
    cluster.create_topic("live", 3)
    producer = cluster.create_producer()
    for _ in range(60):
        produce_records(producer, "history", PARTITIONS, 35, {})
    nodes = cluster.nodes.values()

    def is_evicted():
        names = ("object_pending_bytes", "object_local_copy_bytes")
        return not any(node.get_metric(name) for node in nodes for name in names)

    time.sleep(3)
    wait_until(is_evicted, "eviction")
    cluster.stop_nodes(signal.SIGTERM)
    cluster.start_nodes(is_new=False)
    cluster.wait_until_healthy()

    for path in [] if IS_CONTROL else sorted(shared_directory.rglob("*")):
        copy_path = hung_directory / path.relative_to(shared_directory)
        copy_path.mkdir() if path.is_dir() else os.mkfifo(copy_path)
    set_mount(link, hung_directory)
    consumer = confluent_kafka.Consumer(
        {"bootstrap.servers": cluster.get_bootstrap_servers(), "group.id": "late", "log_level": 0}
    )
    consumer.assign([confluent_kafka.TopicPartition("history", index, 0) for index in PARTITIONS])

    producer = cluster.create_producer(**{"message.timeout.ms": 15000})
    start_time = log_time = time.monotonic()
    outcomes, acknowledgement_times = collections.Counter(), dict.fromkeys(range(3), start_time)

    def record_outcome(error, message):
        outcomes["failed" if error else "acknowledged"] += 1
        if not error:
            acknowledgement_times[message.partition()] = time.monotonic()

    # 2 MB/s.
    while time.monotonic() - start_time < OUTAGE_S and outcomes["failed"] < 100:
        for partition in range(3):
            producer.produce(
                "live", os.urandom(66_000), partition=partition, on_delivery=record_outcome
            )
        producer.poll(0)
        consumer.poll(0)
        time.sleep(0.1)
        if time.monotonic() - log_time > 10:
            log_time = time.monotonic()
            thread_counts = [count_threads(node) for node in nodes]
            log_message(f"{log_time - start_time:.0f} s: {dict(outcomes)}, threads {thread_counts}")
    gaps_s = [round(time.monotonic() - value) for value in acknowledgement_times.values()]
    log_message("problems:", [problem[:160] for problem in cluster.get_status()["problems"]])
    log_message(
        "/metrics:", [node.send_request("GET", "/metrics", timeout_s=2)[0] for node in nodes]
    )
    summary = (
        f"appends to a topic during the outage: {dict(outcomes)}; "
        f"seconds since each partition's last acknowledgement: {gaps_s}"
    )
    return outcomes["failed"] > 0 or max(gaps_s) > 10, summary


run_scenario(run_test)
