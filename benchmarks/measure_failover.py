"""Measures the longest delay of a record with stock clients, while nodes fail.

With --data-dir, each window applies one of --faults to the next node of a `forklog dev` cluster.
With --bootstrap-server, cause one fault in each window yourself. The clients are those of the fault
matrix. Each producer has its own topic, and all consumers read that of one librdkafka producer.
SARAMA_CONSUMER and FRANZ_GO_CONSUMER name builds of `tests/clients/*/consumer.go`.
"""

import argparse
import contextlib
import itertools
import math
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

from fault_matrix.clients import SOURCE_DIRECTORY, find_clients
from support.clients import ConfluentClient
from support.cluster import Cluster, load_dev_cluster
from support.java import build_java_command
from support.waiting import wait_until

PARTITION_COUNT = 48
SEND_INTERVAL_S = 0.005


class Driver:
    """A client's process. A record's key and value are its index in the schedule."""

    def __init__(self, label: str, command: list[str]) -> None:
        self.label = label
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, pipesize=1 << 20)
        # By record index, when it was first acknowledged or received.
        self.completion_times: dict[int, float] = {}
        threading.Thread(target=self.read_output, daemon=True).start()

    def read_output(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            match line.split():
                case [b"acknowledged", index, _, _] | [index] if index.isdigit():
                    self.completion_times.setdefault(int(index), time.monotonic())

    def list_delays_s(self, start_time: float, indexes: range) -> list[float]:
        """The delay of a record that has failed or is still pending is infinite."""
        get_time = self.completion_times.get
        return [get_time(i, math.inf) - start_time - i * SEND_INTERVAL_S for i in indexes]


def list_consumer_commands(servers: str, topic: str, settings: list[str]) -> dict[str, list[str]]:
    """Each command has a new group."""
    script = [sys.executable, str(SOURCE_DIRECTORY / "python/group_consumer.py")]
    commands = {
        "librdkafka": [*script, "confluent-kafka", *settings],
        "kafka-python": [*script, "kafka-python", *settings],
        "aiokafka": [*script, "aiokafka", *settings],
        "java": [*build_java_command("GroupConsumer"), *settings],
        "kafkajs": ["node", str(SOURCE_DIRECTORY / "kafkajs/group_consumer.mjs")],
    }
    for name, variable in ("sarama", "SARAMA_CONSUMER"), ("franz-go", "FRANZ_GO_CONSUMER"):
        if program := os.environ.get(variable):
            commands[name] = [program, *settings]
    return {name: [*start, servers, topic] for name, start in commands.items()}


def start_drivers(servers: str, clients: list[str], count: int) -> list[Driver]:
    installed = find_clients(Path(tempfile.mkdtemp()))

    def start_producer(label: str, name: str, settings: list[str]) -> tuple[Driver, str]:
        topic = f"failover-{uuid.uuid4().hex[:8]}"
        ConfluentClient(servers).create_topic(topic, PARTITION_COUNT)
        return Driver(label, [*installed[name].command, *settings, servers, topic]), topic

    source, topic = start_producer("source producer", "librdkafka", [])
    drivers = [source]
    for client, _ in itertools.product(clients, range(count)):
        name, *settings = client.split()
        drivers.append(start_producer(f"{client} producer", name, settings)[0])
        if command := list_consumer_commands(servers, topic, settings).get(name):
            drivers.append(Driver(f"{client} consumer", command))
    return drivers


def send_records(producers: list[Driver], start_time: float) -> None:
    for index in itertools.count():
        time.sleep(max(0, start_time + index * SEND_INTERVAL_S - time.monotonic()))
        line = f"{index % PARTITION_COUNT} {index} {index}\n".encode()
        for producer in producers:
            assert producer.process.stdin
            with contextlib.suppress(BrokenPipeError):
                os.write(producer.process.stdin.fileno(), line)


def apply_fault(cluster: Cluster, node_id: int, fault: str, duration_s: float) -> None:
    if fault == "pause":
        os.kill(cluster.nodes[node_id].pid, signal.SIGSTOP)
        time.sleep(duration_s)
        os.kill(cluster.nodes[node_id].pid, signal.SIGCONT)
    elif fault != "none":
        cluster.kill_nodes([node_id], {"restart": signal.SIGTERM, "kill": signal.SIGKILL}[fault])
        time.sleep(duration_s)
        cluster.restart_nodes([node_id])


def print_delays(drivers: list[Driver], start_time: float, indexes: range) -> None:
    for label in dict.fromkeys(driver.label for driver in drivers):
        samples = [d.list_delays_s(start_time, indexes) for d in drivers if d.label == label]
        delays, ordered = list(map(max, samples)), sorted(itertools.chain(*samples))
        slow_count = sum(delay > 3 for delay in delays)
        summary = f"median {statistics.median(delays):6.3f} s, worst {max(delays):6.3f} s"
        summary += f", p99 of all records {ordered[len(ordered) * 99 // 100]:6.3f} s"
        print(f"  {summary}, {slow_count} of {len(delays)} above 3 s: {label}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("--data-dir", type=Path)
    target.add_argument("--bootstrap-server")
    parser.add_argument("--faults", default="none,restart,kill,pause", help="one for each window")
    parser.add_argument("--fault-s", type=float, default=10, help="for how long a node is down")
    parser.add_argument("--window-s", type=float, default=20)
    parser.add_argument("--count", type=int, default=5, help="producers and consumers of a client")
    parser.add_argument("clients", nargs="+", metavar="'CLIENT [SETTING...]'")
    arguments = parser.parse_args()
    cluster = arguments.data_dir and load_dev_cluster(arguments.data_dir)
    servers = arguments.bootstrap_server or cluster.bootstrap_servers
    drivers = start_drivers(servers, arguments.clients, arguments.count)
    with contextlib.ExitStack() as cleanup:
        for driver in drivers:
            cleanup.callback(driver.process.kill)
        producers, start_time = [d for d in drivers if "producer" in d.label], time.monotonic()
        threading.Thread(target=send_records, args=(producers, start_time), daemon=True).start()

        def get_index(delay_s: float = 0) -> int:
            return int((time.monotonic() + delay_s - start_time) / SEND_INTERVAL_S)

        wait_until(lambda: all(get_index(-1) in d.completion_times for d in drivers), "all clients")
        windows = []
        for window_index, fault in enumerate(arguments.faults.split(",")):
            print(f"Window {window_index}, {fault}, starts at {time.time():.1f}", flush=True)
            windows.append((fault, range(get_index(), get_index(arguments.window_s))))
            end_time = time.monotonic() + arguments.window_s
            if cluster:
                cleanup.callback(cluster.close)
                # The previous window's last records are delivered first.
                time.sleep(1)
                node_id = cluster.get_node(window_index % len(cluster.nodes)).node_id
                apply_fault(cluster, node_id, fault, arguments.fault_s)
            time.sleep(max(0, end_time - time.monotonic()))
        time.sleep(3)
        for fault, indexes in windows:
            print(f"{fault}:")
            print_delays(drivers, start_time, indexes)


if __name__ == "__main__":
    main()
