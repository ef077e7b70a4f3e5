"""A forklog cluster of separate processes on loopback, with MinIO and one TCP proxy for each
node."""

import contextlib
import http.client
import http.server
import json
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
import uuid
from pathlib import Path

BINARY = os.environ["FORKLOG_BINARY"]
BASE_PORT = int(os.environ["FORKLOG_BASE_PORT"])
ACCESS_KEY, SECRET_KEY, BUCKET = "test-access-key", "test-secret-key", "history"
MINIO_PORT = BASE_PORT + 30
IS_CONTROL = "--control" in sys.argv


class HarnessError(Exception):
    pass


def log_message(*parts):
    print(time.strftime("%H:%M:%S"), *parts, flush=True)


def wait_until(predicate, description, timeout_s=60, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while True:
        result = predicate()
        if result:
            return result
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout_s} s while waiting for {description}")
        time.sleep(interval_s)


def create_base_environment():
    prefixes = ("FORKLOG_", "AWS_")
    variables = {k: v for k, v in os.environ.items() if not k.startswith(prefixes)}
    return {k: v for k, v in variables.items() if not k.lower().endswith("_proxy")}


class TcpProxy:
    """Forwards to `target_port`. While `is_down` is true, it closes every connection."""

    def __init__(self, port, target_port):
        self.port, self.target_port, self.is_down = port, target_port, False
        self.listener = socket.create_server(("127.0.0.1", port), backlog=512)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            try:
                client, _ = self.listener.accept()
            except OSError:
                return
            try:
                if self.is_down:
                    raise OSError("the proxy is down")
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for pair in ((client, server), (server, client)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    def copy_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 18)) and not self.is_down:
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        source.close()


class HttpProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        """Logs nothing."""

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.command, self.path))
        time.sleep(self.server.delay_s + len(body) * self.server.delay_s_per_byte)
        if self.server.is_down:
            self.close_connection = True
            return
        if self.server.error_body:
            self.send_response_only(403)
            self.send_header("Content-Length", str(len(self.server.error_body)))
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else self.server.error_body)
            return
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", MINIO_PORT)) as upstream:
            upstream.request(self.command, self.path, body or None, dict(self.headers))
            response = upstream.getresponse()
            body = response.read()
        headers = {name.lower(): value for name, value in response.getheaders()}
        if self.command == "GET" and response.status < 300:
            body = self.server.rewrite_body(self.path, body)
        if self.command != "HEAD":
            headers.pop("transfer-encoding", None)
            headers["content-length"] = str(len(body))
        self.send_response_only(response.status)
        for header in headers.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class HttpProxy(http.server.ThreadingHTTPServer):
    """Forwards to MinIO. `rewrite_body(path, body)` returns the body of each successful GET."""

    request_queue_size = 1024

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), HttpProxyHandler)
        self.delay_s, self.is_down, self.error_body, self.requests = 0, False, None, []
        self.delay_s_per_byte = 0
        self.rewrite_body = lambda path, body: body
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *arguments):
        """Ignores the connections that a killed node has reset."""


class Minio:
    def __init__(self, directory, port=MINIO_PORT):
        import boto3
        import botocore.config

        self.port = port
        variables = {
            "HOME": str(directory),
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "GOMAXPROCS": "2",
        }
        binary = shutil.which("minio")
        if not binary:
            raise HarnessError("minio is not in PATH")
        command = [binary, "server", "--quiet", "--address", f"127.0.0.1:{port}"]
        with open(directory / "minio.log", "ab") as log:
            self.process = subprocess.Popen(
                [*command, str(directory / "minio")], env=variables, stdout=log, stderr=log
            )
        self.client = boto3.client(
            "s3",
            endpoint_url=f"http://127.0.0.1:{port}",
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            region_name="us-east-1",
            config=botocore.config.Config(retries={"max_attempts": 0}, proxies={}),
        )

    def create_bucket(self, name=BUCKET):
        def try_creation():
            with contextlib.suppress(Exception):
                return self.client.create_bucket(Bucket=name)

        wait_until(try_creation, f"MinIO to create the bucket {name}")

    def list_objects(self, bucket=BUCKET):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=bucket)
        return {item["Key"]: item["Size"] for page in pages for item in page.get("Contents", [])}

    def stop_server(self):
        self.process.kill()
        self.process.wait()


class Node:
    def __init__(self, cluster, node_id, settings):
        self.cluster, self.node_id, self.settings, self.process = cluster, node_id, settings, None
        port = cluster.base_port + 3 * (node_id - 1)
        self.kafka_address, self.http_address, self.peer_address = (
            f"127.0.0.1:{port + index}" for index in range(3)
        )
        self.data_directory = cluster.directory / f"node-{node_id}"
        self.log_path = cluster.directory / f"node-{node_id}.log"
        self.endpoint_port = MINIO_PORT
        self.command_prefix = []

    def start_process(self):
        settings = {
            "node_id": self.node_id,
            "data_dir": self.data_directory,
            "kafka_address": self.kafka_address,
            "http_address": self.http_address,
            "peer_address": self.peer_address,
            "memory_limit_mb": 512,
            "production_threads": 1,
            "fork_threads": 2,
            **self.cluster.settings,
            **self.settings,
        }
        if "seed_addresses" not in settings:
            nodes = [self.cluster.nodes[node_id] for node_id in self.cluster.initial_ids]
            settings["initial_nodes"] = ",".join(f"{n.node_id}@{n.peer_address}" for n in nodes)
        command = [*self.command_prefix, BINARY, "server"]
        command += [f"--set={key}={value}" for key, value in settings.items() if value is not None]
        variables = create_base_environment() | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.endpoint_port}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_REGION": "us-east-1",
        }
        with open(self.log_path, "ab") as log:
            self.process = subprocess.Popen(
                command, env=variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def stop_process(self, signal_number=signal.SIGKILL):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def send_request(self, method, path, body=None, headers=None, timeout_s=30):
        """Returns the status and the body. The status is 0 after a connection error."""
        connection = http.client.HTTPConnection(self.http_address, timeout=timeout_s)
        try:
            payload = None if body is None else json.dumps(body)
            connection.request(method, path, payload, headers or {})
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()
        try:
            return response.status, json.loads(text)
        except ValueError:
            return response.status, text

    def is_ready(self):
        return self.send_request("GET", "/readyz", timeout_s=3)[0] == 200

    def get_metric(self, name):
        status, text = self.send_request("GET", "/metrics")
        if status != 200:
            raise HarnessError(f"/metrics of node {self.node_id} has the status {status}")
        lines = [line for line in text.splitlines() if line.startswith(f"forklog_{name}")]
        return sum(float(line.split()[-1]) for line in lines)


class Cluster:
    def __init__(self, directory, settings, node_count=3, base_port=BASE_PORT):
        self.directory, self.settings, self.base_port = directory, settings, base_port
        directory.mkdir(exist_ok=True)
        self.token = None
        self.initial_ids = list(range(1, node_count + 1))
        self.nodes = {node_id: Node(self, node_id, {}) for node_id in self.initial_ids}

    def add_node(self, node_id, **settings):
        seeds = ",".join(self.nodes[index].peer_address for index in self.initial_ids)
        self.nodes[node_id] = Node(self, node_id, {"seed_addresses": seeds, **settings})
        return self.nodes[node_id]

    def get_bootstrap_servers(self):
        return ",".join(self.nodes[node_id].kafka_address for node_id in self.initial_ids)

    def run_command(self, *arguments, is_checked=True, bootstrap_servers=None):
        servers = bootstrap_servers or self.get_bootstrap_servers()
        command = [BINARY, *map(str, arguments), "--json", "--bootstrap-server", servers]
        variables = create_base_environment() | (
            {"FORKLOG_TOKEN": self.token} if self.token else {}
        )
        result = subprocess.run(command, env=variables, capture_output=True, text=True)
        if result.returncode != 0 and is_checked:
            raise HarnessError(f"{arguments} failed: {result.stderr}")
        try:
            return json.loads(result.stdout)
        except ValueError:
            return result.stdout + result.stderr

    def start_nodes(self, is_new=True):
        for node in self.nodes.values():
            node.start_process()
        if is_new and len(self.initial_ids) > 1:
            for node_id in self.initial_ids:
                node = self.nodes[node_id]
                wait_until(lambda: node.send_request("GET", "/healthz")[0] == 200, "/healthz")
            self.run_command("cluster", "init")
        wait_until(lambda: all(n.is_ready() for n in self.nodes.values()), "/readyz")

    def stop_nodes(self, signal_number=signal.SIGKILL):
        for node in self.nodes.values():
            if node.process and node.process.poll() is None:
                node.process.send_signal(signal_number)
        for node in self.nodes.values():
            if node.process:
                node.process.wait()

    def get_status(self):
        return self.run_command("cluster", "status")

    def wait_until_healthy(self, timeout_s=60):
        wait_until(lambda: not self.get_status()["problems"], "a healthy cluster", timeout_s, 0.5)

    def create_topic(self, name, partition_count, **configs):
        options = [f"--config={key.replace('_', '.')}={value}" for key, value in configs.items()]
        self.run_command("topic", "create", name, "--partitions", partition_count, *options)

    def get_leaders(self, topic):
        import confluent_kafka.admin

        admin = confluent_kafka.admin.AdminClient(
            {"bootstrap.servers": self.get_bootstrap_servers(), "log_level": 0}
        )
        partitions = admin.list_topics(topic, timeout=20).topics[topic].partitions
        return {index: partition.leader for index, partition in partitions.items()}

    def create_producer(self, **configs):
        import confluent_kafka

        return confluent_kafka.Producer(
            {
                "bootstrap.servers": self.get_bootstrap_servers(),
                "enable.idempotence": True,
                "log_level": 0,
                **configs,
            }
        )


def produce_records(producer, topic, partitions, record_count, expected, value_length=1000):
    """Adds each acknowledged record to `expected`, by partition and offset."""
    errors = []

    def record_outcome(error, message):
        if error:
            errors.append(error)
        else:
            expected.setdefault(message.partition(), {})[message.offset()] = message.value()

    for _ in range(record_count):
        for partition in partitions:
            value = os.urandom(value_length // 2).hex().encode()
            producer.produce(topic, value, partition=partition, on_delivery=record_outcome)
        producer.poll(0)
    if producer.flush(60) or errors:
        raise HarnessError(f"the producer failed: {errors[:1]}")


def read_records(cluster, topic, expected, idle_timeout_s=15):
    """Reads with librdkafka from offset 0. Returns the count of correct records of each
    partition."""
    import confluent_kafka

    consumer = confluent_kafka.Consumer(
        {
            "bootstrap.servers": cluster.get_bootstrap_servers(),
            "group.id": str(uuid.uuid4()),
            "enable.auto.commit": False,
            "auto.offset.reset": "error",
            "log_level": 0,
        }
    )
    consumer.assign([confluent_kafka.TopicPartition(topic, index, 0) for index in expected])
    counts, total = dict.fromkeys(expected, 0), sum(map(len, expected.values()))
    progress_time = time.monotonic()
    while sum(counts.values()) < total and time.monotonic() - progress_time < idle_timeout_s:
        for message in consumer.consume(1000, 0.3):
            if not message.error():
                progress_time = time.monotonic()
                value = expected[message.partition()].get(message.offset())
                counts[message.partition()] += value == message.value()
    consumer.close()
    return counts


def run_scenario(scenario):
    """`scenario(directory, cleanup)` returns whether the bug shows, and a summary."""
    directory = Path(tempfile.mkdtemp(prefix="forklog-store-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with contextlib.ExitStack() as cleanup:
            has_bug, summary = scenario(directory, cleanup)
        exit_status, result = int(has_bug), ("BUG: " if has_bug else "OK: ") + summary
    except Exception as error:
        traceback.print_exc()
        exit_status, result = 2, f"HARNESS ERROR: {error}"
    finally:
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(directory, ignore_errors=True)
    print(result, flush=True)
    os._exit(exit_status)
