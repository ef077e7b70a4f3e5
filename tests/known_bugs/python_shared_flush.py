#!/usr/bin/env python3
"""`Fork.flush()` returns normally for records that were never stored, if threads share the fork.

Each thread appends one record to the shared fork and calls `flush()`, while two of three nodes are
down for longer than `timeout_s`. With `--control`, each thread has its own handle of the fork.
"""

import threading
import time

from forks_harness import HarnessError, run_cluster, run_main

THREAD_COUNT = 8
TIMEOUT_S = 5


def run_scenario(is_control):
    import forklog

    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        cluster.create_topic("shipments")
        client = forklog.Client(cluster.bootstrap_servers, timeout_s=TIMEOUT_S)
        fork = client.fork("shipments")
        handles = [client.get_fork(fork.name) if is_control else fork for _ in range(THREAD_COUNT)]
        for handle in handles:
            handle.append_record("before-outage")
            handle.flush()
        stopped_nodes = cluster.nodes[:2]
        for node in stopped_nodes:
            cluster.kill_node(node)
        time.sleep(3)
        outcomes = {}

        def append_and_flush(index):
            value = f"thread-{index}"
            try:
                handles[index].append_record(value)
                handles[index].flush()
                outcomes[value] = None
            except forklog.ForklogError as error:
                outcomes[value] = error

        threads = [threading.Thread(target=append_and_flush, args=[i]) for i in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(60)
        if len(outcomes) != THREAD_COUNT:
            raise HarnessError(f"only {len(outcomes)} of {THREAD_COUNT} threads finished")
        for node in stopped_nodes:
            cluster.restart_node(node)
        for node in stopped_nodes:
            cluster.wait_for_node(node)
        time.sleep(5)
        stored_values = {record["value"] for record in cluster.read_records(fork.name)}
        for value, error in sorted(outcomes.items()):
            print(f"{value}: flush error: {error!r}; stored: {value in stored_values}")
        confirmed_values = {value for value, error in outcomes.items() if error is None}
        lost_values = confirmed_values - stored_values
        return bool(lost_values), (
            f"flush() returned normally in {len(confirmed_values)} of {THREAD_COUNT} threads, "
            f"and {len(lost_values)} of their records are not in the fork"
        )


run_main(run_scenario)
