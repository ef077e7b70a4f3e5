"""Starts `forklog server` processes on loopback, and produces to and reads from them."""

import collections
import contextlib
import json
import os
import random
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

from confluent_kafka import Consumer, Producer, TopicPartition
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

    def is_ready(self):
        return self.request_http("/readyz")[0] == 200

    def get_resident_mb(self):
        pages = int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1])
        return pages * os.sysconf("SC_PAGE_SIZE") >> 20

    def get_used_percent(self):
        usage = shutil.disk_usage(self.data_dir)
        return round(100 * usage.used / (usage.used + usage.free))

    def find_log_lines(self, text):
        return [line for line in self.log_path.read_text().splitlines() if text in line]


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

    def mount_volume(self, node, size_mb):
        """Gives the node a file system of its own: tmpfs, or ext4 with `--ext4`. It needs root."""
        node.data_dir.mkdir()
        if "--ext4" in sys.argv:
            image_path = self.directory / f"volume-{node.node_id}.img"
            subprocess.run(["mkfs.ext4", "-q", "-m0", image_path, f"{size_mb}M"], check=True)
            arguments = ["-o", "loop", image_path]
        else:
            arguments = ["-t", "tmpfs", "-o", f"size={size_mb}m", "tmpfs"]
        subprocess.run(["mount", *arguments, node.data_dir], check=True)
        self.cleanups.callback(subprocess.run, ["umount", node.data_dir])

    def run_command(self, *arguments, is_checked=True):
        command = [BINARY, *arguments, "--bootstrap-server", self.bootstrap_servers]
        result = subprocess.run(command, env=get_environment(), capture_output=True, text=True)
        if is_checked and result.returncode:
            raise HarnessError(f"{arguments} failed: {result.stderr}")
        return result

    def get_status(self):
        return json.loads(self.run_command("cluster", "status", "--json").stdout)

    def is_healthy(self):
        return self.run_command("cluster", "status", "--check", is_checked=False).returncode == 0

    def wait_until_healthy(self, timeout_s=60):
        wait_until(self.is_healthy, "a healthy cluster", timeout_s)

    def create_topic(self, name, partition_count, config=None):
        topic = NewTopic(name, partition_count, config=config or {})
        self.admin.create_topics([topic])[name].result(30)

    def get_leaders(self, topic):
        partitions = self.admin.list_topics(topic, timeout=10).topics[topic].partitions
        return {index: partition.leader for index, partition in partitions.items()}

    def create_producer(self, config=None):
        base = {"bootstrap.servers": self.bootstrap_servers, "enable.idempotence": True}
        return Producer({**base, **QUIET, **(config or {})})

    def produce_records(self, topic, partitions, count, size, timeout_s=10, rate_mb=None):
        """Sends `count` records to each partition, and returns the acknowledgements of each.

        It stops early once no record has been acknowledged for `timeout_s`.
        """
        producer = self.create_producer(
            {"message.timeout.ms": timeout_s * 1000, "queue.buffering.max.kbytes": 32768}
        )
        counts = collections.Counter({partition: 0 for partition in partitions})
        failed_partitions = set()
        value, start_time, byte_count = os.urandom(size), time.monotonic(), 0

        def record_delivery(error, message):
            if error:
                failed_partitions.add(message.partition())
            else:
                counts[message.partition()] += 1

        for _ in range(count):
            for partition in partitions:
                while partition not in failed_partitions:
                    try:
                        producer.produce(
                            topic, value, partition=partition, on_delivery=record_delivery
                        )
                        byte_count += size
                        break
                    except BufferError:
                        producer.poll(0.02)
            producer.poll(0)
            if rate_mb:
                time.sleep(max(0, start_time + byte_count / rate_mb / 1e6 - time.monotonic()))
        producer.flush(timeout_s + 5)
        return counts

    def probe_partitions(self, topic, partitions, timeout_s=10):
        """Returns the partitions that acknowledge no record of a new producer in `timeout_s`."""
        counts = self.produce_records(topic, partitions, 1, 100, timeout_s)
        return sorted(partition for partition, count in counts.items() if count == 0)

    def count_readable_records(self, topic, expected_counts, timeout_s=20):
        """Reads from the start until `expected_counts`, or until `timeout_s` without a record."""
        consumer = Consumer({"bootstrap.servers": self.bootstrap_servers, "group.id": "r", **QUIET})
        consumer.assign([TopicPartition(topic, index, -2) for index in expected_counts])
        counts = collections.Counter({partition: 0 for partition in expected_counts})
        progress_time = time.monotonic()
        while time.monotonic() < progress_time + timeout_s and any(
            counts[index] < count for index, count in expected_counts.items()
        ):
            for message in consumer.consume(1000, 0.2):
                if not message.error():
                    counts[message.partition()] += 1
                    progress_time = time.monotonic()
        consumer.close()
        return counts


def produce_one_by_one(cluster, label, count):
    """Returns the acknowledged values by offset."""
    producer, values = cluster.create_producer({"linger.ms": 0}), {}

    def record_delivery(error, message):
        if error is None:
            values[message.offset()] = message.value()

    for index in range(count):
        value = f"{label}-{index}|".encode() + bytes(random.randrange(4000))
        producer.produce("events", value, on_delivery=record_delivery)
        producer.flush(30)
    if len(values) != count:
        raise HarnessError(f"{len(values)} of {count} records were acknowledged")
    return values


def read_values(cluster, end_offset):
    """Returns the values by offset. It skips 5 offsets wherever it gets no record for 2 s."""
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap_servers, "group.id": "r", **QUIET})
    values, offset, deadline = {}, 0, time.monotonic() + 60
    while offset < end_offset and time.monotonic() < deadline:
        consumer.assign([TopicPartition("events", 0, offset)])
        while offset < end_offset and (message := consumer.poll(2)) is not None:
            if not message.error():
                values[message.offset()], offset = message.value(), message.offset() + 1
        offset += 5
    consumer.close()
    return values


def compare_records(cluster, expected):
    """Reads the topic `events`, and returns a result for `run_main`."""
    actual = read_values(cluster, len(expected))
    wrong_offsets = [offset for offset, value in actual.items() if value != expected[offset]]
    for offset in wrong_offsets[:3]:
        names = [values[offset].split(b"|")[0].decode() for values in (expected, actual)]
        log(f"offset {offset}: acknowledged {names[0]}, read {names[1]}")
    unread_count = len(expected) - len(actual)
    return bool(wrong_offsets or unread_count), (
        f"of {len(expected)} acknowledged records, {len(wrong_offsets)} read as other records "
        f"and {unread_count} were not read; healthy: {cluster.is_healthy()}"
    )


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
