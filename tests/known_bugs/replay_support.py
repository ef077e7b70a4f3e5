"""A cluster of `forklog server` processes on loopback, and minimal HTTP and Kafka clients."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

from kafka.record import MemoryRecords
from kafka.record.default_records import DefaultRecordBatchBuilder

BINARY = os.environ.get("FORKLOG_BINARY", "forklog")
BASE_PORT = int(os.environ.get("FORKLOG_BASE_PORT", "26000"))
CLEAN_ENVIRONMENT = {k: v for k, v in os.environ.items() if not k.startswith(("FORKLOG_", "AWS_"))}


class HarnessError(Exception):
    pass


def wait_until(predicate, description, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.05)
    raise HarnessError(f"timeout of {timeout_s} s while waiting for {description}")


class HttpClient:
    def __init__(self, port, client_id=None, token=None, timeout_s=30):
        self.port, self.timeout_s, self.connection = port, timeout_s, None
        self.headers = {"X-Client-Id": client_id} if client_id else {}
        if token:
            self.headers["Authorization"] = f"Bearer {token}"

    def call(self, method, path, body=None, headers=None):
        """Returns the status and the decoded body. The status is 0 after a connection error."""
        try:
            if not self.connection:
                self.connection = http.client.HTTPConnection(
                    "127.0.0.1", self.port, timeout=self.timeout_s
                )
            payload = None if body is None else json.dumps(body)
            self.connection.request(method, path, payload, self.headers | (headers or {}))
            response = self.connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection = None
            return 0, repr(error)
        try:
            return response.status, json.loads(content)
        except ValueError:
            return response.status, content.decode(errors="replace")

    def call_with_retries(self, method, path, body=None, headers=None, timeout_s=60):
        deadline = time.monotonic() + timeout_s
        while True:
            status, result = self.call(method, path, body, headers)
            if status not in (0, 429, 503) or time.monotonic() > deadline:
                return status, result
            time.sleep(0.1)

    def require_success(self, method, path, body=None, headers=None):
        status, result = self.call_with_retries(method, path, body, headers)
        if not 200 <= status < 300:
            raise HarnessError(f"{method} {path} returned {status}: {result}")
        return result

    def append_records(self, name, partition, records):
        path = f"/v1/topics/{name}/partitions/{partition}/records"
        return self.require_success(
            "POST", path, {"records": records}, {"Idempotency-Key": uuid.uuid4().hex}
        )


class Node:
    def __init__(self, cluster, node_id, role):
        self.cluster, self.node_id, self.role, self.process = cluster, node_id, role, None
        self.kafka_port = cluster.base_port + 3 * (node_id - 1)
        self.http_port, self.peer_port = self.kafka_port + 1, self.kafka_port + 2
        self.address = f"127.0.0.1:{self.kafka_port}"
        self.data_directory = cluster.directory / f"node-{node_id}"
        self.log_path = cluster.directory / f"node-{node_id}.log"
        self.settings = {}

    def start_process(self):
        storage_nodes = self.cluster.storage_nodes
        settings = {
            "node_id": self.node_id,
            "role": self.role,
            "data_dir": self.data_directory,
            "kafka_address": self.address,
            "http_address": f"127.0.0.1:{self.http_port}",
            "peer_address": f"127.0.0.1:{self.peer_port}",
            "memory_limit_mb": 256,
            "production_threads": 1,
            "fork_threads": 2,
        }
        if self in storage_nodes:
            settings["initial_nodes"] = ",".join(
                f"{n.node_id}@127.0.0.1:{n.peer_port}" for n in storage_nodes
            )
        else:
            settings["seed_addresses"] = ",".join(f"127.0.0.1:{n.peer_port}" for n in storage_nodes)
        settings |= self.cluster.settings | self.settings
        command = [BINARY, "server"] + [
            f"--set={k}={v}" for k, v in settings.items() if v is not None
        ]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                command,
                env=CLEAN_ENVIRONMENT | self.cluster.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.send_signal(signal.SIGCONT)
            self.process.wait()

    def is_ready(self):
        return HttpClient(self.http_port, timeout_s=2).call("GET", "/readyz")[0] == 200

    def wait_until_ready(self):
        wait_until(self.is_ready, f"/readyz of node {self.node_id}")

    def connect_http(self, client_id=None, token=None, timeout_s=30):
        return HttpClient(self.http_port, client_id, token, timeout_s)

    def connect_kafka(self, client_id="raw", timeout_s=40):
        return KafkaConnection(self.kafka_port, client_id, timeout_s)


class Cluster:
    def __init__(self, replay_count=1, settings=None, storage_count=3, base_port=BASE_PORT):
        self.directory, self.base_port = Path(tempfile.mkdtemp(prefix="forklog-replay-")), base_port
        self.settings, self.environment, self.token = dict(settings or {}), {}, None
        self.storage_nodes = [Node(self, 1 + index, "storage") for index in range(storage_count)]
        self.replay_nodes = [
            Node(self, 1 + storage_count + index, "replay") for index in range(replay_count)
        ]
        self.other_nodes = []

    def start_nodes(self):
        for node in self.storage_nodes:
            node.start_process()
        self.run_command("cluster", "init")
        for node in self.replay_nodes:
            node.start_process()
        for node in self.storage_nodes + self.replay_nodes:
            node.wait_until_ready()

    def run_command(self, *arguments, node=None, check=True, token=None):
        nodes = [node] if node else [n for n in self.storage_nodes if n.is_running()]
        command = [
            BINARY,
            *arguments,
            "--json",
            "--bootstrap-server",
            ",".join(n.address for n in nodes),
        ]
        token = token or self.token
        environment = CLEAN_ENVIRONMENT | ({"FORKLOG_TOKEN": token} if token else {})
        result = subprocess.run(
            command, env=environment, capture_output=True, text=True, stdin=subprocess.DEVNULL
        )
        if not check:
            return result
        if result.returncode:
            raise HarnessError(f"forklog {' '.join(arguments)} failed: {result.stderr}")
        return json.loads(result.stdout)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.storage_nodes + self.replay_nodes + self.other_nodes:
            node.stop_process()
        if log_directory := os.environ.get("KEEP_LOGS_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)


def encode_string(text):
    return struct.pack(">h", -1) if text is None else struct.pack(">h", len(text)) + text.encode()


def encode_bytes(content):
    return struct.pack(">i", len(content)) + content


class Decoder:
    def __init__(self, content):
        self.content, self.position = content, 0

    def read_fields(self, layout):
        values = struct.unpack_from(">" + layout, self.content, self.position)
        self.position += struct.calcsize(">" + layout)
        return values if len(values) > 1 else values[0]

    def read_bytes(self, length_layout="i"):
        length = max(self.read_fields(length_layout), 0)
        self.position += length
        return self.content[self.position - length : self.position]

    def read_string(self):
        return self.read_bytes("h").decode()


def build_batch(records, producer_id=-1, sequence=-1, codec=0):
    """`records` has (timestamp, key, value) tuples."""
    builder = DefaultRecordBatchBuilder(
        2, codec, False, producer_id, 0 if producer_id >= 0 else -1, sequence, 1 << 30
    )
    for index, (timestamp, key, value) in enumerate(records):
        builder.append(index, timestamp, key, value, [])
    return bytes(builder.build())


def decode_records(content):
    """Returns (offset, timestamp, key, value) tuples."""
    batches = iter(MemoryRecords(content).next_batch, None)
    return [(r.offset, r.timestamp, r.key, r.value) for batch in batches for r in batch]


def find_end_offset(content):
    position, end_offset = 0, None
    while position + 27 <= len(content):
        base_offset, length = struct.unpack_from(">qi", content, position)
        end_offset = base_offset + struct.unpack_from(">i", content, position + 23)[0] + 1
        position += 12 + length
    return end_offset


class KafkaConnection:
    def __init__(self, port, client_id="raw", timeout_s=40):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader, self.client_id, self.correlation_id = self.socket.makefile("rb"), client_id, 0

    def close(self):
        with contextlib.suppress(OSError):
            self.reader.close()
            self.socket.close()

    def send_request(self, api_key, version, body):
        self.correlation_id += 1
        frame = (
            struct.pack(">hhi", api_key, version, self.correlation_id)
            + encode_string(self.client_id)
            + body
        )
        self.socket.sendall(encode_bytes(frame))

    def receive_response(self):
        prefix = self.reader.read(4)
        if len(prefix) < 4:
            raise ConnectionError("the node closed the connection")
        length = int.from_bytes(prefix, "big")
        frame = self.reader.read(length)
        if len(frame) < length:
            raise ConnectionError("the node closed the connection")
        return Decoder(frame[4:])

    def call(self, api_key, version, body):
        self.send_request(api_key, version, body)
        return self.receive_response()

    def fetch_partitions(self, positions, max_bytes=1 << 20, max_wait_ms=0, total_bytes=16 << 20):
        """Fetch v11. `positions` and the result are keyed by (name, partition).

        A result is (error_code, high_watermark, log_start_offset, record bytes).
        """
        body = struct.pack(">iiiibiii", -1, max_wait_ms, 1, total_bytes, 0, 0, -1, len(positions))
        for (name, partition), offset in positions.items():
            body += encode_string(name) + struct.pack(
                ">iiiqqi", 1, partition, -1, offset, -1, max_bytes
            )
        decoder, results = self.call(1, 11, body + struct.pack(">i", 0) + encode_string("")), {}
        for _ in range(decoder.read_fields("ihii")[3]):
            name = decoder.read_string()
            for _ in range(decoder.read_fields("i")):
                partition, error_code, high_watermark, _, start_offset, _, _ = decoder.read_fields(
                    "ihqqqii"
                )
                results[name, partition] = (
                    error_code,
                    high_watermark,
                    start_offset,
                    decoder.read_bytes(),
                )
        return results

    def fetch_partition(self, name, partition, offset, **options):
        return self.fetch_partitions({(name, partition): offset}, **options)[name, partition]

    def list_offset(self, name, partition, timestamp):
        """Returns (error_code, offset)."""
        body = (
            struct.pack(">ibi", -1, 0, 1)
            + encode_string(name)
            + struct.pack(">iiiq", 1, partition, -1, timestamp)
        )
        decoder = self.call(2, 5, body)
        decoder.read_fields("ii"), decoder.read_string()
        _, _, error_code, _, offset = decoder.read_fields("iihqq")
        return error_code, offset

    def allocate_producer_id(self):
        def request_id():
            _, error_code, producer_id, _ = self.call(
                22, 1, encode_string(None) + struct.pack(">i", 60000)
            ).read_fields("ihqh")
            return [producer_id] if error_code == 0 else None

        return wait_until(request_id, "a producer ID")[0]

    def send_produce(self, name, partition, batch, acks=-1, timeout_ms=10000):
        body = encode_string(None) + struct.pack(">hii", acks, timeout_ms, 1) + encode_string(name)
        self.send_request(0, 8, body + struct.pack(">ii", 1, partition) + encode_bytes(batch))

    def receive_produce(self):
        """Returns (error_code, base_offset)."""
        decoder = self.receive_response()
        decoder.read_fields("i"), decoder.read_string()
        return decoder.read_fields("iihq")[2:]

    def produce_batch(self, name, partition, batch, **options):
        self.send_produce(name, partition, batch, **options)
        return self.receive_produce()

    def describe_partitions(self, name):
        """Returns the topic's error code, and (error_code, leader_id, leader_epoch) by
        partition."""
        decoder = self.call(3, 7, struct.pack(">i", 1) + encode_string(name) + b"\0")
        for _ in range(decoder.read_fields("ii")[1]):
            (
                decoder.read_fields("i"),
                decoder.read_string(),
                decoder.read_fields("i"),
                decoder.read_string(),
            )
        decoder.read_string()
        topic_error = decoder.read_fields("iih")[2]
        decoder.read_string()
        partitions = {}
        for _ in range(decoder.read_fields("bi")[1]):
            error_code, partition, leader_id, leader_epoch = decoder.read_fields("hiii")
            for _ in range(3):
                count = decoder.read_fields("i")
                decoder.position += 4 * count
            partitions[partition] = (error_code, leader_id, leader_epoch)
        return topic_error, partitions


def run_script(run_scenario):
    """`run_scenario(is_control)` returns whether the bug showed, and a description of the
    result."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, description = run_scenario("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {description}")
    sys.exit(int(has_bug))


def start_minio(cluster, port):
    """Starts MinIO with one bucket, points the cluster's nodes at it, and registers it for the
    cleanup."""
    data_directory = cluster.directory / "minio"
    (data_directory / "history").mkdir(parents=True)
    credentials = {"MINIO_ROOT_USER": "test-access-key", "MINIO_ROOT_PASSWORD": "test-secret-key"}
    server = Node(cluster, 0, "minio")
    with (cluster.directory / "minio.log").open("ab") as log:
        server.process = subprocess.Popen(
            [
                "minio",
                "server",
                "--quiet",
                "--address",
                f"127.0.0.1:{port}",
                "--config-dir",
                str(cluster.directory / "minio-config"),
                str(data_directory),
            ],
            env=CLEAN_ENVIRONMENT | credentials | {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off"},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    cluster.other_nodes.append(server)
    wait_until(
        lambda: HttpClient(port, timeout_s=2).call("GET", "/minio/health/cluster")[0] == 200,
        "MinIO",
    )
    cluster.settings["object_store_url"] = "s3://history/cluster"
    cluster.environment |= {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ACCESS_KEY_ID": "test-access-key",
        "AWS_SECRET_ACCESS_KEY": "test-secret-key",
        "AWS_REGION": "us-east-1",
    }
    return server.process


def read_metric(node, name):
    """Returns the sum of the samples of `name`."""
    text = node.connect_http().call("GET", "/metrics")[1]
    return sum(
        float(line.rsplit(" ", 1)[1])
        for line in text.splitlines()
        if line.split("{")[0].split(" ")[0] == name
    )
