"""Starts forklog nodes in a temporary directory, optionally behind TCP proxies, and sends
requests to them."""

import contextlib
import http.client
import json
import os
import queue
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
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


def wait_until(predicate, description=None, timeout_s=60, interval_s=0.05):
    """Returns the predicate's result. After `timeout_s`, it raises if `description` is given."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    if not result and description:
        raise HarnessError(f"timeout after {timeout_s} s while waiting for {description}")
    return result


def receive_frame(connection):
    def receive_exactly(size):
        data = bytearray()
        while len(data) < size:
            if not (chunk := connection.recv(min(size - len(data), 1 << 20))):
                raise ConnectionError("end of stream")
            data += chunk
        return bytes(data)

    header = receive_exactly(4)
    return header + receive_exactly(struct.unpack(">i", header)[0])


class KafkaProxy:
    """Forwards Kafka frames. `cluster.on_request(api_key, frame)` can sleep, or return an action.

    "close" closes the connection instead. "lose_response" closes it at the response.
    "discard_responses" keeps it open, but forwards no response from then on.
    """

    def __init__(self, cluster, listen_port, target_port):
        self.cluster, self.target_port = cluster, target_port
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(
                    target=self.forward_requests, args=(self.listener.accept()[0],), daemon=True
                ).start()

    @staticmethod
    def close_sockets(*connections):
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def forward_requests(self, client):
        with client, socket.socket() as server, contextlib.suppress(OSError):
            server.connect(("127.0.0.1", self.target_port))
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            actions = {}
            threading.Thread(
                target=self.forward_responses, args=(server, client, actions), daemon=True
            ).start()
            try:
                while True:
                    frame = receive_frame(client)
                    api_key, _, correlation_id = struct.unpack(">hhi", frame[4:12])
                    action = self.cluster.on_request(api_key, frame)
                    if action == "close":
                        return
                    if action:
                        actions[correlation_id] = action
                    server.sendall(frame)
            finally:
                self.close_sockets(client, server)

    def forward_responses(self, server, client, actions):
        responses = queue.SimpleQueue()

        def send_responses():
            with contextlib.suppress(OSError):
                while entry := responses.get():
                    time.sleep(max(0, entry[0] - time.monotonic()))
                    client.sendall(entry[1])
            self.close_sockets(client, server)

        threading.Thread(target=send_responses, daemon=True).start()
        with contextlib.suppress(OSError):
            while not (
                action := actions.get(struct.unpack(">i", (frame := receive_frame(server))[4:8])[0])
            ):
                responses.put((time.monotonic() + self.cluster.round_trip_time_s, frame))
            while action == "discard_responses":
                receive_frame(server)
        responses.put(None)

    def stop(self):
        self.close_sockets(self.listener)
        self.listener.close()


class RunningCommand:
    """A client command whose output lines are collected in `lines`."""

    def __init__(self, command, is_output_read=True):
        self.process = subprocess.Popen(
            command,
            env=get_clean_environment(),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.lines, self.error_lines, self.threads = [], [], []
        self.start_reader(self.process.stderr, self.error_lines)
        if is_output_read:
            self.start_reader(self.process.stdout, self.lines)

    def start_reader(self, stream, lines):
        def read_lines():
            for line in stream:
                lines.append(line.decode(errors="replace").rstrip("\n"))

        self.threads.append(threading.Thread(target=read_lines, daemon=True))
        self.threads[-1].start()

    def write_input(self, text):
        self.process.stdin.write(text.encode())
        self.process.stdin.flush()

    def wait_for_exit(self, timeout_s=60):
        """Returns the exit status, or None after `timeout_s`."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            status = self.process.wait(timeout_s)
            for thread in self.threads:
                thread.join(5)
            return status

    def terminate(self):
        self.process.terminate()
        return self.wait_for_exit()


class McpSession(RunningCommand):
    """`forklog mcp` on standard input and output."""

    def __init__(self, command):
        super().__init__(command)
        client_info = {"name": "known-bugs", "version": "1"}
        self.call_method(
            "initialize",
            {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client_info},
        )
        self.write_input('{"jsonrpc":"2.0","method":"notifications/initialized"}\n')

    def call_method(self, method, parameters):
        index = len(self.lines)
        self.write_input(
            json.dumps({"jsonrpc": "2.0", "id": index, "method": method, "params": parameters})
            + "\n"
        )
        wait_until(lambda: len(self.lines) > index, f"the response to {method}", 90, 0.002)
        return json.loads(self.lines[index])

    def call_tool(self, tool, **arguments):
        """Returns `isError` and the result."""
        response = self.call_method("tools/call", {"name": tool, "arguments": arguments})
        if "result" not in response:
            return True, response
        text = response["result"]["content"][0]["text"]
        return response["result"].get("isError", False), json.loads(text) if text.startswith(
            "{"
        ) else text


class Cluster:
    """Node `i + 1` has the Kafka port `base + i`, HTTP `base + 10 + i`, peer `base + 20 + i` and
    proxy `base + 30 + i`."""

    def __init__(self, directory, node_count=3, settings=(), has_proxies=False):
        self.directory, self.settings, self.has_proxies = (
            Path(directory),
            list(settings),
            has_proxies,
        )
        self.base_port = int(os.environ["FORKLOG_BASE_PORT"])
        self.node_ids = list(range(1, node_count + 1))
        self.processes, self.commands = {}, []
        self.on_request = lambda api_key, frame: None
        self.round_trip_time_s = 0
        self.proxies = [
            KafkaProxy(self, self.get_port(i, 30), self.get_port(i, 0))
            for i in self.node_ids
            if has_proxies
        ]
        self.bootstrap_servers = ",".join(
            self.get_address(i, 30 if has_proxies else 0) for i in self.node_ids
        )

    def get_port(self, node_id, port_offset):
        return self.base_port + port_offset + node_id - 1

    def get_address(self, node_id, port_offset):
        return f"127.0.0.1:{self.get_port(node_id, port_offset)}"

    def start_node(self, node_id):
        command = [
            get_binary(),
            "server",
            "--node-id",
            str(node_id),
            "--data-dir",
            str(self.directory / f"node-{node_id}"),
        ]
        command += [
            "--kafka-address",
            self.get_address(node_id, 0),
            "--http-address",
            self.get_address(node_id, 10),
        ]
        command += ["--peer-address", self.get_address(node_id, 20), "--memory-limit-mb", "512"]
        command += [
            "--initial-nodes",
            ",".join(f"{i}@{self.get_address(i, 20)}" for i in self.node_ids),
        ]
        command += (
            ["--advertised-kafka-address", self.get_address(node_id, 30)]
            if self.has_proxies
            else []
        )
        command += [
            f"--set={setting}"
            for setting in ["production_threads=1", "fork_threads=2", *self.settings]
        ]
        with (self.directory / f"node-{node_id}.log").open("ab") as log:
            self.processes[node_id] = subprocess.Popen(
                command,
                env=get_clean_environment(),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        self.processes[node_id].send_signal(signal_number)
        self.processes[node_id].wait(60)

    def start(self):
        for node_id in self.node_ids:
            self.start_node(node_id)
        wait_until(
            lambda: self.run_command("cluster", "init", is_checked=False).returncode == 0,
            "cluster init",
        )
        self.wait_until_ready()

    def wait_until_ready(self):
        def is_ready(node_id):
            if self.processes[node_id].poll() is not None:
                log_text = (self.directory / f"node-{node_id}.log").read_text()[-1000:]
                raise HarnessError(
                    f"node {node_id} exited with {self.processes[node_id].returncode}: {log_text}"
                )
            with contextlib.suppress(OSError, http.client.HTTPException):
                return self.send_once("GET", "/readyz", node_id=node_id)[0] == 200

        wait_until(lambda: all(map(is_ready, self.node_ids)), "/readyz")

    def stop(self):
        for process in [command.process for command in self.commands] + list(
            self.processes.values()
        ):
            process.kill()
            process.wait()
        for proxy in self.proxies:
            proxy.stop()

    def send_once(self, method, path, body=None, headers=None, node_id=1, timeout_s=40, **query):
        query = {name: value for name, value in query.items() if value is not None}
        if query:
            path += "?" + urllib.parse.urlencode(query, doseq=True, quote_via=urllib.parse.quote)
        connection = http.client.HTTPConnection(self.get_address(node_id, 10), timeout=timeout_s)
        with contextlib.closing(connection):
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, headers or {})
            response = connection.getresponse()
            data = response.read()
        try:
            return response.status, json.loads(data)
        except ValueError:
            return response.status, data

    def send_request(self, method, path, body=None, headers=None, node_id=1, **query):
        """Repeats the request after status 429 or 503, and returns the last status and body."""
        deadline = time.monotonic() + 60
        while True:
            status, result = self.send_once(method, path, body, headers, node_id, **query)
            if status not in (429, 503) or time.monotonic() > deadline:
                return status, result
            time.sleep(0.1)

    def call_api(self, method, path, body=None, headers=None, node_id=1, **query):
        status, result = self.send_request(method, path, body, headers, node_id, **query)
        if status >= 300:
            raise HarnessError(f"{method} {path} {query}: status {status}: {result}")
        return result

    def build_command(self, *arguments):
        return [get_binary(), *map(str, arguments), "--bootstrap-server", self.bootstrap_servers]

    def run_command(self, *arguments, is_checked=True, input_bytes=b"", timeout_s=120):
        result = subprocess.run(
            self.build_command(*arguments),
            env=get_clean_environment(),
            capture_output=True,
            input=input_bytes,
            timeout=timeout_s,
        )
        if is_checked and result.returncode:
            raise HarnessError(f"{arguments}: status {result.returncode}: {result.stderr}")
        return result

    def run_json_command(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def start_command(self, *arguments, is_output_read=True):
        self.commands.append(RunningCommand(self.build_command(*arguments), is_output_read))
        return self.commands[-1]

    def start_mcp_session(self, *arguments):
        self.commands.append(McpSession(self.build_command("mcp", *arguments)))
        return self.commands[-1]

    def create_topic(self, name, partition_count=1, *configs):
        self.run_command(
            "topic",
            "create",
            name,
            "--partitions",
            partition_count,
            *[f"--config={c}" for c in configs],
        )

    def append_values(self, name, values, partition=0):
        body = {"records": [{"value": value} for value in values]}
        path = f"/v1/topics/{name}/partitions/{partition}/records"
        return self.call_api("POST", path, body, {"Idempotency-Key": uuid.uuid4().hex})[
            "base_offset"
        ]

    def read_records(self, name, partition=0, **query):
        records, offset = [], None
        while True:
            page = self.call_api(
                "GET", f"/v1/topics/{name}/partitions/{partition}/records", offset=offset, **query
            )
            records += page["records"]
            offset = page["next_offset"]
            if offset >= page["end_offset"]:
                return records

    def get_group_offsets(self, group_id):
        result = self.run_command("group", "describe", group_id, "--json", is_checked=False)
        entries = json.loads(result.stdout)["offsets"] if result.returncode == 0 else []
        return {entry["partition"]: entry["committed_offset"] for entry in entries}


@contextlib.contextmanager
def run_cluster(**options):
    directory = tempfile.mkdtemp(prefix="forklog-interfaces-")
    cluster = None
    try:
        cluster = Cluster(directory, **options)
        cluster.start()
        yield cluster
    finally:
        if cluster:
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
