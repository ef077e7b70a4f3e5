"""Starts `forklog server` processes on loopback, and produces to and reads from them."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

BINARY = os.environ["FORKLOG_BINARY"]
BASE_PORT = int(os.environ["FORKLOG_BASE_PORT"])
IS_CONTROL = "--control" in sys.argv
QUIET = {"log_level": 0}
START_TIME = time.monotonic()


class HarnessError(Exception):
    pass


def log(message):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {message}", flush=True)


def wait_until(condition, description, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.2)
    return result


def get_environment():
    return {key: value for key, value in os.environ.items() if not key.startswith("FORKLOG_")}


class Node:
    def __init__(self, directory, node_id, node_count, settings):
        self.node_id = node_id
        port = BASE_PORT + 3 * (node_id - 1)
        self.kafka_port = port
        self.kafka_address = f"127.0.0.1:{port}"
        self.http_address = f"127.0.0.1:{port + 1}"
        self.data_dir = directory / f"node-{node_id}"
        self.log_path = directory / f"node-{node_id}.log"
        peers = (f"{i}@127.0.0.1:{BASE_PORT + 3 * i - 1}" for i in range(1, node_count + 1))
        self.settings = {
            "node_id": node_id,
            "kafka_address": self.kafka_address,
            "http_address": self.http_address,
            "peer_address": f"127.0.0.1:{port + 2}",
            "initial_nodes": ",".join(peers),
            "production_threads": 1,
            "fork_threads": 2,
            **settings,
        }
        self.process = None
        self.popen_options = {}

    def start(self):
        command = [BINARY, "server", f"--set=data_dir={self.data_dir}"]
        command += [f"--set={key}={value}" for key, value in self.settings.items()]
        with self.log_path.open("ab") as output:
            self.process = subprocess.Popen(
                command,
                env=get_environment(),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                **self.popen_options,
            )

    def stop(self, signal_number=signal.SIGKILL):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait()

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def request_http(self, path, timeout_s=5):
        """Returns the status and the body, or (0, the error) without a response."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.http_address}{path}", timeout=timeout_s) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)


class Cluster:
    def __init__(self, directory, node_count, settings):
        self.directory = directory
        self.nodes = {i: Node(directory, i, node_count, settings) for i in range(1, node_count + 1)}
        self.bootstrap_servers = ",".join(node.kafka_address for node in self.nodes.values())
        self.admin = None
        self.cleanups = contextlib.ExitStack()

    def start(self):
        for node in self.nodes.values():
            node.start()
        wait_until(
            lambda: all(node.request_http("/healthz")[0] == 200 for node in self.nodes.values()),
            "the nodes to listen",
        )
        self.run_command("cluster", "init")
        self.wait_until_healthy()
        self.admin = AdminClient({"bootstrap.servers": self.bootstrap_servers, **QUIET})

    def run_command(self, *arguments, is_checked=True):
        command = [BINARY, *arguments, "--bootstrap-server", self.bootstrap_servers]
        result = subprocess.run(command, env=get_environment(), capture_output=True, text=True)
        if is_checked and result.returncode:
            raise HarnessError(f"{arguments} failed: {result.stderr}")
        return result

    def is_healthy(self):
        return self.run_command("cluster", "status", "--check", is_checked=False).returncode == 0

    def wait_until_healthy(self, timeout_s=60):
        wait_until(self.is_healthy, "a healthy cluster", timeout_s)

    def create_topic(self, name, partition_count, config=None):
        topic = NewTopic(name, partition_count, config=config or {})
        self.admin.create_topics([topic])[name].result(30)

    def create_producer(self, config=None):
        base = {"bootstrap.servers": self.bootstrap_servers, "enable.idempotence": True}
        return Producer({**base, **QUIET, **(config or {})})


class PacedProxy:
    """Forwards TCP connections. Each direction of each carries at most `bytes_per_second`."""

    def __init__(self, listen_port, target_port):
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        self.target_port, self.bytes_per_second = target_port, None
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for pair in (client, server), (server, client):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    def copy_bytes(self, source, destination):
        next_time = time.monotonic()
        with contextlib.suppress(OSError):
            while data := source.recv(256 << 10):
                destination.sendall(data)
                if self.bytes_per_second:
                    next_time = max(next_time, time.monotonic() - 0.01)
                    next_time += len(data) / self.bytes_per_second
                    time.sleep(max(0, next_time - time.monotonic()))
        for connection in source, destination:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        source.close()


def add_peer_proxies(cluster):
    """Routes all connections between nodes through proxies. Call it before `start`."""
    ports = {i: BASE_PORT + 3 * len(cluster.nodes) + i for i in cluster.nodes}
    for node in cluster.nodes.values():
        node.settings["initial_nodes"] = ",".join(f"{i}@127.0.0.1:{p}" for i, p in ports.items())
    return [PacedProxy(ports[i], node.kafka_port + 2) for i, node in cluster.nodes.items()]


@contextlib.contextmanager
def create_cluster(settings, node_count=3):
    """Yields a cluster that is not started yet. Afterwards it ends the nodes and deletes all
    files."""
    directory = Path(tempfile.mkdtemp(prefix="forklog-core-"))
    cluster = Cluster(directory, node_count, settings)
    try:
        yield cluster
    finally:
        for node in cluster.nodes.values():
            node.stop()
        cluster.cleanups.close()
        if log_directory := os.environ.get("KEEP_LOGS_IN"):
            os.makedirs(log_directory, exist_ok=True)
            for path in directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(directory, ignore_errors=True)


def run_main(main):
    """`main` returns (whether the bug shows, the result's text)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_bug, text = main()
    except Exception as error:
        traceback.print_exc()
        print(f"RESULT: harness error: {error}", flush=True)
        os._exit(2)
    print(f"RESULT: {'BUG' if is_bug else 'OK'}: {text}", flush=True)
    os._exit(int(is_bug))
