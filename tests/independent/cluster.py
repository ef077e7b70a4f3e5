"""Three `forklog server` processes on loopback, connected through `PeerProxy`."""

import shutil
import signal
import subprocess
import time
from dataclasses import replace
from pathlib import Path

from independent.history import Recorder
from independent.proxy import PeerProxy
from independent.target import Target, build_environment

NODE_IDS = [1, 2, 3]
READY_TIMEOUT_S = 60
TMPFS_SIZE = "4g"
# Each is added to `base_port`, together with the node ID.
KAFKA_PORT, HTTP_PORT, PEER_PORT, PROXY_PORT = 0, 3, 6, 9


class LocalCluster:
    def __init__(
        self, binary: Path, directory: Path, base_port: int, settings: list[str], recorder: Recorder
    ) -> None:
        self.directory, self.base_port, self.settings = directory, base_port, settings
        self.recorder = recorder
        # A build can replace `binary` during the run.
        self.binary = shutil.copy(binary, directory / "forklog")
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.mount_points: list[Path] = []
        self.proxy = PeerProxy(lambda: {key: p.pid for key, p in list(self.processes.items())})
        servers = ",".join(self.get_address(KAFKA_PORT, node_id) for node_id in NODE_IDS)
        http_addresses = [self.get_address(HTTP_PORT, node_id) for node_id in NODE_IDS]
        self.target = Target(self.binary, servers, http_addresses, ca_file=None, token=None)
        for node_id in NODE_IDS:
            self.get_data_directory(node_id).parent.mkdir()
            port = base_port + node_id
            self.proxy.add_listener(node_id, port + PROXY_PORT, port + PEER_PORT)

    def get_address(self, port_offset: int, node_id: int) -> str:
        return f"127.0.0.1:{self.base_port + port_offset + node_id}"

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / f"node-{node_id}" / "data"

    def enable_security(self) -> None:
        """All nodes share one certificate."""
        directory = self.directory / "tls"
        command = [self.binary, "security", "init", "--output-dir", directory, "127.0.0.1"]
        subprocess.run(command, check=True, capture_output=True)
        self.settings = [
            f"tls_certificate_file={directory / 'node-127.0.0.1.pem'}",
            f"tls_key_file={directory / 'node-127.0.0.1.key'}",
            f"tls_ca_file={directory / 'ca.pem'}",
            f"admin_password_hash={(directory / 'admin.hash').read_text().strip()}",
            *self.settings,
        ]
        token = (directory / "admin.token").read_text().strip()
        self.target = replace(self.target, ca_file=directory / "ca.pem", token=token)

    def mount_tmpfs(self) -> None:
        for node_id in NODE_IDS:
            path = self.get_data_directory(node_id).parent
            command = ["mount", "-t", "tmpfs", "-o", f"size={TMPFS_SIZE}", "tmpfs", str(path)]
            subprocess.run(command, check=True)
            self.mount_points.append(path)

    def start_node(self, node_id: int, *extra_settings: str) -> None:
        peers = ",".join(f"{i}@{self.get_address(PROXY_PORT, i)}" for i in NODE_IDS)
        settings = [
            f"node_id={node_id}",
            f"data_dir={self.get_data_directory(node_id)}",
            f"kafka_address={self.get_address(KAFKA_PORT, node_id)}",
            f"http_address={self.get_address(HTTP_PORT, node_id)}",
            f"peer_address={self.get_address(PEER_PORT, node_id)}",
            f"initial_nodes={peers}",
            *self.settings,
            *extra_settings,
        ]
        command = [str(self.binary), "server", *(f"--set={item}" for item in settings)]
        variables = build_environment()
        with (self.directory / f"node-{node_id}.log").open("ab") as log:
            self.processes[node_id] = subprocess.Popen(
                command, env=variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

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
            lines = (self.directory / f"node-{node_id}.log").read_text().splitlines()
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
            for node_id in NODE_IDS:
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
        for node_id in NODE_IDS:
            shutil.rmtree(self.get_data_directory(node_id).parent)
        Path(self.binary).unlink()
