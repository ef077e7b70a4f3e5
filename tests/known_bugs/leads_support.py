"""Starts a `forklog dev` cluster, and sends HTTP, MCP, CLI and librdkafka requests to it."""

import asyncio
import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

import confluent_kafka

BINARY = os.environ["FORKLOG_BINARY"]
BASE_PORT = int(os.environ.get("FORKLOG_BASE_PORT", "29000"))
IS_CONTROL = "--control" in sys.argv
BASE_ENVIRONMENT = {
    key: value
    for key, value in os.environ.items()
    if not key.startswith(("FORKLOG_", "AWS_")) and not key.lower().endswith("_proxy")
}


class HarnessError(Exception):
    pass


def log_message(*parts):
    print(time.strftime("%H:%M:%S"), *parts, flush=True)


def wait_until(predicate, description, timeout_s=60, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout of {timeout_s} s while waiting for {description}")
        time.sleep(interval_s)
    return result


def send_http(address, method, path, body=None, headers=None, ca_file=None, timeout_s=30):
    """Returns the status and the parsed body. The status is 0 after a connection error."""
    if ca_file:
        context = ssl.create_default_context(cafile=ca_file)
        connection = http.client.HTTPSConnection(address, timeout=timeout_s, context=context)
    else:
        connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        connection.request(method, path, None if body is None else json.dumps(body), headers or {})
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


class DevCluster:
    def __init__(
        self,
        directory,
        cleanup,
        *settings,
        is_secure=True,
        node_count=3,
        replay_node_count=2,
        variables=None,
    ):
        self.restarted_processes, self.environment = [], BASE_ENVIRONMENT | (variables or {})
        self.directory = directory / "cluster"
        command = [BINARY, "dev", "--data-dir", self.directory, "--base-port", str(BASE_PORT)]
        command += ["--nodes", str(node_count), "--replay-nodes", str(replay_node_count)] + (
            ["--secure"] if is_secure else []
        )
        for setting in ("memory_limit_mb=512", "production_threads=1", "fork_threads=2", *settings):
            command += ["--set", setting]
        with open(directory / "dev.log", "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        cleanup.callback(self.stop_cluster)
        wait_until((self.directory / "cluster.json").exists, "cluster.json")
        self.description = json.loads((self.directory / "cluster.json").read_text())
        self.nodes = {node["node_id"]: node for node in self.description["nodes"]}
        self.ca_file = self.description.get("ca_file")
        token_file = self.description.get("admin_token_file")
        self.admin_token = Path(token_file).read_text().strip() if token_file else None

    def stop_cluster(self):
        for process in [*self.restarted_processes, self.process]:
            process.kill()
            process.wait()
        time.sleep(0.5)

    def send_signal(self, node_id, signal_number):
        os.kill(self.nodes[node_id]["pid"], signal_number)

    def restart_node(self, node_id):
        with open(self.directory / f"node-{node_id}.log", "ab") as log:
            command = self.nodes[node_id]["command"]
            process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        self.restarted_processes.append(process)
        self.nodes[node_id]["pid"] = process.pid

    def run_command(self, *arguments, token=None, stdin=None, is_checked=True, servers=None):
        """Returns the parsed JSON output, or the error text if `is_checked` is false."""
        variables = {
            "FORKLOG_TOKEN": token or self.admin_token,
            "FORKLOG_CA_FILE": self.ca_file,
            "FORKLOG_BOOTSTRAP_SERVER": servers or self.description["bootstrap_servers"],
        }
        variables = BASE_ENVIRONMENT | {key: value for key, value in variables.items() if value}
        command = [BINARY, *map(str, arguments), "--json"]
        result = subprocess.run(
            command, env=variables, input=stdin, capture_output=True, text=True, timeout=120
        )
        if result.returncode and is_checked:
            raise HarnessError(f"{arguments} failed: {result.stderr}")
        try:
            return result.stderr.strip() if result.returncode else json.loads(result.stdout)
        except ValueError:
            return result.stdout

    def create_user(self, name, role, *grants):
        output = self.run_command("user", "create", name, "--role", role, *grants)
        return output.get("credential", output)["token"]

    def call_http(self, method, path, body=None, token=None, headers=None, node_id=1, timeout_s=30):
        headers = {
            "Content-Type": "application/json",
            "Accept": "application/json, text/event-stream",
            **(headers or {}),
        }
        if token := token or self.admin_token:
            headers["Authorization"] = f"Bearer {token}"
        return send_http(
            self.nodes[node_id]["http_address"],
            method,
            path,
            body,
            headers,
            self.ca_file,
            timeout_s,
        )

    def get_metric(self, node_id, name):
        lines = self.call_checked("GET", "/metrics", node_id=node_id).splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"forklog_{name}"))

    def call_checked(self, method, path, body=None, **options):
        status, response = self.call_http(method, path, body, **options)
        if not 200 <= status < 300:
            raise HarnessError(f"{method} {path} has the status {status}: {response}")
        return response

    def call_mcp(self, tool, arguments, **options):
        body = {
            "jsonrpc": "2.0",
            "id": 1,
            "method": "tools/call",
            "params": {"name": tool, "arguments": arguments},
        }
        status, response = self.call_http("POST", "/mcp", body, **options)
        return response.get("result", response) if status == 200 else response

    def append_values(self, name, values, partition=0, headers=None, **options):
        headers = {"Idempotency-Key": str(uuid.uuid4()), **(headers or {})}
        body = {"records": [{"value": value} for value in values]}
        return self.call_http(
            "POST",
            f"/v1/topics/{name}/partitions/{partition}/records",
            body,
            headers=headers,
            **options,
        )

    def read_values(self, name, partition=0, **options):
        """Returns the values of the first page, or the status of an error."""
        status, page = self.call_http(
            "GET", f"/v1/topics/{name}/partitions/{partition}/records?limit=10000", **options
        )
        return [record["value"] for record in page["records"]] if status == 200 else status

    def get_kafka_config(self, token=None):
        config = {"bootstrap.servers": self.description["bootstrap_servers"], "log_level": 0}
        if token := token or self.admin_token:
            user_name, password = token.split(":", 1)
            config["security.protocol"] = "SASL_SSL" if self.ca_file else "SASL_PLAINTEXT"
            config |= {
                "sasl.mechanism": "SCRAM-SHA-256",
                "sasl.username": user_name,
                "sasl.password": password,
            }
        return config | ({"ssl.ca.location": self.ca_file} if self.ca_file else {})

    def create_consumer(self, token, group_id, **configs):
        defaults = {
            "group.id": group_id,
            "auto.offset.reset": "earliest",
            "enable.auto.commit": False,
        }
        configs = {key.replace("_", "."): value for key, value in configs.items()}
        return confluent_kafka.Consumer(self.get_kafka_config(token) | defaults | configs)


def poll_records(consumer, duration_s, record_count=None):
    """Returns the (topic, partition, offset, value) of each record, and the names of the errors."""
    records, errors, deadline = [], set(), time.monotonic() + duration_s
    while time.monotonic() < deadline and len(records) != record_count:
        if (message := consumer.poll(0.1)) is None:
            continue
        if message.error():
            errors.add(message.error().name())
        else:
            records.append(
                (message.topic(), message.partition(), message.offset(), message.value().decode())
            )
    return records, errors


def run_scenario(scenario):
    """`scenario(directory, cleanup)` returns whether the bug shows, and a summary."""
    directory = Path(tempfile.mkdtemp(prefix="forklog-leads-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with contextlib.ExitStack() as cleanup:
            has_bug, summary = scenario(directory, cleanup)
        exit_status, result = int(has_bug), ("BUG: " if has_bug else "OK: ") + summary
    except BaseException as error:
        traceback.print_exc()
        exit_status, result = 2, f"HARNESS ERROR: {error}"
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(result, flush=True)
    os._exit(exit_status)


class ServerCluster:
    """Three `forklog server` processes. `command_prefix` can select another network namespace."""

    def __init__(self, directory, cleanup, settings, command_prefix=()):
        self.directory, self.settings, self.command_prefix = (
            directory,
            settings,
            list(command_prefix),
        )
        self.node_settings, self.processes = {1: {}, 2: {}, 3: {}}, {}
        cleanup.callback(self.stop_nodes, signal.SIGKILL)

    @staticmethod
    def get_address(node_id, port_index):
        return f"127.0.0.1:{BASE_PORT + 3 * (node_id - 1) + port_index}"

    def get_bootstrap_servers(self):
        return ",".join(self.get_address(node_id, 0) for node_id in self.node_settings)

    def start_node(self, node_id):
        settings = {
            "node_id": node_id,
            "data_dir": self.directory / f"node-{node_id}",
            "kafka_address": self.get_address(node_id, 0),
            "http_address": self.get_address(node_id, 1),
            "peer_address": self.get_address(node_id, 2),
            "initial_nodes": ",".join(
                f"{other}@{self.get_address(other, 2)}" for other in (1, 2, 3)
            ),
            "memory_limit_mb": 256,
            "production_threads": 1,
            "fork_threads": 2,
            **self.settings,
            **self.node_settings[node_id],
        }
        command = [
            *self.command_prefix,
            BINARY,
            "server",
            *(f"--set={key}={value}" for key, value in settings.items()),
        ]
        with open(f"{self.directory}-node-{node_id}.log", "ab") as log:
            self.processes[node_id] = subprocess.Popen(
                command, env=BASE_ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def start_nodes(self, is_new=False):
        for node_id in self.node_settings:
            self.start_node(node_id)
        if is_new:
            wait_until(
                lambda: isinstance(self.run_command("cluster", "init", is_checked=False), dict),
                "cluster init",
            )

    def stop_nodes(self, signal_number=signal.SIGTERM):
        for process in self.processes.values():
            process.send_signal(signal_number)
        for process in self.processes.values():
            process.wait()

    def run_command(self, *arguments, is_checked=True):
        command = [
            *self.command_prefix,
            BINARY,
            *map(str, arguments),
            "--json",
            "--bootstrap-server",
            self.get_bootstrap_servers(),
        ]
        result = subprocess.run(
            command, env=BASE_ENVIRONMENT, capture_output=True, text=True, timeout=120
        )
        if result.returncode and is_checked:
            raise HarnessError(f"{arguments} failed: {result.stderr}")
        return result.stderr if result.returncode else json.loads(result.stdout)

    def list_problems(self):
        return self.run_command("cluster", "status")["problems"]

    def wait_until_healthy(self):
        wait_until(lambda: not self.list_problems(), "a healthy cluster", interval_s=0.5)

    def get_metric(self, node_id, name):
        status, text = send_http(self.get_address(node_id, 1), "GET", "/metrics")
        if status != 200:
            raise HarnessError(f"/metrics of node {node_id} has the status {status}")
        return sum(
            float(line.split()[-1])
            for line in text.splitlines()
            if line.startswith(f"forklog_{name}")
        )

    def produce_records(self, topic, partition_count, record_count):
        """Returns the acknowledged values by partition and offset."""
        config = {
            "bootstrap.servers": self.get_bootstrap_servers(),
            "enable.idempotence": True,
            "log_level": 0,
            "batch.size": 50000,
        }
        producer, acknowledged = confluent_kafka.Producer(config), {}

        def record_outcome(error, message):
            if not error:
                acknowledged[message.partition(), message.offset()] = message.value()

        for index in range(record_count):
            producer.produce(
                topic,
                os.urandom(500).hex(),
                partition=index % partition_count,
                on_delivery=record_outcome,
            )
        producer.flush(60)
        if len(acknowledged) != record_count:
            raise HarnessError(f"{len(acknowledged)} of {record_count} records were acknowledged")
        return acknowledged

    def count_readable_records(self, topic, acknowledged, idle_timeout_s=12):
        config = {
            "bootstrap.servers": self.get_bootstrap_servers(),
            "group.id": "check",
            "enable.auto.commit": False,
            "log_level": 0,
        }
        consumer, count, progress_time = confluent_kafka.Consumer(config), 0, time.monotonic()
        consumer.assign(
            [
                confluent_kafka.TopicPartition(topic, index, 0)
                for index in {key[0] for key in acknowledged}
            ]
        )
        while count < len(acknowledged) and time.monotonic() - progress_time < idle_timeout_s:
            for message in consumer.consume(1000, 0.3):
                if not message.error():
                    progress_time = time.monotonic()
                    count += (
                        acknowledged.get((message.partition(), message.offset())) == message.value()
                    )
        consumer.close()
        return count


def create_network_namespace(cleanup):
    """Returns the command prefix that enters a new network namespace with only a loopback
    interface."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "900"])
    cleanup.callback(holder.kill)
    wait_until(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
        "the namespace",
    )
    prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    subprocess.run([*prefix, "ip", "link", "set", "lo", "up"], check=True)
    return prefix


class DelayedStore:
    """MinIO behind a TCP proxy that delays each request by `delay_s`, and refuses it while
    `is_down`."""

    def __init__(self, directory, cleanup):
        self.delay_s, self.is_down, self.minio_port, proxy_port = (
            0,
            False,
            BASE_PORT + 30,
            BASE_PORT + 31,
        )
        access_key, secret_key = "test-access-key", "test-secret-key"
        (directory / "minio" / "history").mkdir(parents=True)
        variables = {
            "HOME": str(directory),
            "MINIO_ROOT_USER": access_key,
            "MINIO_ROOT_PASSWORD": secret_key,
        }
        variables |= {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "GOMAXPROCS": "2"}
        command = [
            shutil.which("minio"),
            "server",
            "--quiet",
            "--address",
            f"127.0.0.1:{self.minio_port}",
            directory / "minio",
        ]
        process = subprocess.Popen(
            command, env=variables, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        cleanup.callback(process.kill)
        wait_until(
            lambda: (
                send_http(f"127.0.0.1:{self.minio_port}", "GET", "/minio/health/cluster")[0] == 200
            ),
            "MinIO",
        )
        threading.Thread(
            target=asyncio.run, args=[self.serve_proxy(proxy_port)], daemon=True
        ).start()
        self.url = "s3://history/production"
        self.variables = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy_port}",
            "AWS_REGION": "us-east-1",
        }
        self.variables |= {"AWS_ACCESS_KEY_ID": access_key, "AWS_SECRET_ACCESS_KEY": secret_key}

    async def serve_proxy(self, port):
        await (
            await asyncio.start_server(self.forward_connection, "127.0.0.1", port, backlog=1024)
        ).serve_forever()

    async def forward_connection(self, client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", self.minio_port)
        await asyncio.gather(
            self.copy_bytes(client_reader, server_writer),
            self.copy_bytes(server_reader, client_writer),
        )

    async def copy_bytes(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while (data := await reader.read(1 << 20)) and not self.is_down:
                if data.startswith((b"GET /", b"HEAD /", b"PUT /", b"POST /")):
                    await asyncio.sleep(self.delay_s)
                writer.write(data)
                await writer.drain()
