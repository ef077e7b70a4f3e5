"""Cluster processes, a minimal Kafka wire client, an HTTP client and a Kafka proxy."""

import base64
import contextlib
import hashlib
import hmac
import http.client
import json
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
import uuid
from pathlib import Path

from kafka.record.default_records import DefaultRecordBatchBuilder

BINARY = os.environ.get("FORKLOG_BINARY", "forklog")
BASE_PORT = int(os.environ.get("FORKLOG_BASE_PORT", "25000"))
BASE_SETTINGS = [
    "memory_limit_mb=256",
    "production_threads=1",
    "fork_threads=2",
    "initial_shard_count=3",
]
START_TIME = time.monotonic()
FIRST_REPLAY_NODE_ID = 21
GATEWAY_ADDRESS = "10.77.0.254"


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def create_random_value(length):
    """HTTP appends are compressed, so a value that must take space is random."""
    return base64.b64encode(os.urandom(length * 3 // 4)).decode()


def get_time_ms():
    return int(time.time() * 1000)


def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after {timeout_s} s")
        time.sleep(0.1)
    return result


def create_volume_image(image):
    with open(image, "wb") as file:
        file.truncate(4 << 30)
    options = "lazy_itable_init=1,lazy_journal_init=1"
    subprocess.run(["mkfs.ext4", "-q", "-E", options, image], check=True)


def mount_image(cluster, image, mount_point):
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    cluster.cleanup.callback(subprocess.run, ["umount", mount_point], stderr=subprocess.DEVNULL)


class Cluster:
    """With `use_namespaces`, the caller must run in its own network namespace."""

    def __init__(
        self,
        directory,
        storage_count=3,
        replay_count=0,
        settings=(),
        is_secure=False,
        store=None,
        use_namespaces=False,
        binary=BINARY,
    ):
        self.directory = Path(directory)
        self.storage_ids = list(range(1, storage_count + 1))
        self.replay_ids = list(range(FIRST_REPLAY_NODE_ID, FIRST_REPLAY_NODE_ID + replay_count))
        self.node_ids = self.storage_ids + self.replay_ids
        self.settings, self.use_namespaces = BASE_SETTINGS + list(settings), use_namespaces
        self.binaries, self.data_root, self.command_prefix = (
            dict.fromkeys(self.node_ids, binary),
            self.directory,
            [],
        )
        self.cleanup = contextlib.ExitStack()
        self.processes, self.namespace_holders = {}, {}
        self.ca_file = self.token = None
        self.environment = {
            k: v for k, v in os.environ.items() if not k.startswith(("FORKLOG_", "AWS_"))
        }
        self.is_secure, self.store = is_secure, store

    def get_host(self, node_id):
        return f"10.77.0.{node_id}" if self.use_namespaces else "127.0.0.1"

    def get_address(self, node_id, kind):
        return self.get_host(node_id), BASE_PORT + 3 * node_id + ("kafka", "http", "peer").index(
            kind
        )

    def format_address(self, node_id, kind):
        return "{}:{}".format(*self.get_address(node_id, kind))

    def get_bootstrap_servers(self, node_ids=None):
        return ",".join(self.format_address(i, "kafka") for i in node_ids or self.storage_ids)

    def get_data_directory(self, node_id):
        return self.data_root / f"data-{node_id}"

    def get_namespace_prefix(self, node_id):
        return (
            ["nsenter", "-t", str(self.namespace_holders[node_id].pid), "-n"]
            if self.use_namespaces
            else self.command_prefix
        )

    def create_namespaces(self):
        def run(text, prefix=()):
            return subprocess.run([*prefix, "sh", "-ec", text], check=True)

        run(
            "ip link set lo up; ip link add br0 type bridge; ip addr add "
            f"{GATEWAY_ADDRESS}/24 dev br0; ip link set br0 up"
        )
        own_namespace = os.readlink("/proc/self/ns/net")
        for i in self.node_ids:
            holder = self.namespace_holders[i] = subprocess.Popen(
                ["unshare", "-n", "sleep", "7200"]
            )
            wait_until(
                lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace,
                5,
                "namespace exists",
            )
            run(
                f"ip link add name v{i} type veth peer name e{i} netns {holder.pid}; ip link "
                f"set v{i} master br0 up"
            )
            run(
                f"ip link set lo up; ip addr add {self.get_host(i)}/24 dev e{i}; ip link set "
                f"e{i} up; nft add table ip f;"
                "nft 'add chain ip f i { type filter hook input priority 0; }'",
                self.get_namespace_prefix(i),
            )

    def add_input_rule(self, node_id, rule):
        subprocess.run(
            [*self.get_namespace_prefix(node_id), "nft", f"add rule ip f i {rule}"], check=True
        )

    def cut_links(self, first_ids, second_ids):
        for a in first_ids:
            for b in second_ids:
                self.add_input_rule(a, f"ip saddr {self.get_host(b)} drop")
                self.add_input_rule(b, f"ip saddr {self.get_host(a)} drop")

    def flush_rules(self, node_id):
        subprocess.run(
            [*self.get_namespace_prefix(node_id), "nft", "flush chain ip f i"], check=True
        )

    def start_node(self, node_id, omitted_setting=None):
        peers = {i: self.format_address(i, "peer") for i in self.storage_ids}
        settings = [
            f"node_id={node_id}",
            f"data_dir={self.get_data_directory(node_id)}",
            *(
                f"{kind}_address={self.format_address(node_id, kind)}"
                for kind in ("kafka", "http", "peer")
            ),
        ]
        if node_id in self.replay_ids:
            settings += ["role=replay", "seed_addresses=" + ",".join(peers.values())]
        elif len(peers) > 1:
            settings += ["initial_nodes=" + ",".join(f"{i}@{a}" for i, a in peers.items())]
        settings = dict(setting.split("=", 1) for setting in settings + self.settings)
        settings.pop(omitted_setting, None)
        command = [*self.get_namespace_prefix(node_id), self.binaries[node_id], "server"]
        command += [f"--set={key}={value}" for key, value in settings.items()]
        with open(self.directory / f"node-{node_id}.log", "ab") as log:
            self.processes[node_id] = subprocess.Popen(
                command, env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        process = self.processes.pop(node_id)
        process.send_signal(signal_number)
        return process.wait(30)

    def erase_node(self, node_id):
        shutil.rmtree(self.get_data_directory(node_id))

    def build_command(self, *arguments, node_ids=None):
        command = [
            *self.command_prefix,
            BINARY,
            *map(str, arguments),
            "--bootstrap-server",
            self.get_bootstrap_servers(node_ids),
        ]
        return command + (["--ca-file", self.ca_file] if self.ca_file else [])

    def run_command(self, *arguments, timeout_s=90, stdin="", node_ids=None, is_anonymous=False):
        variables = self.environment | (
            {"FORKLOG_TOKEN": self.token} if self.token and not is_anonymous else {}
        )
        return subprocess.run(
            self.build_command(*arguments, node_ids=node_ids),
            env=variables,
            capture_output=True,
            text=isinstance(stdin, str),
            timeout=timeout_s,
            input=stdin,
        )

    def run_json(self, *arguments, **options):
        result = self.run_command(*arguments, "--json", **options)
        assert result.returncode == 0, f"{arguments} failed: {result.stderr}"
        return json.loads(result.stdout) if result.stdout.strip() else None

    def get_status(self, node_ids=None):
        return self.run_json("cluster", "status", node_ids=node_ids)

    def wait_until_healthy(self, timeout_s=60):
        self.wait_until_ready(timeout_s)
        wait_until(
            lambda: self.run_command("cluster", "status", "--check").returncode == 0,
            timeout_s,
            "cluster is healthy",
        )

    def create_topic(self, name, partition_count, *configs):
        self.run_json(
            "topic",
            "create",
            name,
            "--partitions",
            partition_count,
            *(f"--config={c}" for c in configs),
        )

    def append_records(self, name, partition, records, **options):
        """Each record is a value, or a record object of the HTTP API. Returns the base offset."""
        body = {
            "records": [
                record if isinstance(record, dict) else {"value": record} for record in records
            ]
        }
        path = f"/v1/topics/{name}/partitions/{partition}/records"
        status, reply = self.call_http(
            "POST", path, body, {"Idempotency-Key": uuid.uuid4().hex}, **options
        )
        assert status in (200, 201), f"append to {name}/{partition}: {status} {reply}"
        return reply["base_offset"]

    def read_records(self, name, partition=0, **options):
        records, query = [], ""
        while True:
            status, page = self.call_http(
                "GET",
                f"/v1/topics/{name}/partitions/{partition}/records?limit=10000{query}",
                **options,
            )
            assert status == 200, f"read of {name}/{partition}: {status} {page}"
            records += page["records"]
            if page["next_offset"] >= page["end_offset"]:
                return records
            query = f"&offset={page['next_offset']}"

    def read_values(self, name, partition=0, **options):
        return [record["value"] for record in self.read_records(name, partition, **options)]

    def get_metadata(self, name, node_id=1):
        """Returns the topic's metadata, once each partition has a leader."""

        def try_request():
            with contextlib.closing(self.open_kafka(node_id)) as connection:
                metadata = connection.get_metadata(name)
            return (
                metadata
                if not metadata["error"] and min(metadata["leaders"].values()) > 0
                else None
            )

        return wait_until(try_request, 30, f"all partitions of {name} have leaders")

    def open_leader(self, name, partition=0, **options):
        return self.open_kafka(self.get_metadata(name)["leaders"][partition], **options)

    def read_log(self, node_id):
        return (self.directory / f"node-{node_id}.log").read_text(errors="replace")

    def start(self):
        self.directory.mkdir(parents=True, exist_ok=True)
        if self.use_namespaces:
            self.create_namespaces()
        if self.is_secure:
            tls = self.directory / "tls"
            hosts = list(dict.fromkeys(self.get_host(i) for i in self.node_ids))
            subprocess.run(
                [BINARY, "security", "init", "--output-dir", tls, ",".join(hosts)],
                check=True,
                capture_output=True,
            )
            self.ca_file, self.token = (
                str(tls / "ca.pem"),
                (tls / "admin.token").read_text().strip(),
            )
            self.settings += [
                f"tls_certificate_file={tls}/node-{hosts[0]}.pem",
                f"tls_key_file={tls}/node-{hosts[0]}.key",
                f"tls_ca_file={self.ca_file}",
                f"admin_password_hash={(tls / 'admin.hash').read_text().strip()}",
            ]
        elif self.use_namespaces:
            self.settings.append("insecure=true")
        if self.store == "file":
            (self.directory / "objects").mkdir()
            self.settings.append(f"object_store_url=file://{self.directory}/objects")
        for node_id in self.storage_ids:
            self.start_node(node_id)
        if len(self.storage_ids) > 1 and self.binaries[1] == BINARY:
            result = self.run_command("cluster", "init")
            assert result.returncode == 0, result.stderr
        for node_id in self.replay_ids:
            self.start_node(node_id)
        self.wait_until_ready()
        return self

    def get_unready_nodes(self, node_ids=None):
        return [
            i
            for i in node_ids or self.node_ids
            if self.send_http(i, "GET", "/readyz", timeout_s=2)[0] != 200
        ]

    def wait_until_ready(self, timeout_s=60, node_ids=None):
        wait_until(lambda: not self.get_unready_nodes(node_ids), timeout_s, "all nodes are ready")

    def get_tls_context(self):
        if self.ca_file and not hasattr(self, "tls_context"):
            self.tls_context = ssl.create_default_context(cafile=self.ca_file)
        return self.tls_context if self.ca_file else None

    def open_http(self, node_id, timeout_s=10):
        address = self.get_address(node_id, "http")
        if self.ca_file:
            return http.client.HTTPSConnection(
                *address, timeout=timeout_s, context=self.get_tls_context()
            )
        return http.client.HTTPConnection(*address, timeout=timeout_s)

    def send_http(
        self,
        node_id,
        method,
        path,
        body=None,
        headers=None,
        token=None,
        timeout_s=10,
        connection=None,
    ):
        """Returns (status, body). The status is None after a connection error."""
        token = token or self.token
        headers = {
            "Content-Type": "application/json",
            **({"Authorization": f"Bearer {token}"} if token else {}),
            **(headers or {}),
        }
        active_connection = connection or self.open_http(node_id, timeout_s)
        try:
            active_connection.request(
                method, path, None if body is None else json.dumps(body), headers
            )
            response = active_connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            active_connection.close()
            return None, repr(error)
        if not connection:
            active_connection.close()
        content_type = response.getheader("Content-Type", "")
        if "ndjson" in content_type:
            return response.status, [json.loads(line) for line in text.splitlines()]
        return response.status, json.loads(text) if "json" in content_type and text else text

    def call_http(
        self, method, path, body=None, headers=None, token=None, node_ids=None, timeout_s=40
    ):
        """Repeats the request on each of `node_ids` in turn, until the status is final."""
        headers = {"Forklog-Request-Id": uuid.uuid4().hex, **(headers or {})}
        deadline, node_ids = time.monotonic() + timeout_s, node_ids or self.storage_ids
        while time.monotonic() < deadline:
            for node_id in node_ids:
                result = self.send_http(node_id, method, path, body, headers, token)
                if result[0] not in (None, 429, 503):
                    return result
            time.sleep(0.1)
        raise TimeoutError(f"{method} {path}: no final status in {timeout_s} s: {result}")

    def open_kafka(self, node_id, token=None, client_id="known", timeout_s=10):
        return KafkaConnection(
            self.get_address(node_id, "kafka"),
            self.get_tls_context(),
            token or self.token,
            client_id,
            timeout_s,
        )

    def get_librdkafka_config(self, node_ids=None, token=None):
        token = token or self.token
        config = {
            "bootstrap.servers": self.get_bootstrap_servers(node_ids),
            "log_level": 0,
            "security.protocol": ("SASL_" if token else "")
            + ("SSL" if self.ca_file else "PLAINTEXT"),
        }
        if self.ca_file:
            config["ssl.ca.location"] = self.ca_file
        if token:
            user, _, password = token.rpartition(":")
            config |= {
                "sasl.mechanism": "SCRAM-SHA-256",
                "sasl.username": user,
                "sasl.password": password,
            }
        return config

    def close(self):
        for process in [
            *self.processes.values(),
            *self.namespace_holders.values(),
        ]:
            process.kill()
            process.wait()
        self.cleanup.close()


def run_scenario(scenario, is_started=True, use_mounts=False, **cluster_options):
    """Exits with 1 if `scenario` returns a true first value, 0 if a false one, and 2 on an
    exception."""
    if (
        use_mounts or cluster_options.get("use_namespaces")
    ) and "KNOWN_IN_NAMESPACE" not in os.environ:
        flags = ["-m"] if use_mounts else ["-n"] if os.geteuid() == 0 else ["-rn"]
        os.execvpe(
            "unshare",
            ["unshare", *flags, sys.executable, *sys.argv],
            os.environ | {"KNOWN_IN_NAMESPACE": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="forklog-known-") as directory:
        cluster = Cluster(directory, **cluster_options)
        try:
            has_bug, message = scenario(
                cluster.start() if is_started else cluster, "--control" in sys.argv
            )
            exit_code = int(bool(has_bug))
        except Exception as error:
            traceback.print_exc()
            exit_code, message = 2, repr(error)
        finally:
            cluster.close()
    print(("OK", "BUG", "HARNESS ERROR")[exit_code] + ": " + message, flush=True)
    os._exit(exit_code)


def encode_string(text):
    return (
        struct.pack(">h", -1)
        if text is None
        else struct.pack(">h", len(text.encode())) + text.encode()
    )


def encode_bytes(data):
    return struct.pack(">i", len(data)) + data


def encode_array(items):
    items = list(items)
    return struct.pack(">i", len(items)) + b"".join(items)


class Decoder:
    def __init__(self, data):
        self.data, self.position = data, 0

    def read(self, layout):
        values = struct.unpack_from(">" + layout, self.data, self.position)
        self.position += struct.calcsize(">" + layout)
        return values[0] if len(values) == 1 else values

    def read_bytes(self, layout="i"):
        size = self.read(layout)
        if size < 0:
            return None
        self.position += size
        return self.data[self.position - size : self.position]

    def read_string(self):
        data = self.read_bytes("h")
        return None if data is None else data.decode()

    def read_array(self, read_item):
        return [read_item() for _ in range(max(0, self.read("i")))]


def build_batch(records, producer_id, sequence, codec=0, epoch=0):
    """Each record is (key, value, timestamp, headers)."""
    builder = DefaultRecordBatchBuilder(
        2, codec, False, producer_id, epoch if producer_id >= 0 else -1, sequence, 1 << 26
    )
    for index, (key, value, timestamp, headers) in enumerate(records):
        builder.append(index, timestamp, key, value, headers)
    return bytes(builder.build())


class KafkaConnection:
    """Each method sends one request for one topic, and returns a dictionary with `error`."""

    def __init__(self, address, tls_context, token, client_id, timeout_s):
        self.socket, self.client_id = socket.create_connection(address, timeout_s), client_id
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=address[0])
        if token:
            self.authenticate(*token.rsplit(":", 1))

    def close(self):
        self.socket.close()

    def receive_exactly(self, size):
        data = bytearray()
        while len(data) < size:
            chunk = self.socket.recv(size - len(data))
            if not chunk:
                raise ConnectionError("the node closed the connection")
            data += chunk
        return bytes(data)

    def send_request(self, api_key, version, body):
        self.socket.sendall(
            encode_bytes(
                struct.pack(">hhi", api_key, version, 1) + encode_string(self.client_id) + body
            )
        )

    def call(self, api_key, version, body):
        self.send_request(api_key, version, body)
        return Decoder(self.receive_exactly(struct.unpack(">i", self.receive_exactly(4))[0])[4:])

    def authenticate(self, user, password):
        self.call(17, 1, encode_string("SCRAM-SHA-256"))

        def exchange(text):
            reply = self.call(36, 0, encode_bytes(text.encode()))
            error, message = reply.read("h"), reply.read_string()
            if error:
                raise PermissionError(f"SASL error {error}: {message}")
            return reply.read_bytes().decode()

        first = f"n={user},r={uuid.uuid4().hex}"
        challenge = exchange("n,," + first)
        fields = dict(item.split("=", 1) for item in challenge.split(","))
        salted = hashlib.pbkdf2_hmac(
            "sha256", password.encode(), base64.b64decode(fields["s"]), int(fields["i"])
        )
        key, final = hmac.digest(salted, b"Client Key", "sha256"), f"c=biws,r={fields['r']}"
        signature = hmac.digest(
            hashlib.sha256(key).digest(), f"{first},{challenge},{final}".encode(), "sha256"
        )
        proof = bytes(a ^ b for a, b in zip(key, signature, strict=False))
        exchange(f"{final},p={base64.b64encode(proof).decode()}")

    def get_metadata(self, name):
        r = self.call(3, 7, encode_array([encode_string(name)]) + b"\0")
        (
            r.read("i"),
            r.read_array(lambda: (r.read("i"), r.read_string(), r.read("i"), r.read_string())),
            r.read_string(),
            r.read("ii"),
        )
        error, _, _ = r.read("h"), r.read_string(), r.read("b")
        rows = r.read_array(
            lambda: (r.read("hiii"), [r.read_array(lambda: r.read("i")) for _ in range(3)])
        )
        return {
            "error": error,
            "leaders": {row[0][1]: row[0][2] for row in rows},
            "replicas": {row[0][1]: row[1][0] for row in rows},
        }

    def init_producer(self):
        _, error, producer_id, _ = self.call(
            22, 1, encode_string(None) + struct.pack(">i", 1000)
        ).read("ihqh")
        return {"error": error, "producer_id": producer_id}

    def produce(self, name, partition, batch, timeout_ms=3000, acks=-1):
        body = (
            encode_string(None)
            + struct.pack(">hii", acks, timeout_ms, 1)
            + encode_string(name)
            + struct.pack(">ii", 1, partition)
            + encode_bytes(batch)
        )
        if acks == 0:
            return self.send_request(0, 8, body)
        r = self.call(0, 8, body)
        r.read("i"), r.read_string()
        _, _, error, offset, _, _ = r.read("iihqqq")
        r.read_array(lambda: (r.read("i"), r.read_string()))
        return {"error": error, "offset": offset, "message": r.read_string()}

    def create_topic(self, name, partition_count, configs):
        r = self.call(
            19,
            4,
            struct.pack(">i", 1)
            + encode_string(name)
            + struct.pack(">ihi", partition_count, -1, 0)
            + encode_array(encode_string(k) + encode_string(str(v)) for k, v in configs.items())
            + struct.pack(">ib", 5000, 0),
        )
        r.read("ii"), r.read_string()
        return {"error": r.read("h"), "message": r.read_string()}

    def delete_topic(self, name):
        r = self.call(20, 3, encode_array([encode_string(name)]) + struct.pack(">i", 5000))
        r.read("ii"), r.read_string()
        return {"error": r.read("h")}

    def delete_records(self, name, partition, offset):
        r = self.call(
            21,
            1,
            struct.pack(">i", 1)
            + encode_string(name)
            + struct.pack(">iiqi", 1, partition, offset, 5000),
        )
        r.read("ii"), r.read_string()
        _, _, start, error = r.read("iiqh")
        return {"error": error, "start": start}

    def describe_configs(self, name):
        r = self.call(
            32, 2, struct.pack(">ib", 1, 2) + encode_string(name) + struct.pack(">ib", -1, 0)
        )
        _, _, error = r.read("iih")
        r.read_string(), r.read("b"), r.read_string()
        rows = r.read_array(
            lambda: (
                r.read_string(),
                r.read_string(),
                r.read("bbb"),
                r.read_array(lambda: (r.read_string(), r.read_string(), r.read("b"))),
            )
        )
        return {"error": error, "configs": {row[0]: row[1] for row in rows}}

    def commit_offset(self, group, name, partition, offset, metadata=""):
        r = self.call(
            8,
            7,
            encode_string(group)
            + struct.pack(">i", -1)
            + encode_string("")
            + encode_string(None)
            + struct.pack(">i", 1)
            + encode_string(name)
            + struct.pack(">iiqi", 1, partition, offset, -1)
            + encode_string(metadata),
        )
        r.read("ii"), r.read_string()
        return {"error": r.read("iih")[2]}

    def fetch_offset(self, group, name, partition):
        r = self.call(
            9,
            5,
            encode_string(group)
            + struct.pack(">i", 1)
            + encode_string(name)
            + struct.pack(">ii", 1, partition),
        )
        r.read("i")
        topics = r.read_array(
            lambda: (
                r.read_string(),
                r.read_array(lambda: (r.read("iqi"), r.read_string(), r.read("h"))),
            )
        )
        error = r.read("h")
        if error:
            return {"error": error}
        (_, offset, _), metadata, error = topics[0][1][0]
        return {"error": error, "offset": offset, "metadata": metadata}

    def delete_offset(self, group, name, partition):
        r = self.call(
            47,
            0,
            encode_string(group)
            + struct.pack(">i", 1)
            + encode_string(name)
            + struct.pack(">ii", 1, partition),
        )
        error, _, topic_count = r.read("hii")
        if error or not topic_count:
            return {"error": error}
        r.read_string()
        return {"error": r.read("iih")[2]}

    def delete_group(self, group):
        r = self.call(42, 1, encode_array([encode_string(group)]))
        r.read("ii"), r.read_string()
        return {"error": r.read("h")}


class KafkaProxy:
    """One listener for each node. It rewrites the brokers' addresses.

    While `is_discarding` is true, Produce responses and all later ones of their connection are
    lost.
    """

    def __init__(self, cluster):
        self.is_discarding = False
        self.ports = {
            cluster.get_address(i, "kafka")[1]: BASE_PORT + 3 * len(cluster.node_ids) + 10 + i
            for i in cluster.node_ids
        }
        self.bootstrap_servers = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        for node_port, port in self.ports.items():
            listener = socket.create_server(("127.0.0.1", port))
            threading.Thread(
                target=self.accept_connections, args=(listener, node_port), daemon=True
            ).start()

    def accept_connections(self, listener, node_port):
        while True:
            client = listener.accept()[0]
            try:
                node = socket.create_connection(("127.0.0.1", node_port))
            except OSError:
                client.close()
                continue
            state = {"produce_ids": set(), "is_broken": False}
            for source, target, transform in (
                (client, node, self.inspect_request),
                (node, client, self.rewrite_response),
            ):
                threading.Thread(
                    target=self.copy_frames, args=(source, target, transform, state), daemon=True
                ).start()

    def inspect_request(self, frame, state):
        if frame[:2] == b"\0\0":
            state["produce_ids"].add(frame[4:8])
        return frame

    def rewrite_response(self, frame, state):
        state["is_broken"] |= self.is_discarding and frame[:4] in state["produce_ids"]
        for node_port, port in self.ports.items():
            frame = frame.replace(
                b"127.0.0.1" + struct.pack(">i", node_port), b"127.0.0.1" + struct.pack(">i", port)
            )
        return None if state["is_broken"] else frame

    def copy_frames(self, source, target, transform, state):
        with contextlib.suppress(OSError), source.makefile("rb") as stream:
            while frame := stream.read(int.from_bytes(stream.read(4), "big")):
                if (frame := transform(frame, state)) is not None:
                    target.sendall(encode_bytes(frame))
        for connection in (source, target):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
