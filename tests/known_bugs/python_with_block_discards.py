#!/usr/bin/env python3
"""Leaving a `with` block on a shared `Topic` silently discards the records of other threads.

Threads run `with branch.get_topic(NAME) as topic: topic.append_record(...); topic.flush()` on a
healthy cluster; `get_topic` returns one shared handle. With `--control`, they use no `with`
block.
"""

import contextlib
import itertools
import random
import threading
import time

from forks_harness import HarnessError, run_cluster, run_main

THREAD_COUNT = 4
DURATION_S = 100
RECORDS_PER_ITERATION = 1


def simulate_computation(duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        pass


def run_scenario(is_control):
    import forklog

    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        cluster.create_topic("shipments")
        client = forklog.Client(cluster.bootstrap_servers, kafka_config={"log_level": 0})
        branch = client.branch(["shipments"])
        confirmed_values, errors = [], []
        deadline = time.monotonic() + DURATION_S

        def append_records(thread_index):
            for iteration in itertools.takewhile(
                lambda _: time.monotonic() < deadline, itertools.count()
            ):
                topic = branch.get_topic("shipments")
                values = [f"{thread_index}-{iteration}-{i}" for i in range(RECORDS_PER_ITERATION)]
                try:
                    with contextlib.nullcontext() if is_control else topic:
                        for value in values:
                            topic.append_record(value)
                            simulate_computation(random.uniform(0.005, 0.03))
                        topic.flush()
                    confirmed_values.extend(values)
                except forklog.ForklogError as error:
                    errors.append(error)

        threads = [threading.Thread(target=append_records, args=[i]) for i in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(DURATION_S + 60)
        if any(thread.is_alive() for thread in threads) or not confirmed_values:
            raise HarnessError(f"the threads did not finish, or confirmed nothing: {errors[:3]}")
        time.sleep(2)
        stored_values = {
            record["value"] for record in cluster.read_records(f"{branch.name}:shipments")
        }
        lost_values = sorted(set(confirmed_values) - stored_values)
        return bool(lost_values), (
            f"flush() confirmed {len(confirmed_values)} records, with {len(errors)} errors; "
            f"{len(lost_values)} of them are not stored, such as {lost_values[:4]}"
        )


run_main(run_scenario)
