"""A cluster on loopback. Either `forklog dev` starts its nodes, or the test creates each one."""

import contextlib
import json
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from support.http import FailoverHttpClient, HttpClient
from support.node import ADDRESS_SETTINGS, Node, get_binary, start_process
from support.ports import HOST, MAX_DEV_NODE_COUNT, find_free_base_port, generate_free_ports
from support.waiting import TIMEOUT_S, wait_until

__all__ = [
    "MAX_REPLAY_NODE_COUNT",
    "NODE_COUNT",
    "Cluster",
    "Node",
    "find_free_base_port",
    "get_binary",
    "load_dev_cluster",
    "run_cluster",
    "start_process",
]

NODE_COUNT = 3
MAX_REPLAY_NODE_COUNT = 3


class Cluster:
    """With replay nodes, `nodes` and `bootstrap_servers` are those, so clients use only them."""

    def __init__(
        self, directory: Path, settings: Mapping[str, object], binary: Path | None = None
    ) -> None:
        """The cluster has no node yet. `create_node` gives `settings` to each."""
        self.directory = directory
        self.settings = dict(settings)
        self.binary = binary
        self.ca_file: str | None = None
        self.admin_token_file: str | None = None
        self.storage_nodes: dict[int, Node] = {}
        self.replay_nodes: dict[int, Node] = {}
        self.nodes = self.storage_nodes
        self.bootstrap_servers = self.storage_bootstrap_servers = ""
        self.log_name_prefix = "node"
        self.free_ports = generate_free_ports()

    def register_node(self, node: Node, is_replay: bool) -> None:
        (self.replay_nodes if is_replay else self.storage_nodes)[node.node_id] = node
        self.nodes = self.replay_nodes or self.storage_nodes
        self.bootstrap_servers = self.get_bootstrap_servers(self.nodes)
        self.storage_bootstrap_servers = self.get_bootstrap_servers(self.storage_nodes)

    def allocate_address(self, host: str = HOST) -> str:
        return f"{host}:{next(self.free_ports)}"

    def create_node(self, node_id: int, host: str = HOST, **settings: object) -> Node:
        """Adds a node without starting it. It gets free ports unless `settings` has addresses."""
        command = [str(self.binary or get_binary()), "server"]
        node = Node(node_id, 0, "", "", "", command, self.ca_file)
        defaults = {"node_id": node_id, "data_dir": self.directory / f"node-{node_id}"}
        for key in ADDRESS_SETTINGS:
            if key not in settings:
                defaults[key] = self.allocate_address(host)
        node.update_settings(**defaults | self.settings | settings)
        self.register_node(node, settings.get("role") == "replay")
        return node

    def create_nodes(self, node_count: int, replay_node_count: int = 0) -> None:
        """Adds the nodes of a new cluster, with IDs from 1, without starting them."""
        addresses = {i: self.create_node(i).peer_address for i in range(1, node_count + 1)}
        if node_count > 1:
            self.set_initial_nodes(addresses)
        seeds = ",".join(addresses.values())
        for index in range(replay_node_count):
            self.create_node(node_count + 1 + index, role="replay", seed_addresses=seeds)

    def set_initial_nodes(self, peer_addresses: Mapping[int, str]) -> None:
        members = ",".join(f"{node_id}@{address}" for node_id, address in peer_addresses.items())
        for node in self.select_nodes(peer_addresses):
            node.update_settings(initial_nodes=members)

    def update_settings(self, **settings: object) -> None:
        """Applies `Node.update_settings` to all nodes, and to those that are created later."""
        self.settings |= settings
        for node in self.get_all_nodes().values():
            node.update_settings(**settings)

    def enable_security(self, hosts: Sequence[str] = (HOST,)) -> None:
        """Nodes that are created later use authentication, and TLS with one shared certificate."""
        directory = self.directory / "tls"
        command = [self.binary or get_binary(), "security", "init", "--output-dir", directory]
        subprocess.run([*command, ",".join(hosts)], check=True, capture_output=True)
        self.ca_file = str(directory / "ca.pem")
        self.admin_token_file = str(directory / "admin.token")
        self.settings |= {
            "tls_certificate_file": directory / f"node-{hosts[0]}.pem",
            "tls_key_file": directory / f"node-{hosts[0]}.key",
            "tls_ca_file": self.ca_file,
            "admin_password_hash": (directory / "admin.hash").read_text().strip(),
        }

    def initialize(self) -> None:
        """Starts the created nodes for the first time, and waits until they are ready."""
        self.start_nodes(self.storage_nodes)
        if len(self.storage_nodes) > 1:
            # The first connection of `cluster init` has 5 s, whatever its `--timeout`.
            self.wait_until_started(self.storage_nodes)
            self.run_command("cluster", "init", node_ids=self.storage_nodes)
        self.start_nodes(self.replay_nodes)
        self.wait_until_ready(self.get_all_nodes())

    def get_node(self, index: int = 0) -> Node:
        return list(self.nodes.values())[index]

    def get_all_nodes(self) -> dict[int, Node]:
        return self.storage_nodes | self.replay_nodes

    def select_nodes(self, node_ids: Iterable[int]) -> list[Node]:
        return [self.get_all_nodes()[node_id] for node_id in node_ids]

    def get_bootstrap_servers(self, node_ids: Iterable[int]) -> str:
        return ",".join(node.kafka_address for node in self.select_nodes(node_ids))

    def get_log_path(self, node_id: int) -> Path:
        """The file has the output of the processes that `start_nodes` has started."""
        return self.directory / f"{self.log_name_prefix}-{node_id}.log"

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

    def open_http(self, node_id: int, timeout_s: float = TIMEOUT_S) -> HttpClient:
        address = self.get_all_nodes()[node_id].http_address
        return HttpClient(address, ca_file=self.ca_file, timeout_s=timeout_s)

    def open_failover_http(self, node_ids: Iterable[int] = (), timeout_s: float = 40) -> HttpClient:
        """The client tries `node_ids`, or all `nodes`, in turn for `timeout_s`."""
        addresses = (node.http_address for node in self.select_nodes(node_ids or self.nodes))
        return FailoverHttpClient(",".join(addresses), ca_file=self.ca_file, timeout_s=timeout_s)

    def attempt_command(
        self,
        *arguments: str,
        token: str | None = None,
        node_ids: Iterable[int] = (),
        input_text: str = "",
    ) -> subprocess.CompletedProcess[str]:
        """Runs a `forklog` command with `token` or as an administrator. It may fail."""
        variables = {
            "FORKLOG_BOOTSTRAP_SERVER": self.get_bootstrap_servers(node_ids)
            or self.bootstrap_servers,
            "FORKLOG_CA_FILE": self.ca_file,
            "FORKLOG_TOKEN_FILE": self.admin_token_file,
            "FORKLOG_TOKEN": token,
        }
        environment = {name: value for name, value in variables.items() if value}
        command = [str(self.binary or get_binary()), *arguments]
        return subprocess.run(
            command, env=environment, input=input_text, capture_output=True, encoding="utf-8"
        )

    def run_text_command(self, *arguments: str, **options: Any) -> str:
        """Returns the output of a command that must succeed. See `attempt_command`."""
        result = self.attempt_command(*arguments, **options)
        sys.stderr.write(result.stderr)
        result.check_returncode()
        return result.stdout

    def run_command(self, *arguments: str, **options: Any) -> Any:
        """Returns the JSON of a command that must succeed. See `attempt_command`."""
        return json.loads(self.run_text_command(*arguments, "--json", **options))

    def get_status(self, node_ids: Iterable[int] = ()) -> Any:
        return self.run_command("cluster", "status", node_ids=node_ids)

    def create_topic(self, name: str, partition_count: int, *configs: str) -> None:
        """Each of `configs` is KEY=VALUE."""
        options = [f"--partitions={partition_count}", *(f"--config={item}" for item in configs)]
        self.run_command("topic", "create", name, *options)

    def kill_nodes(self, node_ids: Iterable[int], signal_number: int = signal.SIGKILL) -> None:
        """Sends the signal to the nodes, and waits until they have exited."""
        nodes = self.select_nodes(node_ids)
        for node in nodes:
            node.send_signal(signal_number)
        wait_until(lambda: not any(node.is_running() for node in nodes), "nodes to exit")

    def stop_nodes(self, node_ids: Iterable[int]) -> None:
        self.kill_nodes(node_ids, signal.SIGTERM)

    def start_nodes(self, node_ids: Iterable[int]) -> None:
        """Does not wait for the nodes."""
        for node in self.select_nodes(node_ids):
            node.start(self.get_log_path(node.node_id))

    def restart_nodes(self, node_ids: Iterable[int]) -> None:
        """Starts killed nodes, and waits until they are ready."""
        node_ids = list(node_ids)
        self.start_nodes(node_ids)
        self.wait_until_ready(node_ids)

    def wait_until_started(self, node_ids: Iterable[int]) -> None:
        """Waits until each node answers requests or has exited."""
        nodes = self.select_nodes(node_ids)
        wait_until(
            lambda: all(not node.is_running() or node.has_started() for node in nodes),
            "nodes to start",
        )

    def wait_until_ready(self, node_ids: Iterable[int], timeout_s: float = TIMEOUT_S) -> None:
        nodes = self.select_nodes(node_ids)
        wait_until(lambda: all(node.is_ready() for node in nodes), "nodes to be ready", timeout_s)

    def wait_until_healthy(self, timeout_s: float = TIMEOUT_S) -> None:
        def is_healthy() -> bool:
            result = self.attempt_command("cluster", "status", "--check", node_ids=self.nodes)
            return result.returncode == 0

        self.wait_until_ready(self.get_all_nodes(), timeout_s)
        wait_until(is_healthy, "a healthy cluster", timeout_s, interval_s=0.1)

    def wait_for_preferred_leaders(self) -> None:
        """Another replica can win a shard's first election, and then hands over after 3 s."""

        def are_leading() -> bool:
            result = self.attempt_command("cluster", "status", "--json")
            return result.returncode == 0 and all(
                [shard["leader"]] == shard["replicas"][:1]
                for shard in json.loads(result.stdout)["shards"]
            )

        wait_until(are_leading, "the preferred leaders", interval_s=0.1)

    def close(self) -> None:
        """Kills the nodes that `forklog dev` has not started."""
        for node in self.get_all_nodes().values():
            if node.process:
                node.process.kill()
                node.process.wait()


def load_dev_cluster(directory: Path) -> Cluster:
    """Describes the cluster of a running `forklog dev --data-dir directory`."""
    description = json.loads((directory / "cluster.json").read_text())
    cluster = Cluster(directory, {})
    # `forklog dev` writes node-ID.log.
    cluster.log_name_prefix = "restarted-node"
    cluster.ca_file = description.get("ca_file")
    cluster.admin_token_file = description.get("admin_token_file")
    fields = ("node_id", "pid", "kafka_address", "http_address", "data_dir", "command")
    for entry in description["nodes"]:
        node = Node(*(entry[field] for field in fields), cluster.ca_file)
        cluster.register_node(node, entry.get("role") == "replay")
    cluster.storage_bootstrap_servers = description["bootstrap_servers"]
    return cluster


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
    assert node_count + replay_node_count <= MAX_DEV_NODE_COUNT, "raise MAX_DEV_NODE_COUNT"
    binary = binary or get_binary()
    log_path = directory / "dev.log"
    data_directory = directory / "cluster"
    is_new = not data_directory.exists()
    command = [str(binary), "dev", "--nodes", str(node_count), "--data-dir", str(data_directory)]
    # Many clusters run at once, so storage nodes have few threads. Replay nodes keep their default.
    command += ["--set=production_threads=1"]
    command += [] if replay_node_count else ["--set=fork_threads=2"]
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
        cluster = load_dev_cluster(data_directory)
        if is_new and node_count > 1:
            cluster.wait_for_preferred_leaders()
        yield cluster
    finally:
        if cluster:
            cluster.close()
        process.terminate()
        process.wait(TIMEOUT_S)
        for node in cluster.get_all_nodes().values() if cluster else []:
            shutil.rmtree(node.data_dir)
