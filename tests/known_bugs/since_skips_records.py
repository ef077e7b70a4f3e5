#!/usr/bin/env python3
"""`forklog consume --since TIME` silently skips records that are appended while it starts. No
fault is injected.

The control appends the same records after the command has started.
"""

import time

from confluent_kafka import Producer

from interfaces_harness import HarnessError, run_cluster, run_main, wait_until

PARTITION_COUNT = 200
TRIAL_COUNT = 10


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments", PARTITION_COUNT)
        producer = Producer(
            {
                "bootstrap.servers": cluster.bootstrap_servers,
                "enable.idempotence": True,
                "linger.ms": 0,
                "log_level": 0,
            }
        )
        errors = []

        def append_round(prefix, interval_s):
            for partition in range(PARTITION_COUNT):

                def on_delivery(error, _):
                    return error and errors.append(error)

                producer.produce(
                    "shipments",
                    f"{prefix}-{partition}",
                    partition=partition,
                    on_delivery=on_delivery,
                )
                time.sleep(interval_s)
            if producer.flush(30) or errors:
                raise HarnessError(f"delivery failed: {errors}")
            return {f"{prefix}-{partition}" for partition in range(PARTITION_COUNT)}

        append_round("old", 0)
        skipped_counts = []
        for trial in range(TRIAL_COUNT):
            time.sleep(0.05)
            since_ms = int(time.time() * 1000)
            group_flags = ["--group", f"billing-{trial}"] if trial % 2 else []
            consumer = cluster.start_command(
                "consume", "shipments", "--since", since_ms, *group_flags
            )
            time.sleep(2 if is_control else 0.002)
            values = append_round(f"new{trial}", 0.002 if group_flags else 0.0005)
            time.sleep(1)
            # Once the later record of each partition is printed, the earlier one cannot follow.
            markers = append_round(f"marker{trial}", 0)
            wait_until(lambda: markers <= set(consumer.lines), "the marker records")
            consumer.terminate()
            skipped = values - set(consumer.lines)
            for value in skipped:
                stored = cluster.read_records("shipments", int(value.split("-")[1]), since=since_ms)
                if value not in [record["value"] for record in stored]:
                    raise HarnessError(
                        f"{value} is not stored with a timestamp at or after {since_ms}"
                    )
            print(
                f"trial {trial} {group_flags}: skipped {sorted(skipped)}; standard error: "
                f"{consumer.error_lines}"
            )
            skipped_counts.append(len(skipped))
        summary = (
            f"records at or after --since that were skipped, of {PARTITION_COUNT} in each trial: "
            f"{skipped_counts}"
        )
        return any(skipped_counts), summary


run_main(run_scenario)
