#!/usr/bin/env python3
"""Debian's sarama 1.22 produces while the nodes restart in turn. It treats a control message of its
own as a record, and then sends nothing to a partition, although the cluster is healthy.

--outage: all nodes are killed for 5 s instead, and sarama still fails records after their return.
--control: no node stops.
"""

import signal
import sys
import threading
import time

from fault_matrix.clients import build_debian_sarama_driver
from support.cluster import Cluster
from support.producer_driver import ProducerDriver
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

PARTITIONS, MAX_RESTART_COUNT, OBSERVATION_S = range(6), 9, 15
IS_OUTAGE = "--outage" in sys.argv


def restart_nodes(
    cluster: Cluster, node_ids: list[int], signal_number: int, outage_s: float
) -> None:
    cluster.kill_nodes(node_ids, signal_number)
    time.sleep(outage_s)
    cluster.start_nodes(node_ids)
    cluster.wait_until_ready(cluster.nodes)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", len(PARTITIONS))
    binary = build_debian_sarama_driver(cluster.directory, "producer.go")
    driver = ProducerDriver(cluster.directory, [binary, cluster.bootstrap_servers, "orders"])
    stop_event = threading.Event()

    def send_records() -> None:
        while not stop_event.wait(0.3 if IS_OUTAGE else 0.002):
            driver.send_records(PARTITIONS)

    sender = threading.Thread(target=send_records, daemon=True)
    sender.start()
    wait_until(lambda: driver.acknowledged_keys, "a first acknowledgement", 20)
    if IS_OUTAGE:
        restart_nodes(cluster, [] if is_control else list(cluster.nodes), signal.SIGKILL, 5)
    else:
        for index in range(0 if is_control else MAX_RESTART_COUNT):
            if not driver.fatal_errors:
                restart_nodes(cluster, [index % 3 + 1], signal.SIGTERM, 1)
    stop_event.set()
    sender.join(5)
    for partition in PARTITIONS:
        cluster.open_failover_http().append_values("orders", ["another client"], partition)

    keys = driver.send_records(PARTITIONS)
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline and not all(map(driver.has_outcome, keys)):
        time.sleep(0.1)
    outcomes = [driver.failures.get(k, "pending") for k in set(keys) - driver.acknowledged_keys]
    has_cause = driver.fatal_errors or any("circuit breaker" in text for text in outcomes)
    return outcomes and has_cause, (
        f"{len(outcomes)} of {len(keys)} available partitions got no record: {set(outcomes)}; "
        f"{driver.fatal_errors[:1]}"
    )


run_scenario(run_test)
