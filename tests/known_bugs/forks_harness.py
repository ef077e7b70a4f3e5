"""Starts a `forklog dev` cluster in a temporary directory, and sends HTTP and CLI requests to
it."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
import uuid
from pathlib import Path


class HarnessError(Exception):
    pass


def get_binary():
    return os.environ["FORKLOG_BINARY"]


def get_clean_environment():
    return {key: value for key, value in os.environ.items() if not key.startswith("FORKLOG_")}


def wait_until(predicate, description, timeout_s=60, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout after {timeout_s} s while waiting for {description}")
        time.sleep(interval_s)
    return result


def encode_blob(value):
    if value is None or isinstance(value, str):
        return value
    return {"base64": base64.b64encode(value).decode()}


def decode_blob(value):
    if value is None:
        return None
    return value.encode() if isinstance(value, str) else base64.b64decode(value["base64"])


def is_process_running(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


class Cluster:
    def __init__(self, directory, settings=(), replay_node_count=0, base_port=None):
        self.directory = Path(directory)
        self.restarted_processes = []
        base_port = base_port or int(os.environ["FORKLOG_BASE_PORT"])
        command = [get_binary(), "dev", "--nodes", "3", "--base-port", str(base_port)]
        command += ["--data-dir", str(self.directory / "cluster")]
        command += [f"--set={setting}" for setting in settings]
        command += [f"--replay-nodes={replay_node_count}"] if replay_node_count else []
        self.process = self.start_process(command, "dev.log")
        self.nodes = []

    def start_process(self, command, log_name):
        with (self.directory / log_name).open("ab") as log:
            return subprocess.Popen(
                command,
                env=get_clean_environment(),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def wait_until_ready(self):
        path = self.directory / "cluster" / "cluster.json"

        def is_ready():
            if self.process.poll() is not None:
                raise HarnessError(
                    "forklog dev exited: " + (self.directory / "dev.log").read_text()
                )
            return path.exists()

        wait_until(is_ready, "cluster.json")
        description = json.loads(path.read_text())
        self.nodes = description["nodes"]
        self.storage_nodes = [node for node in self.nodes if node.get("role") != "replay"]
        self.bootstrap_servers = description["bootstrap_servers"]

    def stop(self):
        for process in self.restarted_processes:
            process.kill()
            process.wait()
        for node in self.nodes:
            if is_process_running(node["pid"]):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node["pid"], signal.SIGCONT)
        self.process.terminate()
        self.process.wait(60)

    def kill_node(self, node, signal_number=signal.SIGKILL):
        os.kill(node["pid"], signal_number)
        wait_until(lambda: not is_process_running(node["pid"]), "the node's exit")

    def restart_node(self, node):
        process = self.start_process(node["command"], f"restarted-{node['node_id']}.log")
        self.restarted_processes.append(process)
        node["pid"] = process.pid

    def wait_for_node(self, node):
        def is_ready():
            with contextlib.suppress(OSError, http.client.HTTPException):
                return self.send_once("GET", "/readyz", node=node)[0] == 200

        wait_until(is_ready, "/readyz")

    def send_once(self, method, path, body=None, headers=None, node=None, timeout_s=40, **query):
        query = {name: value for name, value in query.items() if value is not None}
        if query:
            path += "?" + urllib.parse.urlencode(query, doseq=True, quote_via=urllib.parse.quote)
        node = node or self.nodes[0]
        connection = http.client.HTTPConnection(node["http_address"], timeout=timeout_s)
        with contextlib.closing(connection):
            payload = None if body is None else json.dumps(body)
            connection.request(method, path, payload, headers or {})
            response = connection.getresponse()
            data = response.read()
        try:
            return response.status, json.loads(data)
        except ValueError:
            return response.status, data

    def send_request(self, method, path, body=None, headers=None, node=None, retry_s=60, **query):
        """Repeats the request after status 429 or 503, and returns the last status and body."""
        deadline = time.monotonic() + retry_s
        while True:
            status, result = self.send_once(method, path, body, headers, node, **query)
            if status not in (429, 503) or time.monotonic() > deadline:
                return status, result
            time.sleep(0.1)

    def call_api(self, method, path, body=None, headers=None, node=None, **query):
        status, result = self.send_request(method, path, body, headers, node, **query)
        if status >= 300:
            raise HarnessError(f"{method} {path} {query}: status {status}: {result}")
        return result

    def run_command(self, *arguments, is_checked=True, input_bytes=None):
        command = [get_binary(), *arguments, "--bootstrap-server", self.bootstrap_servers]
        result = subprocess.run(
            command,
            env=get_clean_environment(),
            capture_output=True,
            input=input_bytes,
            timeout=120,
        )
        if is_checked and result.returncode:
            raise HarnessError(f"{arguments}: status {result.returncode}: {result.stderr}")
        return result

    def create_topic(self, name, partition_count=1, **configs):
        flags = [f"--config={key.replace('_', '.')}={value}" for key, value in configs.items()]
        self.run_command("topic", "create", name, "--partitions", str(partition_count), *flags)

    def create_fork(self, name, parent, **fields):
        return self.call_api("POST", "/v1/forks", {"name": name, "parent": parent, **fields})

    def append_records(self, name, records, partition=0, headers=None):
        headers = {"Idempotency-Key": uuid.uuid4().hex, **(headers or {})}
        path = f"/v1/topics/{name}/partitions/{partition}/records"
        return self.call_api("POST", path, {"records": records}, headers)["base_offset"]

    def read_records(self, name, partition=0, headers=None):
        records, offset = [], None
        while True:
            path = f"/v1/topics/{name}/partitions/{partition}/records"
            page = self.call_api("GET", path, headers=headers, offset=offset)
            records += page["records"]
            offset = page["next_offset"]
            if offset >= page["end_offset"]:
                return records


@contextlib.contextmanager
def run_cluster(settings=(), replay_node_count=0, base_port=None):
    directory = tempfile.mkdtemp(prefix="forklog-forks-")
    settings = [setting.replace("{directory}", directory) for setting in settings]
    cluster = Cluster(directory, settings, replay_node_count, base_port)
    try:
        cluster.wait_until_ready()
        yield cluster
    finally:
        cluster.stop()
        shutil.rmtree(directory, ignore_errors=True)


def run_main(run_scenario):
    """`run_scenario(is_control)` returns whether the bug showed, and a summary."""
    try:
        has_bug, summary = run_scenario("--control" in sys.argv[1:])
    except BaseException as error:
        traceback.print_exc()
        print(f"RESULT: harness error: {error!r}", flush=True)
        sys.exit(2)
    print(f"RESULT: {'BUG' if has_bug else 'OK'}: {summary}", flush=True)
    sys.exit(1 if has_bug else 0)
