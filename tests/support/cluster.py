"""A `forklog dev` cluster of three storage nodes on loopback."""

import contextlib
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support.waiting import TIMEOUT_S, wait_until

NODE_COUNT = 3
MAX_REPLAY_NODE_COUNT = 3
PORT_COUNT = 3 * (NODE_COUNT + MAX_REPLAY_NODE_COUNT)
# Below the ephemeral range, so that no outgoing connection takes the port of a killed node.
BASE_PORTS = range(21000, 24000 - PORT_COUNT, PORT_COUNT)
# Each pytest-xdist worker has its own ports, because those of a killed node appear to be free.
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKER_BASE_PORTS = BASE_PORTS[WORKER_INDEX :: int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))]
# A random order keeps concurrent test runs apart. The cycle delays the reuse of a port.
BASE_PORT_CYCLE = itertools.cycle(random.sample(WORKER_BASE_PORTS, len(WORKER_BASE_PORTS)))
DEFAULT_BINARY = Path(__file__).parents[2] / "target/release/forklog"


@dataclass
class Node:
    node_id: int
    pid: int
    kafka_address: str
    http_address: str
    data_dir: str
    command: list[str]
    ca_file: str | None
    # Set if the test restarted the node; otherwise it is a child of `forklog dev`.
    process: subprocess.Popen[bytes] | None = None

    def is_running(self) -> bool:
        if self.process:
            return self.process.poll() is None
        try:
            os.kill(self.pid, 0)
        except ProcessLookupError:
            return False
        return True

    def is_ready(self) -> bool:
        connection = http.client.HTTPConnection(self.http_address, timeout=5)
        if self.ca_file:
            context = ssl.create_default_context(cafile=self.ca_file)
            connection = http.client.HTTPSConnection(self.http_address, timeout=5, context=context)
        with contextlib.closing(connection), contextlib.suppress(OSError):
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        return False


class Cluster:
    """With replay nodes, `nodes` and `bootstrap_servers` are those, so clients use only them."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        description = json.loads((directory / "cluster.json").read_text())
        self.storage_bootstrap_servers: str = description["bootstrap_servers"]
        self.ca_file: str | None = description.get("ca_file")
        self.admin_token_file: str | None = description.get("admin_token_file")
        fields = ("node_id", "pid", "kafka_address", "http_address", "data_dir", "command")
        self.storage_nodes: dict[int, Node] = {}
        self.replay_nodes: dict[int, Node] = {}
        for node in description["nodes"]:
            nodes = self.replay_nodes if node.get("role") == "replay" else self.storage_nodes
            nodes[node["node_id"]] = Node(*(node[field] for field in fields), self.ca_file)
        self.nodes = self.replay_nodes or self.storage_nodes
        self.bootstrap_servers = ",".join(node.kafka_address for node in self.nodes.values())

    def get_node(self, index: int = 0) -> Node:
        return list(self.nodes.values())[index]

    def get_all_nodes(self) -> dict[int, Node]:
        return self.storage_nodes | self.replay_nodes

    def list_storage_connections(self) -> set[tuple[int, ...]]:
        """The port pairs of open and recently closed client connections to the storage nodes."""
        nodes = self.storage_nodes.values()
        addresses = [item for node in nodes for item in (node.kafka_address, node.http_address)]
        ports = {int(address.rsplit(":", 1)[1]) for address in addresses}
        rows = (line.split()[1:3] for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
        pairs = (tuple(sorted(int(address[-4:], 16) for address in row)) for row in rows)
        return {pair for pair in pairs if ports.intersection(pair)}

    def get_kafka_config(self, service: Any) -> dict[str, str]:
        """A service's credential lists the storage nodes, and the result lists `nodes`."""
        addresses = {"bootstrap.servers": self.bootstrap_servers} if self.replay_nodes else {}
        return service["kafka_config"] | addresses

    def run_command(self, *arguments: str, token: str | None = None) -> Any:
        """Returns the JSON of a `forklog` command, sent with `token` or as an administrator."""
        variables = {
            "FORKLOG_BOOTSTRAP_SERVER": self.bootstrap_servers,
            "FORKLOG_CA_FILE": self.ca_file,
            "FORKLOG_TOKEN_FILE": self.admin_token_file,
            "FORKLOG_TOKEN": token,
        }
        environment = {name: value for name, value in variables.items() if value}
        command = [str(get_binary()), *arguments, "--json"]
        return json.loads(subprocess.check_output(command, env=environment))

    def kill_nodes(self, node_ids: Iterable[int], signal_number: int = signal.SIGKILL) -> None:
        """Sends the signal to the nodes, and waits until they have exited."""
        nodes = [self.get_all_nodes()[node_id] for node_id in node_ids]
        for node in nodes:
            os.kill(node.pid, signal_number)
        wait_until(lambda: not any(node.is_running() for node in nodes), "nodes to exit")

    def restart_nodes(self, node_ids: Iterable[int]) -> None:
        """Starts killed nodes, and waits until they are ready."""
        nodes = [self.get_all_nodes()[node_id] for node_id in node_ids]
        for node in nodes:
            log_path = self.directory / f"restarted-node-{node.node_id}.log"
            node.process = start_process(node.command, log_path)
            node.pid = node.process.pid
        wait_until(lambda: all(node.is_ready() for node in nodes), "restarted nodes to be ready")

    def kill_restarted_nodes(self) -> None:
        """Ends the processes that `forklog dev` does not know."""
        for node in self.get_all_nodes().values():
            if node.process:
                node.process.kill()
                node.process.wait()


def get_binary() -> Path:
    binary = Path(os.environ.get("FORKLOG_BINARY", DEFAULT_BINARY)).resolve()
    if not binary.exists():
        raise FileNotFoundError(f"{binary} is missing: run `cargo build --release`")
    return binary


def start_process(command: list[str], log_path: Path) -> subprocess.Popen[bytes]:
    # FORKLOG_* variables would override the nodes' settings.
    variables = {key: value for key, value in os.environ.items() if not key.startswith("FORKLOG_")}
    with log_path.open("ab") as log:
        return subprocess.Popen(
            command, env=variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def find_free_base_port() -> int:
    for base_port in itertools.islice(BASE_PORT_CYCLE, len(WORKER_BASE_PORTS)):
        with contextlib.ExitStack() as listeners, contextlib.suppress(OSError):
            for port in range(base_port, base_port + PORT_COUNT):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port
    raise RuntimeError(f"no {PORT_COUNT} consecutive ports are free in {WORKER_BASE_PORTS}")


@contextlib.contextmanager
def run_cluster(
    directory: Path,
    settings: Iterable[str] = (),
    is_secure: bool = False,
    binary: Path | None = None,
    replay_node_count: int = 0,
    node_count: int = NODE_COUNT,
    confirms_disks: bool = False,
) -> Iterator[Cluster]:
    """Runs a cluster in `directory`. Afterwards it deletes the nodes' data and keeps their logs."""
    binary = binary or get_binary()
    log_path = directory / "dev.log"
    data_directory = directory / "cluster"
    command = [str(binary), "dev", "--nodes", str(node_count), "--data-dir", str(data_directory)]
    command += [f"--set={setting}" for setting in settings]
    command += ["--confirm-disks"] if confirms_disks else []
    command += ["--secure"] if is_secure else []
    command += [f"--replay-nodes={replay_node_count}"] if replay_node_count else []
    process = start_process([*command, "--base-port", str(find_free_base_port())], log_path)

    def is_ready() -> bool:
        if process.poll() is not None:
            raise RuntimeError(f"forklog dev exited: {log_path.read_text()}")
        return (data_directory / "cluster.json").exists()

    cluster = None
    try:
        wait_until(is_ready, "cluster.json")
        cluster = Cluster(data_directory)
        yield cluster
    finally:
        if cluster:
            cluster.kill_restarted_nodes()
        process.terminate()
        process.wait(TIMEOUT_S)
        for node in cluster.get_all_nodes().values() if cluster else []:
            shutil.rmtree(node.data_dir)
