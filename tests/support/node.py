"""One `forklog server` process."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from support.http import HttpClient

DEFAULT_BINARY = Path(__file__).parents[2] / "target/release/forklog"
ADDRESS_SETTINGS = ("kafka_address", "http_address", "peer_address")


def get_binary() -> Path:
    binary = Path(os.environ.get("FORKLOG_BINARY", DEFAULT_BINARY)).resolve()
    if not binary.exists():
        raise FileNotFoundError(f"{binary} is missing: run `cargo build --release`")
    return binary


def start_process(
    command: list[str], log_path: Path, environment: Mapping[str, str] = os.environ
) -> subprocess.Popen[bytes]:
    # FORKLOG_* variables would override the nodes' settings.
    variables = {key: value for key, value in environment.items() if not key.startswith("FORKLOG_")}
    with log_path.open("ab") as log:
        return subprocess.Popen(
            command, env=variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


@dataclass
class Node:
    node_id: int
    pid: int
    kafka_address: str
    http_address: str
    data_dir: str
    command: list[str]
    ca_file: str | None
    # Set if the test started the node; otherwise it is a child of `forklog dev`.
    process: subprocess.Popen[bytes] | None = None
    # `forklog dev` does not report it.
    peer_address: str = ""
    # A program that executes the command, such as `taskset`, with its arguments.
    command_prefix: list[str] = field(default_factory=list)
    environment: Mapping[str, str] = field(default_factory=lambda: os.environ, repr=False)

    def update_settings(self, **settings: object) -> None:
        """Changes the `--set` arguments of the next start. The value None removes a setting."""
        prefixes = tuple(f"--set={key}=" for key in settings)
        self.command = [item for item in self.command if not item.startswith(prefixes)]
        for key, value in settings.items():
            if value is not None:
                self.command.append(f"--set={key}={value}")
            if key in ("data_dir", *ADDRESS_SETTINGS):
                setattr(self, key, str(value))

    def start(self, log_path: Path) -> None:
        command = [*self.command_prefix, *self.command]
        self.process = start_process(command, log_path, self.environment)
        self.pid = self.process.pid

    def send_signal(self, signal_number: int) -> None:
        # The PID 0 would address the test's own process group.
        if not self.pid:
            raise ProcessLookupError(f"node {self.node_id} has never been started")
        os.kill(self.pid, signal_number)

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)

    def is_running(self) -> bool:
        if self.process:
            return self.process.poll() is None
        try:
            self.send_signal(0)
        except ProcessLookupError:
            return False
        return True

    def request_readiness(self) -> tuple[int, bytes] | None:
        """Returns the status and the body of `/readyz`, or None without a response."""
        client = HttpClient(self.http_address, ca_file=self.ca_file, timeout_s=5)
        with contextlib.suppress(OSError), client.open_response("GET", "/readyz") as response:
            return response.status, response.read()
        return None

    def has_started(self) -> bool:
        """Whether the node has opened its disk and answers requests. It need not be ready."""
        readiness = self.request_readiness()
        return readiness is not None and readiness[1] != b"the node is recovering\n"

    def is_ready(self) -> bool:
        readiness = self.request_readiness()
        return readiness is not None and readiness[0] == 200
