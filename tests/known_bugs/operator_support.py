"""Starts `forklog server` processes on loopback, and drives them with the CLI and
confluent-kafka."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

from confluent_kafka import Producer

BINARY = os.environ["FORKLOG_BINARY"]
BASE_PORT = int(os.environ.get("FORKLOG_BASE_PORT", "28000"))
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()
BASE_SETTINGS = {"memory_limit_mb": 256, "production_threads": 1, "fork_threads": 2}
ENVIRONMENT = {k: v for k, v in os.environ.items() if not k.startswith(("FORKLOG_", "AWS_"))}
ALL_NODES = []


class HarnessError(Exception):
    pass


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, description, timeout_s=60, is_required=True):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    if is_required:
        raise HarnessError(f"timeout after {timeout_s} s: {description}")
    return None


class Node:
    """`port_index` selects three consecutive ports: Kafka, HTTP and peer."""

    def __init__(self, directory, node_id, port_index, name=None, binary=None, **settings):
        self.node_id, self.binary, self.process = node_id, binary or BINARY, None
        name = name or f"node-{node_id}"
        self.data_dir, self.log_path = Path(directory) / name, Path(directory) / f"{name}.log"
        self.settings = BASE_SETTINGS | settings
        self.set_port_index(port_index)
        ALL_NODES.append(self)

    def set_port_index(self, port_index):
        ports = range(BASE_PORT + 3 * port_index, BASE_PORT + 3 * port_index + 3)
        self.kafka_address, self.http_address, self.peer_address = (f"127.0.0.1:{p}" for p in ports)

    def start(self):
        settings = self.settings | {
            "node_id": self.node_id,
            "data_dir": self.data_dir,
            "kafka_address": self.kafka_address,
            "http_address": self.http_address,
            "peer_address": self.peer_address,
        }
        command = [self.binary, "server"] + [f"--set={k}={v}" for k, v in settings.items()]
        with self.log_path.open("ab") as output:
            self.process = subprocess.Popen(
                command, env=ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(60)
        return self.process and self.process.returncode

    def kill(self):
        return self.stop(signal.SIGKILL)

    def send_http(self, path, body=None, method=None, headers=None, timeout_s=10):
        data = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json"} | (headers or {})
        request = urllib.request.Request(
            f"http://{self.http_address}{path}", data, headers, method=method
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(request, timeout=timeout_s) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def is_ready(self):
        return self.send_http("/readyz")[0] == 200


def get_bootstrap(nodes):
    return ",".join(node.kafka_address for node in nodes)


def format_initial_nodes(nodes):
    return ",".join(f"{node.node_id}@{node.peer_address}" for node in nodes)


def run_cli(nodes, *arguments, is_checked=True, input_text=None, binary=None, timeout_s=120):
    command = [binary or BINARY, *map(str, arguments), "--bootstrap-server", get_bootstrap(nodes)]
    result = subprocess.run(
        command,
        env=ENVIRONMENT,
        capture_output=True,
        text=True,
        input=input_text,
        timeout=timeout_s,
    )
    if is_checked and result.returncode:
        raise HarnessError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def run_json(nodes, *arguments, **options):
    result = run_cli(nodes, *arguments, "--json", **options)
    return json.loads(result.stdout) if result.stdout.strip() else None


def get_status(nodes, **options):
    return run_json(nodes, "cluster", "status", "--timeout", "3s", is_checked=False, **options)


def is_healthy(nodes, **options):
    arguments = ("cluster", "status", "--check", "--timeout", "3s")
    return run_cli(nodes, *arguments, is_checked=False, **options).returncode == 0


def wait_until_healthy(nodes, timeout_s=60, **options):
    wait_until(lambda: all(node.is_ready() for node in nodes), "/readyz", timeout_s)
    wait_until(lambda: is_healthy(nodes, **options), "cluster status --check", timeout_s)


def start_cluster(
    directory, node_count=3, first_port_index=0, prefix="node", binary=None, **settings
):
    nodes = [
        Node(
            directory,
            index + 1,
            first_port_index + index,
            f"{prefix}-{index + 1}",
            binary,
            **settings,
        )
        for index in range(node_count)
    ]
    for node in nodes:
        node.settings["initial_nodes"] = format_initial_nodes(nodes)
        node.start()
    if binary in (None, BINARY):
        run_cli(nodes[:1], "cluster", "init")
    wait_until_healthy(nodes, binary=binary)
    return nodes


def create_producer(nodes, **config):
    return Producer(
        {
            "bootstrap.servers": get_bootstrap(nodes),
            "enable.idempotence": True,
            "log_level": 0,
            "linger.ms": 1,
        }
        | config
    )


def produce_values(nodes, topic, values_by_partition, batch_size=None, timeout_s=30):
    """Returns {(partition, offset): value} of the acknowledged records."""
    acknowledged = {}

    def record_delivery(error, message):
        if error is None:
            acknowledged[message.partition(), message.offset()] = message.value()

    config = {"batch.num.messages": batch_size} if batch_size else {}
    producer = create_producer(nodes, **config, **{"message.timeout.ms": int(timeout_s * 1000)})
    for partition, values in values_by_partition.items():
        for value in values:
            producer.produce(topic, value, partition=partition, on_delivery=record_delivery)
    producer.flush(timeout_s + 5)
    return acknowledged


def run_test(test):
    """`test(directory)` returns (whether the bug shows, the result line)."""
    directory = Path(tempfile.mkdtemp(prefix="forklog-operator-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, message = test(directory)
        exit_status, message = int(has_bug), ("BUG: " if has_bug else "OK: ") + message
    except Exception as error:
        traceback.print_exc()
        exit_status, message = 2, f"HARNESS ERROR: {error}"
    finally:
        for node in ALL_NODES:
            with contextlib.suppress(Exception):
                node.kill()
        if log_directory := os.environ.get("OPERATOR_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(directory, ignore_errors=True)
    print(message, flush=True)
    os._exit(exit_status)
