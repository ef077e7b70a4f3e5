"""Three storage nodes and optional replay nodes on loopback, connected through `PeerProxy`."""

import shutil
import signal
import subprocess
import time
from dataclasses import replace
from pathlib import Path

from independent.history import Recorder
from independent.power_loss import create_volume, get_image_path
from independent.proxy import PeerProxy
from independent.target import Target
from support.clocks import ShiftedClocks
from support.cluster import Cluster

NODE_IDS = [1, 2, 3]
READY_TIMEOUT_S = 60
TMPFS_SIZE = "4g"
# Each is added to `base_port`, together with the node ID.
KAFKA_PORT, HTTP_PORT, PEER_PORT, PROXY_PORT = 0, 3, 6, 9
REPLAY_NODE_IDS = [101, 102, 103]
# The replay nodes' twelve ports follow the 15 of the storage nodes.
REPLAY_PORT_SHIFT = 15 - 100


class LocalCluster:
    """Gives the nodes of a `Cluster` fixed ports, and records each unexpected exit as a failure."""

    def __init__(
        self,
        binary: Path,
        directory: Path,
        base_port: int,
        settings: list[str],
        recorder: Recorder,
        replay_node_count: int = 0,
    ) -> None:
        self.directory, self.base_port, self.settings = directory, base_port, settings
        self.recorder = recorder
        # A build can replace `binary` during the run.
        self.binary = shutil.copy(binary, directory / "forklog")
        self.cluster = Cluster(directory, {}, self.binary)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.mount_points: list[Path] = []
        self.has_volumes = False
        self.proxy = PeerProxy(lambda: {key: p.pid for key, p in list(self.processes.items())})
        self.replay_node_ids = REPLAY_NODE_IDS[:replay_node_count]
        self.all_node_ids = NODE_IDS + self.replay_node_ids
        self.object_directory: Path | None = None
        # The nodes that start with another release than `binary`.
        self.previous_binaries: dict[int, Path] = {}
        self.wall_clocks: dict[int, ShiftedClocks] = {}
        servers, replay_servers = (
            ",".join(self.get_address(KAFKA_PORT, node_id) for node_id in node_ids)
            for node_ids in (NODE_IDS, self.replay_node_ids)
        )
        http_addresses = [self.get_address(HTTP_PORT, node_id) for node_id in self.all_node_ids]
        self.target = Target(self.binary, servers, http_addresses, None, None, replay_servers)
        for node_id in self.all_node_ids:
            self.get_data_directory(node_id).parent.mkdir()
            proxy_port = self.get_port(PROXY_PORT, node_id)
            self.proxy.add_node(node_id, self.get_address(PEER_PORT, node_id), proxy_port)

    def get_port(self, port_offset: int, node_id: int) -> int:
        shift = REPLAY_PORT_SHIFT if node_id in REPLAY_NODE_IDS else 0
        return self.base_port + port_offset + node_id + shift

    def get_address(self, port_offset: int, node_id: int) -> str:
        return f"127.0.0.1:{self.get_port(port_offset, node_id)}"

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / f"node-{node_id}" / "data"

    def enable_security(self) -> None:
        self.cluster.enable_security()
        token = Path(self.cluster.admin_token_file).read_text().strip()
        self.target = replace(self.target, ca_file=Path(self.cluster.ca_file), token=token)

    def enable_racks(self) -> None:
        self.target = replace(self.target, racks=tuple(f"rack-{i}" for i in NODE_IDS))

    def enable_object_store(self) -> None:
        """Uploads and evicts each chunk at once, and folds, sweeps and deletes within seconds."""
        self.object_directory = self.directory / "objects"
        self.object_directory.mkdir()
        self.settings = [
            f"object_store_url={self.object_directory.as_uri()}",
            "local_retention_ms=0",
            "object_deletion_delay_ms=5000",
            "object_manifest_chunks=4",
            *self.settings,
        ]

    def enable_clock_shifts(self) -> None:
        for node_id in self.all_node_ids:
            directory = self.directory / f"clock-{node_id}"
            directory.mkdir()
            self.wall_clocks[node_id] = ShiftedClocks(directory, ["REALTIME"])

    def mount_tmpfs(self) -> None:
        for node_id in NODE_IDS:
            path = self.get_data_directory(node_id).parent
            command = ["mount", "-t", "tmpfs", "-o", f"size={TMPFS_SIZE}", "tmpfs", str(path)]
            subprocess.run(command, check=True)
            self.mount_points.append(path)

    def mount_volumes(self) -> None:
        self.has_volumes = True
        for node_id in self.all_node_ids:
            create_volume(path := self.get_data_directory(node_id).parent)
            self.mount_points.append(path)

    def build_role_settings(self, node_id: int) -> list[str]:
        peers = {i: self.get_address(PROXY_PORT, i) for i in NODE_IDS}
        if node_id not in REPLAY_NODE_IDS:
            return ["initial_nodes=" + ",".join(f"{i}@{address}" for i, address in peers.items())]
        return [
            "role=replay",
            f"seed_addresses={','.join(peers.values())}",
            f"advertised_peer_address={self.get_address(PROXY_PORT, node_id)}",
        ]

    def start_node(self, node_id: int, *extra_settings: str) -> None:
        settings = [
            f"data_dir={self.get_data_directory(node_id)}",
            f"kafka_address={self.get_address(KAFKA_PORT, node_id)}",
            f"http_address={self.get_address(HTTP_PORT, node_id)}",
            f"peer_address={self.get_address(PEER_PORT, node_id)}",
            *self.build_role_settings(node_id),
            *([f"rack=rack-{(node_id - 1) % 3 + 1}"] if self.target.racks else []),
            *self.settings,
            *extra_settings,
        ]
        node = self.cluster.create_node(node_id, **dict(item.split("=", 1) for item in settings))
        node.command[0] = str(self.previous_binaries.get(node_id, self.binary))
        if node_id in self.wall_clocks:
            self.wall_clocks[node_id].preload_library(node)
        self.cluster.start_nodes([node_id])
        self.processes[node_id] = node.process

    def stop_nodes(self, node_ids: list[int], signal_number: int = signal.SIGKILL) -> None:
        for node_id in node_ids:
            self.report_exit(node_id)
            self.processes[node_id].send_signal(signal_number)
        for node_id in node_ids:
            exit_code = self.processes[node_id].wait(30)
            del self.processes[node_id]
            if signal_number == signal.SIGTERM and exit_code != 0:
                message = f"node {node_id} has the exit code {exit_code} after SIGTERM"
                self.recorder.write_event("failure", message=message)

    def report_exit(self, node_id: int) -> bool:
        exit_code = self.processes[node_id].poll()
        if exit_code is not None:
            lines = self.cluster.get_log_path(node_id).read_text().splitlines()
            message = f"node {node_id} exited by itself with the code {exit_code}: {lines[-4:]}"
            self.recorder.write_event("failure", message=message)
        return exit_code is not None

    def initialize(self) -> None:
        for node_id in NODE_IDS:
            self.start_node(node_id)
        self.target.run_command("cluster", "init")
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        """Starts every stopped node, and waits for `/readyz` on all nodes."""
        deadline = time.monotonic() + READY_TIMEOUT_S
        while True:
            for node_id in self.all_node_ids:
                if node_id not in self.processes or self.report_exit(node_id):
                    self.start_node(node_id)
            time.sleep(0.3)
            errors = self.target.get_readiness_errors()
            if not errors:
                return
            if time.monotonic() > deadline:
                raise TimeoutError(f"nodes are not ready after {READY_TIMEOUT_S} s: {errors}")

    def close(self) -> None:
        self.stop_nodes(list(self.processes))
        for path in self.mount_points:
            subprocess.run(["umount", str(path)], check=True)

    def delete_data(self) -> None:
        for node_id in self.all_node_ids:
            shutil.rmtree(path := self.get_data_directory(node_id).parent)
            get_image_path(path).unlink(missing_ok=True)
        if self.object_directory:
            shutil.rmtree(self.object_directory)
        Path(self.binary).unlink()
