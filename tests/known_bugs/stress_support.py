"""Starts a `forklog dev` cluster, and sends HTTP, CLI and raw Kafka requests to it."""

import collections
import gzip
import http.client
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from kafka.protocol.metadata import MetadataRequest
from kafka.protocol.producer import ProduceRequest
from kafka.record.util import calc_crc32c

BINARY = os.environ["FORKLOG_BINARY"]
BASE_PORT = int(os.environ.get("FORKLOG_BASE_PORT", "29000"))
IS_CONTROL = "--control" in sys.argv


def wait_until(predicate, description, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    raise TimeoutError(f"timed out waiting for {description}")


def read_status_mb(pid, field):
    """Returns 0 if the process has ended."""
    try:
        with open(f"/proc/{pid}/status") as status:
            return next(
                (int(line.split()[1]) // 1024 for line in status if line.startswith(field)), 0
            )
    except OSError:
        return 0


class Cluster:
    """A watchdog kills a node whose resident memory exceeds `max_rss_mb`, to protect the host."""

    def __init__(self, *settings, is_secure=False, replay_nodes=0, max_rss_mb=2800):
        self.directory = tempfile.mkdtemp(prefix="forklog-stress-")
        self.command = [
            BINARY,
            "dev",
            "--data-dir",
            f"{self.directory}/cluster",
            "--base-port",
            str(BASE_PORT),
        ]
        self.command += ["--replay-nodes", str(replay_nodes)] + (["--secure"] if is_secure else [])
        for setting in settings:
            self.command += ["--set", setting]
        self.max_rss_mb, self.peaks, self.killed_ids, self.restarted = max_rss_mb, {}, [], []
        self.nodes, self.is_stopping, self.process = [], False, None

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        threading.Thread(target=self.watch_memory, daemon=True).start()
        return self

    def start(self):
        environment = {
            key: value for key, value in os.environ.items() if not key.startswith("FORKLOG_")
        }
        self.environment = environment
        with open(f"{self.directory}/dev.log", "a") as output:
            self.process = subprocess.Popen(
                self.command, stdout=output, stderr=output, env=environment
            )
        path = f"{self.directory}/cluster/cluster.json"
        wait_until(lambda: os.path.exists(path), "cluster.json")
        self.description = json.loads(Path(path).read_text())
        self.nodes = self.description["nodes"]
        self.ca_file = self.description.get("ca_file")
        token_file = self.description.get("admin_token_file")
        self.admin_token = Path(token_file).read_text().strip() if token_file else None

    def __exit__(self, *_):
        self.is_stopping = True
        for process in self.restarted:
            process.kill()
            process.wait()
        if self.process:
            self.process.terminate()
            try:
                self.process.wait(15)
            except subprocess.TimeoutExpired:
                self.process.kill()
                self.process.wait()
                time.sleep(1)
        shutil.rmtree(self.directory, ignore_errors=True)

    def watch_memory(self):
        while not self.is_stopping:
            for node in self.nodes:
                node_id, rss_mb = node["node_id"], read_status_mb(node["pid"], "VmRSS")
                self.peaks[node_id] = max(
                    self.peaks.get(node_id, 0), read_status_mb(node["pid"], "VmHWM")
                )
                if rss_mb > self.max_rss_mb and node["pid"] not in [
                    pid for _, pid in self.killed_ids
                ]:
                    self.killed_ids.append((node_id, node["pid"]))
                    os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.02)

    def get_rss_mb(self):
        return [read_status_mb(node["pid"], "VmRSS") for node in self.nodes]

    def list_dead_nodes(self):
        return [node["node_id"] for node in self.nodes if not read_status_mb(node["pid"], "VmRSS")]

    def restart_node(self, node):
        with open(f"{self.directory}/cluster/node-{node['node_id']}.log", "a") as log:
            process = subprocess.Popen(
                node["command"], stdout=log, stderr=log, env=self.environment
            )
        self.restarted.append(process)
        node["pid"] = process.pid

    def read_log(self, node_id):
        return open(f"{self.directory}/cluster/node-{node_id}.log", errors="replace").read()

    def list_panics(self):
        panics = []
        for node in self.nodes:
            lines = self.read_log(node["node_id"]).splitlines()
            panics += [
                f"node {node['node_id']}: {' '.join(lines[index : index + 2])[:300]}"
                for index, line in enumerate(lines)
                if "panicked at" in line
                or "overflowed its stack" in line
                or "memory allocation of" in line
            ]
        return panics

    def run_cli(self, *arguments, token=None, stdin=None, check=True):
        environment = dict(self.environment)
        if token or self.admin_token:
            environment["FORKLOG_TOKEN"] = token or self.admin_token
        if self.ca_file:
            environment["FORKLOG_CA_FILE"] = self.ca_file
        environment["FORKLOG_BOOTSTRAP_SERVER"] = self.description["bootstrap_servers"]
        result = subprocess.run(
            [BINARY, *arguments],
            env=environment,
            input=stdin,
            capture_output=True,
            text=True,
            timeout=120,
        )
        if check and result.returncode:
            raise RuntimeError(f"forklog {' '.join(arguments)}: {result.stderr}")
        return result.stdout if check else result

    def create_user(self, name, *arguments):
        credential = json.loads(self.run_cli("user", "create", name, *arguments, "--json"))
        return credential.get("credential", credential)

    def open_http(self, node_index=0, timeout_s=30):
        host, port = self.nodes[node_index]["http_address"].rsplit(":", 1)
        if self.ca_file:
            context = ssl.create_default_context(cafile=self.ca_file)
            return http.client.HTTPSConnection(host, int(port), timeout=timeout_s, context=context)
        return http.client.HTTPConnection(host, int(port), timeout=timeout_s)

    def call_http(
        self, method, path, body=None, token=None, headers=None, node_index=0, timeout_s=30
    ):
        """Returns the status and the parsed body; the status is 0 if the connection failed."""
        headers = {
            "Content-Type": "application/json",
            "Accept": "application/json, text/event-stream",
            **(headers or {}),
        }
        if token or self.admin_token:
            headers["Authorization"] = f"Bearer {token or self.admin_token}"
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        connection = self.open_http(node_index, timeout_s)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(data) if len(
                data
            ) < 8 << 20 else f"{len(data)} bytes"
        except ValueError:
            return response.status, data.decode(errors="replace")

    def get_kafka_config(self, token=None):
        config = {"bootstrap.servers": self.description["bootstrap_servers"], "log_level": 0}
        if token := token or self.admin_token:
            user_name, password = token.split(":", 1)
            config |= {
                "security.protocol": "SASL_SSL" if self.ca_file else "SASL_PLAINTEXT",
                "sasl.mechanism": "SCRAM-SHA-256",
            }
            config |= {"sasl.username": user_name, "sasl.password": password}
        if self.ca_file:
            config["ssl.ca.location"] = self.ca_file
        return config

    def connect_kafka(self, node_index=0, token=None, client_id="raw", timeout_s=30):
        return KafkaConnection(
            self.nodes[node_index]["kafka_address"],
            self.ca_file,
            token or self.admin_token,
            client_id,
            timeout_s,
        )


class KafkaConnection:
    """Sends kafka-python's request objects, with TLS and SASL PLAIN if `ca_file` is set."""

    def __init__(self, address, ca_file, token, client_id, timeout_s):
        host, port = address.rsplit(":", 1)
        self.socket, self.client_id = (
            socket.create_connection((host, int(port)), timeout_s),
            client_id,
        )
        if ca_file:
            self.socket = ssl.create_default_context(cafile=ca_file).wrap_socket(
                self.socket, server_hostname=host
            )
        self.reader = self.socket.makefile("rb")
        if ca_file:
            user_name, password = token.split(":", 1)
            secret = f"\0{user_name}\0{password}".encode()
            for key, version, body in [
                (17, 1, b"\0\5PLAIN"),
                (36, 0, struct.pack(">i", len(secret)) + secret),
            ]:
                if (response := self.call_raw(key, version, body))[:2] != b"\0\0":
                    raise ConnectionError(f"SASL failed: {response!r}")

    def send_raw(self, api_key, version, body):
        client_id = self.client_id.encode()
        frame = struct.pack(">hhih", api_key, version, 1, len(client_id)) + client_id + body
        self.socket.sendall(struct.pack(">i", len(frame)) + frame)

    def call_raw(self, api_key, version, body):
        self.send_raw(api_key, version, body)
        return self.receive_frame()[4:]

    def receive_frame(self):
        if not (prefix := self.reader.read(4)):
            raise ConnectionError("the server closed the connection")
        return self.reader.read(int.from_bytes(prefix, "big"))

    def send(self, request):
        request.with_header(1, self.client_id)
        self.socket.sendall(request.encode(header=True, framed=True))

    def call(self, request):
        self.send(request)
        return request.header.get_response_class().decode(self.receive_frame(), header=True)

    def close(self):
        self.reader.close()
        self.socket.close()


class ProductionProbe:
    """Appends one record to each partition of `topic` every 20 ms, and records the latencies."""

    def __init__(self, cluster, topic, partition_count):
        from confluent_kafka import Producer

        self.producer = Producer(
            cluster.get_kafka_config() | {"enable.idempotence": True, "linger.ms": 0}
        )
        self.topic, self.partition_count = topic, partition_count
        self.samples, self.errors, self.is_stopping = [], [], False
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()
        wait_until(lambda: len(self.samples) > 20 * partition_count, "production appends")

    def run(self):
        while not self.is_stopping:
            for partition in range(self.partition_count):
                start = time.monotonic()

                def record_delivery(error, _message, start=start):
                    (self.errors if error else self.samples).append(
                        (start, time.monotonic() - start)
                    )

                self.producer.produce(
                    self.topic, b"x" * 100, partition=partition, on_delivery=record_delivery
                )
            deadline = time.monotonic() + 0.02
            while (remaining_s := deadline - time.monotonic()) > 0:
                self.producer.poll(remaining_s)

    def summarize(self, start, end=float("inf")):
        latencies = sorted(
            latency * 1000 for time_s, latency in list(self.samples) if start <= time_s < end
        ) or [0]
        percentiles = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}
        summary = {
            name: round(latencies[int(rank * (len(latencies) - 1))])
            for name, rank in percentiles.items()
        }
        return summary | {
            "count": len(latencies),
            "pending": len(self.producer),
            "errors": len(self.errors),
        }

    def stop(self, timeout_s=20):
        self.is_stopping = True
        self.thread.join()
        self.producer.flush(timeout_s)


def encode_varint(value):
    value, output = (value << 1) ^ (value >> 63), bytearray()
    while value >= 0x80:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(output) + bytes([value])


def build_gzip_batch(value, header_count=0):
    """One record without a key or a producer ID. Each header has an empty name and an empty
    value."""
    body = (
        b"\0\0\0\1"
        + encode_varint(len(value))
        + value
        + encode_varint(header_count)
        + b"\0\0" * header_count
    )
    now_ms = int(time.time() * 1000)
    checked = struct.pack(">hiqqqhii", 1, 0, now_ms, now_ms, -1, -1, -1, 1) + gzip.compress(
        encode_varint(len(body)) + body
    )
    return struct.pack(">qiibI", 0, 9 + len(checked), -1, 2, calc_crc32c(checked)) + checked


def produce_batch(cluster, token, topic, partition, batch):
    """Tries each node until the partition's leader accepts `batch`."""
    data_type = ProduceRequest.TopicProduceData
    topics = [
        data_type(
            name=topic,
            partition_data=[data_type.PartitionProduceData(index=partition, records=batch)],
        )
    ]
    for attempt in range(30):
        connection = cluster.connect_kafka(attempt % len(cluster.nodes), token)
        result = (
            connection.call(
                ProduceRequest(version=9, acks=-1, timeout_ms=20_000, topic_data=topics)
            )
            .responses[0]
            .partition_responses[0]
        )
        connection.close()
        if result.error_code == 0:
            return result.base_offset
    raise RuntimeError(f"Produce failed: {result}")


def encode_string(text):
    return struct.pack(">h", len(text)) + text.encode()


def encode_bytes(data):
    return struct.pack(">i", len(data)) + data


def find_leaders(cluster, topic):
    """Returns the partitions of `topic` by the index of their leader."""
    connection, leaders = cluster.connect_kafka(), {}
    request = MetadataRequest(version=9, topics=[MetadataRequest.MetadataRequestTopic(name=topic)])
    for partition in connection.call(request).topics[0].partitions:
        leaders.setdefault(partition.leader_id - 1, []).append(partition.partition_index)
    connection.close()
    return leaders


def run_raw_probe(cluster, topic, node_index, partitions, duration_s, queue):
    connection, samples, batch = (
        cluster.connect_kafka(node_index, timeout_s=70),
        [],
        build_gzip_batch(b"x" * 100),
    )
    data_type, deadline = ProduceRequest.TopicProduceData, time.monotonic() + duration_s
    for partition in itertools.cycle(partitions):
        if (start := time.monotonic()) > deadline:
            return queue.put(samples)
        topics = [
            data_type(
                name=topic,
                partition_data=[data_type.PartitionProduceData(index=partition, records=batch)],
            )
        ]
        result = (
            connection.call(
                ProduceRequest(version=9, acks=-1, timeout_ms=30_000, topic_data=topics)
            )
            .responses[0]
            .partition_responses[0]
        )
        samples.append(
            (
                start,
                time.monotonic() - start,
                f"{result.error_code} {result.error_message}" if result.error_code else None,
            )
        )
        time.sleep(0.01)


class RawProductionProbe:
    """One process for each leader appends single records without retries, so that it sees each
    refusal.

    `topic` needs producer.idempotence.required=false.
    """

    def __init__(self, cluster, topic, duration_s):
        context = multiprocessing.get_context("fork")
        self.queue, self.duration_s = context.Queue(), duration_s
        arguments = [
            (cluster, topic, *item, duration_s, self.queue)
            for item in find_leaders(cluster, topic).items()
        ]
        self.processes = [
            context.Process(target=run_raw_probe, args=item, daemon=True) for item in arguments
        ]
        for process in self.processes:
            process.start()

    def wait_for_samples(self):
        self.samples = [
            sample
            for _ in self.processes
            for sample in self.queue.get(timeout=self.duration_s + 80)
        ]

    def summarize(self, start, end):
        samples = [sample for sample in self.samples if start <= sample[0] < end]
        latencies = sorted(latency * 1000 for _, latency, error in samples if not error) or [0]
        summary = {
            "mean_ms": round(sum(latencies) / len(latencies), 1),
            "p99_ms": round(latencies[int(0.99 * (len(latencies) - 1))]),
            "max_ms": round(latencies[-1]),
        }
        return summary | {
            "count": len(samples),
            "refusals": dict(collections.Counter(error for *_, error in samples if error)),
        }


def run_main(main):
    """`main` returns whether the bug shows, and a one-line result."""
    try:
        is_bug, result = main()
    except Exception:
        traceback.print_exc()
        print("HARNESS ERROR", flush=True)
        os._exit(2)
    print(("BUG: " if is_bug else "OK: ") + result, flush=True)
    os._exit(1 if is_bug else 0)
