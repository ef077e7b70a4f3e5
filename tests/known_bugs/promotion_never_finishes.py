#!/usr/bin/env python3
"""A promotion within all documented limits never makes progress if the fork has millions of keys.

The parent has no record at all. Each repeated request spends its whole time on planning the search
for keys, and keeps nothing of it. With `--control`, the same number of records has 20,000 keys.
"""

import collections
import os
import time
from pathlib import Path

from confluent_kafka import Producer

from forks_harness import HarnessError, run_cluster, run_main

PARTITION_COUNT = 32
RECORD_COUNT = 2_800_000
CONTROL_KEY_COUNT = 20_000
MAX_STALLED_ATTEMPT_COUNT = 3


def get_cpu_seconds(node):
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def produce_records(cluster, name, key_count):
    errors = []
    producer = Producer(
        {
            "bootstrap.servers": cluster.bootstrap_servers,
            "enable.idempotence": True,
            "partitioner": "murmur2_random",
            "linger.ms": 100,
            "queue.buffering.max.messages": 1_000_000,
            "delivery.report.only.error": True,
            "on_delivery": lambda error, _message: errors.append(error),
            "log_level": 0,
        }
    )
    for index in range(RECORD_COUNT):
        while True:
            try:
                producer.produce(name, b"rerouted", b"SHP-%08d" % (index % key_count))
                break
            except BufferError:
                producer.poll(0.1)
    if producer.flush(120) or errors:
        raise HarnessError(f"not all records were acknowledged: {errors[:3]}")


def count_records(cluster, name):
    partitions = cluster.call_api("GET", f"/v1/topics/{name}")["partitions"]
    return [partition["end_offset"] for partition in partitions]


def run_scenario(is_control):
    with run_cluster(["memory_limit_mb=1024"]) as cluster:
        cluster.create_topic("shipments", PARTITION_COUNT, fork_promote_enable="true")
        cluster.create_fork("backfill", "shipments")
        produce_records(cluster, "backfill", CONTROL_KEY_COUNT if is_control else RECORD_COUNT)
        max_record_count = max(count_records(cluster, "backfill"))
        if max_record_count > 100_000:
            raise HarnessError(f"a partition has {max_record_count} records, above the limit")
        promoted_count, stalled_count, cpu_times_s = 0, 0, []
        while stalled_count < MAX_STALLED_ATTEMPT_COUNT:
            start_time, start_cpu_s = time.monotonic(), get_cpu_seconds(cluster.nodes[0])
            status, report = cluster.send_once(
                "POST", "/v1/forks/backfill/promote", {}, timeout_s=120
            )
            cpu_times_s.append(round(get_cpu_seconds(cluster.nodes[0]) - start_cpu_s, 1))
            states = collections.Counter(item["state"] for item in report.get("partitions", []))
            print(
                f"status {status} after {time.monotonic() - start_time:.1f} s and "
                f"{cpu_times_s[-1]} CPU s "
                f"of node 1: {report.get('message') or report['error']['message']} {dict(states)}",
                flush=True,
            )
            earlier_count, promoted_count = promoted_count, sum(count_records(cluster, "shipments"))
            if status == 200 and promoted_count == RECORD_COUNT:
                return (
                    False,
                    f"{promoted_count} records were promoted in {len(cpu_times_s)} requests",
                )
            if status != 503:
                raise HarnessError(f"unexpected status {status}: {report}")
            stalled_count = stalled_count + 1 if promoted_count == earlier_count else 0
        if min(cpu_times_s[-MAX_STALLED_ATTEMPT_COUNT:]) < 6:
            raise HarnessError(f"node 1 got too little CPU time for a verdict: {cpu_times_s}")
        return True, (
            f"{promoted_count} of {RECORD_COUNT} records (at most {max_record_count} in a "
            "partition) are "
            f"promoted after {len(cpu_times_s)} requests, which took {cpu_times_s} CPU s"
        )


run_main(run_scenario)
