"""Measures how long confluent-kafka waits when nodes of a `forklog dev` cluster stop.

Usage: python tests/measure_failover.py DATA_DIR [--faults restart,kill,pause] [-X KEY=VALUE]...
"""

import argparse
import contextlib
import os
import signal
import statistics
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import confluent_kafka

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.waiting import wait_until

PARTITION_COUNT = 48
SEND_INTERVAL_S = 0.001
# Longer than a preferred leader takes to get its leadership back.
SETTLE_TIME_S = 5
PAUSE_S = 5


class Load:
    """An open-loop producer and a group's consumer. Each value is its scheduled send time."""

    def __init__(self, topic: str, config: dict[str, str]) -> None:
        self.topic, self.config = topic, config
        self.stop_event = threading.Event()
        # (scheduled time, latency) in seconds
        self.acknowledgements: list[tuple[float, float]] = []
        self.deliveries: list[tuple[float, float]] = []
        self.errors: list[object] = []

    def record_sample(self, samples: list[tuple[float, float]], error: Any, message: Any) -> None:
        if error:
            self.errors.append(error)
        else:
            scheduled_time = float(message.value())
            samples.append((scheduled_time, time.monotonic() - scheduled_time))

    def produce_records(self) -> None:
        def record_outcome(error: Any, message: Any) -> None:
            self.record_sample(self.acknowledgements, error, message)

        defaults = {"enable.idempotence": True, "linger.ms": 1, "on_delivery": record_outcome}
        producer = confluent_kafka.Producer(defaults | self.config)
        start_time, index = time.monotonic(), 0
        while not self.stop_event.is_set():
            scheduled_time = start_time + index * SEND_INTERVAL_S
            if time.monotonic() >= scheduled_time:
                producer.produce(self.topic, str(scheduled_time), partition=index % PARTITION_COUNT)
                index += 1
            elif not producer.poll(0):
                time.sleep(SEND_INTERVAL_S / 4)

    def consume_records(self) -> None:
        defaults = {"group.id": self.topic, "auto.offset.reset": "earliest"}
        with contextlib.closing(confluent_kafka.Consumer(defaults | self.config)) as consumer:
            consumer.subscribe([self.topic])
            while not self.stop_event.is_set():
                if (message := consumer.poll(0.1)) is not None:
                    self.record_sample(self.deliveries, message.error(), message)

    def wait_for_longest_latencies(self, start_time: float, end_time: float) -> list[float]:
        """Returns the longest acknowledgement and delivery, in ms, of the records in that time."""
        expected_count = int((end_time - start_time) / SEND_INTERVAL_S)

        def select_latencies() -> list[list[float]]:
            return [
                [latency for sent, latency in list(samples) if start_time <= sent <= end_time]
                for samples in (self.acknowledgements, self.deliveries)
            ]

        wait_until(
            lambda: min(map(len, select_latencies())) >= expected_count, "all records", interval_s=1
        )
        return [1000 * max(latencies) for latencies in select_latencies()]


def iter_steps(cluster: Cluster, fault: str) -> Iterator[tuple[str, Callable[[], None]]]:
    """Yields the name and the action of each step, for each node in turn."""
    for node_id, node in cluster.nodes.items():
        if fault == "pause":

            def pause_node(pid: int = node.pid) -> None:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(PAUSE_S)
                os.kill(pid, signal.SIGCONT)

            yield f"pause of {PAUSE_S} s", pause_node
        else:
            number = signal.SIGTERM if fault == "restart" else signal.SIGKILL
            yield number.name, lambda ids=(node_id,), number=number: cluster.kill_nodes(ids, number)
            yield f"start after {number.name}", lambda ids=(node_id,): cluster.restart_nodes(ids)


def measure_steps(cluster: Cluster, load: Load, faults: list[str]) -> dict[str, list[list[float]]]:
    results: dict[str, list[list[float]]] = {}
    wait_until(lambda: len(load.deliveries) > 0, "the first delivery")
    time.sleep(2)
    for fault in faults:
        steps = [("no fault", lambda: None)] if fault == "none" else iter_steps(cluster, fault)
        for name, run_step in steps:
            start_time = time.monotonic()
            run_step()
            time.sleep(1.5 if name.startswith("SIG") else SETTLE_TIME_S)
            latencies = load.wait_for_longest_latencies(start_time, time.monotonic())
            results.setdefault(name, []).append(latencies)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--faults", default="none,restart,kill,pause")
    parser.add_argument("-X", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    cluster, topic = Cluster(arguments.data_directory), f"failover-{uuid.uuid4().hex[:8]}"
    ConfluentClient(cluster.bootstrap_servers).create_topic(topic, PARTITION_COUNT)
    config = {"bootstrap.servers": cluster.bootstrap_servers, "log_level": "0"}
    load = Load(topic, config | dict(setting.split("=", 1) for setting in arguments.settings))
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.kill_restarted_nodes)
        executor = cleanup.enter_context(ThreadPoolExecutor())
        cleanup.callback(load.stop_event.set)
        tasks = [executor.submit(task) for task in (load.produce_records, load.consume_records)]
        results = measure_steps(cluster, load, arguments.faults.split(","))
    for task in tasks:
        task.result()
    print(f"{'Longest, ms: median (worst)':28}{'acknowledgement':>18}{'delivery':>18}")
    for name, rows in results.items():
        columns = zip(*rows, strict=True)
        cells = [f"{statistics.median(column):.0f} ({max(column):.0f})" for column in columns]
        print(f"{name:28}{cells[0]:>18}{cells[1]:>18}")
    print(f"Errors: {len(load.errors)}", *load.errors[:3])


if __name__ == "__main__":
    main()
