"""One machine's part of one run."""

import contextlib
import os
import shlex
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .barrier import Barrier
from .counters import sample_machine
from .plan import Run

# Offsets from `base_port`. Nothing listens on the probe port, so the kernel answers alone.
KAFKA_PORT, HTTP_PORT, PEER_PORT, BARRIER_PORT, PROBE_PORT, FIRST_STORE_PORT = range(6)
ZONE_COUNT = 3
BUCKET = "history"
START_TIMEOUT_S = 120
# The time that the relay's generators have to connect.
RELAY_START_DELAY_S = 3
# The standard streams, the listener and the WAL.
OTHER_RELAY_FILE_COUNT = 5
# The time for a throttled node's pauses, and their period.
PAUSE_S, THROTTLE_PERIOD_S = 0.03, 0.1
REPORTED_WARNING_COUNT = 50


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {START_TIMEOUT_S} s for {description}")
        time.sleep(0.2)


@dataclass
class Machine:
    run: Run
    # IP addresses, by machine index.
    hosts: list[str]
    index: int
    base_port: int
    data_directory: Path
    output_directory: Path
    barrier: Barrier
    variables: dict[str, str] = field(default_factory=dict)
    process: subprocess.Popen[bytes] | None = None
    # When each line of a generator's log appeared, in seconds since its start.
    setup_times: dict[str, float] = field(default_factory=dict)

    def get_role(self) -> str:
        return self.run.list_roles()[self.index]

    def get_address(self, index: int, port: int) -> str:
        return f"{self.hosts[index]}:{self.base_port + port}"

    def list_addresses(self, role: str, port: int, template: str = "{}") -> str:
        indexes = self.run.list_machines(role)
        return ",".join(template.format(self.get_address(index, port)) for index in indexes)

    def get_store_addresses(self) -> dict[int, str]:
        """The ports differ, since MinIO on one host would take all addresses for its own."""
        stores = enumerate(self.run.list_machines("store"), FIRST_STORE_PORT)
        return {index: self.get_address(index, port) for port, index in stores}

    def get_path(self, suffix: str) -> Path:
        return self.output_directory / f"{self.get_role()}-{self.index}{suffix}"

    def start_process(self, command: list[str]) -> None:
        """The script that it writes restarts a node after a failure of its machine."""
        variables = self.variables | {"PATH": os.environ["PATH"]}
        assignments = [f"{name}={value}" for name, value in variables.items()]
        redirections = f">>{shlex.quote(str(self.get_path('.out')))}"
        redirections += f" 2>>{shlex.quote(str(self.get_path('.log')))}"
        self.get_path(".log").touch()
        line = f"exec env {shlex.join(assignments + command)} {redirections}"
        self.get_path(".sh").write_text(f"ulimit -n $(ulimit -Hn)\n{line}\n")
        self.restart_process()

    def restart_process(self) -> None:
        self.process = subprocess.Popen(["bash", self.get_path(".sh")], start_new_session=True)

    def kill_process(self) -> None:
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()

    def check_process(self) -> bool:
        if self.process and self.process.poll() is not None:
            raise RuntimeError(f"the process has exited: {self.get_path('.log').read_text()}")
        return True

    def wait_for_listener(self, port: int) -> None:
        def is_listening() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex((self.hosts[self.index], self.base_port + port)) == 0

        wait_until(lambda: self.check_process() and is_listening(), "the listener")

    def run_client(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [*shlex.split(self.run.client_command), *arguments]
        variables = os.environ | self.variables
        return subprocess.run(command, env=variables, capture_output=True, text=True)

    def share_credentials(self) -> None:
        """The first machine creates them. They are for this run alone, and travel in clear text."""
        directory, files = self.data_directory / "tls", {}
        if self.index == 0:
            files = {"store.key": os.urandom(16).hex()}
            if self.run.tls:
                hosts = [self.hosts[index] for index in self.run.list_machines("storage", "replay")]
                result = self.run_client("security", "init", f"--output-dir={directory}", *hosts)
                result.check_returncode()
                files |= {path.name: path.read_text() for path in directory.iterdir()}
        files = self.barrier.wait_for_all(files)[0]
        directory.mkdir(exist_ok=True)
        for name, text in files.items():
            with (directory / name).open("w") as file:
                file.write(text)
                file.flush()
                os.fsync(file.fileno())
        role, host = self.get_role(), self.hosts[self.index]
        if self.run.store_machines:
            self.variables |= {
                "AWS_ACCESS_KEY_ID": "benchmark",
                "AWS_SECRET_ACCESS_KEY": files["store.key"],
            }
        if self.run.tls:
            self.variables["FORKLOG_CA_FILE"] = str(directory / "ca.pem")
            self.variables["FORKLOG_TOKEN_FILE"] = str(directory / "admin.token")
        if role in ("storage", "replay") and self.run.tls:
            self.variables |= {
                "FORKLOG_TLS_CERTIFICATE_FILE": str(directory / f"node-{host}.pem"),
                "FORKLOG_TLS_KEY_FILE": str(directory / f"node-{host}.key"),
                "FORKLOG_TLS_CA_FILE": str(directory / "ca.pem"),
                "FORKLOG_ADMIN_PASSWORD_HASH": files["admin.hash"].strip(),
            }
        elif role in ("storage", "replay"):
            self.variables["FORKLOG_INSECURE"] = "true"

    def start_store(self) -> None:
        """All store machines form one MinIO deployment without parity."""
        user, password = "benchmark", self.variables["AWS_SECRET_ACCESS_KEY"]
        self.variables |= {
            "MINIO_ROOT_USER": user,
            "MINIO_ROOT_PASSWORD": password,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "MINIO_STORAGE_CLASS_STANDARD": "EC:0",
            # It allows a directory on the root file system.
            "MINIO_CI_CD": "1",
            "HOME": str(self.data_directory),
        }
        addresses, parent = self.get_store_addresses(), self.data_directory.parent
        address, indexes = addresses[self.index], list(addresses)
        drives = [f"http://{addresses[index]}{parent}/{index}/store" for index in indexes]
        drives = drives if len(drives) > 1 else [str(self.data_directory / "store")]
        self.start_process(["minio", "server", "--quiet", "--address", address, *drives])
        command = ["curl", "-sf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["-u", f"{user}:{password}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        command += [
            "-X",
            "PUT" if self.index == indexes[0] else "GET",
            f"http://{address}/{BUCKET}",
        ]

        def has_bucket() -> bool:
            return subprocess.run(command, capture_output=True).returncode == 0

        wait_until(lambda: self.check_process() and has_bucket(), "the bucket")

    def start_node(self) -> None:
        role = self.get_role()
        command = [*shlex.split(self.run.server_command), "server", f"--node-id={self.index + 1}"]
        command += [f"--role={role}", f"--data-dir={self.data_directory}/node"]
        command += [f"--set=rack={self.get_zone()}"]
        for name, port in [("kafka", KAFKA_PORT), ("http", HTTP_PORT), ("peer", PEER_PORT)]:
            command.append(f"--{name}-address={self.get_address(self.index, port)}")
        peers = self.list_addresses("storage", PEER_PORT)
        if role == "storage":
            nodes = (f"{index + 1}@{address}" for index, address in enumerate(peers.split(",")))
            command += [f"--initial-nodes={','.join(nodes)}", *shlex.split(self.run.storage_flags)]
        else:
            command += [f"--seed-addresses={peers}", *shlex.split(self.run.replay_flags)]
        if stores := list(self.get_store_addresses().values()):
            self.variables["AWS_ENDPOINT_URL"] = f"http://{stores[self.index % len(stores)]}"
            command.append(f"--set=object_store_url=s3://{BUCKET}/benchmark")
        self.start_process(command)
        self.wait_for_listener(KAFKA_PORT)

    def get_zone(self) -> str:
        return f"zone-{self.index % ZONE_COUNT}"

    def wait_for_readiness(self) -> None:
        url = f"http{'s' * self.run.tls}://{self.get_address(self.index, HTTP_PORT)}/readyz"
        command = ["curl", "-sf", "--noproxy", "*", url]
        command += ["--cacert", self.variables["FORKLOG_CA_FILE"]] if self.run.tls else []

        def is_ready() -> bool:
            return subprocess.run(command, capture_output=True).returncode == 0

        wait_until(lambda: self.check_process() and is_ready(), url)

    def start_cluster(self) -> None:
        role = self.get_role()
        self.share_credentials()
        if role == "store":
            self.start_store()
        self.barrier.wait_for_all()
        if role == "storage":
            self.start_node()
        self.barrier.wait_for_all()
        if self.index == 0:
            address = self.get_address(0, KAFKA_PORT)
            result = self.run_client("cluster", "init", f"--bootstrap-server={address}")
            if result.returncode:
                raise RuntimeError(f"cluster init failed: {result.stderr}")
        if role == "replay":
            self.start_node()
        if role in ("storage", "replay"):
            self.wait_for_readiness()

    def start_relay(self) -> None:
        if self.get_role() == "storage":
            command = [*shlex.split(self.run.server_command), "server", f"--index={self.index}"]
            command += [f"--servers={self.list_addresses('storage', KAFKA_PORT)}"]
            command += [f"--listen-address={self.get_address(self.index, KAFKA_PORT)}"]
            command += [f"--wal-file={self.data_directory}/relay.wal", "--duration-s=86400"]
            self.start_process([*command, *shlex.split(self.run.storage_flags)])
            assert self.process
            descriptors = Path(f"/proc/{self.process.pid}/fd")

            # It listens at once, but accepts only after it has filled its WAL and connected to each
            # server. Until then, the generators would fill its backlog.
            def is_connected() -> bool:
                return (
                    len(list(descriptors.iterdir()))
                    >= 2 * self.run.storage_machines + OTHER_RELAY_FILE_COUNT
                )

            wait_until(lambda: self.check_process() and is_connected(), "the relay's peers")

    def start_generator(self, run_time_s: float) -> None:
        """Returns when the warm-up starts."""
        run, workers = self.run, self.run.list_machines("production", "agent")
        servers = self.list_addresses("storage", KAFKA_PORT)
        command = shlex.split(run.client_command)
        if run.system == "relay":
            start_time_s = int(run_time_s) + RELAY_START_DELAY_S
            command += ["generator", f"--servers={servers}", f"--start-at={start_time_s}"]
        else:
            command += ["bench", "--json", f"--start-at={int(1000 * run_time_s)}"]
            command += [f"--bootstrap-server={servers}", f"--agent-workers={run.agent_machines}"]
            url = "http://{}/metrics"
            if not run.tls:
                command += [f"--metrics-urls={self.list_addresses('storage', HTTP_PORT, url)}"]
            if run.replay_machines:
                command += [f"--agent-bootstrap-server={self.list_addresses('replay', KAFKA_PORT)}"]
            if run.replay_machines and not run.tls:
                command += [
                    f"--replay-metrics-urls={self.list_addresses('replay', HTTP_PORT, url)}"
                ]
        command += [f"--worker-count={len(workers)}", f"--worker-index={workers.index(self.index)}"]
        command += [f"--warmup-s={run.warmup_s}", f"--phase-s={run.phase_s}"]
        self.start_process([*command, *shlex.split(run.workload_flags)])
        if run.system == "relay":
            time.sleep(max(0, start_time_s - time.time()))
            return
        while self.check_process() and not any("Warming up" in line for line in self.setup_times):
            time.sleep(0.05)
            for line in self.get_path(".log").read_text().splitlines():
                self.setup_times.setdefault(line, time.time() - run_time_s)

    def create_topic(self, run_time_s: float) -> None:
        """The generators use the topic of this name if it exists."""
        arguments = ["topic", "create", f"bench-{int(1000 * run_time_s)}"]
        arguments += [f"--bootstrap-server={self.get_address(0, KAFKA_PORT)}"]
        result = self.run_client(*arguments, *shlex.split(self.run.topic_flags))
        if result.returncode:
            raise RuntimeError(f"topic create failed: {result.stderr}")

    def start_recorder(self) -> None:
        command = [*shlex.split(self.run.client_command), "verify", "--json", "--duration=24h"]
        command += [f"--bootstrap-server={self.list_addresses('storage', KAFKA_PORT)}"]
        command += [f"--history={self.data_directory}/history.jsonl"]
        self.start_process([*command, *shlex.split(self.run.recorder_flags)])

    def inject_faults(self, start_time: float, stop: threading.Event) -> None:
        for fault in self.run.list_faults():
            is_in_zone = fault.target == self.get_zone() and self.get_role() == "storage"
            if not (is_in_zone or fault.target == str(self.index + 1)):
                continue
            if stop.wait(start_time + fault.start_s - time.monotonic()) or not self.process:
                return
            if fault.action == "kill":
                self.kill_process()
                stop.wait(fault.duration_s)
                self.restart_process()
                continue
            pause_s = PAUSE_S if fault.action == "throttle" else fault.duration_s
            end_time = time.monotonic() + fault.duration_s
            while time.monotonic() < end_time and not stop.is_set():
                self.process.send_signal(signal.SIGSTOP)
                stop.wait(pause_s)
                self.process.send_signal(signal.SIGCONT)
                stop.wait(THROTTLE_PERIOD_S - PAUSE_S)

    def collect_samples(self, stop: threading.Event) -> list[dict[str, float]]:
        others = [index for index in self.run.list_machines("storage") if index != self.index]
        addresses = [(self.hosts[index], self.base_port + PROBE_PORT) for index in others]
        is_node = self.get_role() in ("storage", "replay") and self.run.system == "forklog"
        url = f"http://{self.get_address(self.index, HTTP_PORT)}/metrics"
        metrics_url = url if is_node and not self.run.tls else None
        return sample_machine(self.run.warmup_s, addresses, metrics_url, self.data_directory, stop)

    def run_load(self) -> dict[str, Any]:
        role = self.get_role()
        is_generator = role in ("production", "agent")
        is_recorder = role == "recorder" and self.run.system == "forklog"
        run_time_s = max(self.barrier.wait_for_all(time.time()).values())
        if self.index == 0 and self.run.topic_flags:
            self.create_topic(run_time_s)
        self.barrier.wait_for_all()
        if is_generator:
            self.start_generator(run_time_s)
        self.barrier.wait_for_all()
        if self.index == len(self.hosts) - 1:
            print(f"{self.run.name}: the warm-up starts at {time.time():.1f}", flush=True)
        if is_recorder:
            self.start_recorder()
        stop = threading.Event()
        with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
            stack.callback(stop.set)
            samples = executor.submit(self.collect_samples, stop)
            faults = executor.submit(self.inject_faults, time.monotonic(), stop)
            if is_generator and self.process:
                self.process.wait()
            self.barrier.gather_values(None)
        faults.result()
        if is_recorder and self.process:
            self.process.send_signal(signal.SIGINT)
            self.process.wait()
        result: dict[str, Any] = {"samples": samples.result(), "setup_times": self.setup_times}
        if self.process:
            lines = self.get_path(".log").read_text().splitlines()
            warnings = [line[:500] for line in lines if " WARN " in line or " ERROR " in line]
            result["warnings"] = warnings[:REPORTED_WARNING_COUNT]
        if self.process and (exit_code := self.process.poll()):
            result["error"] = f"exit code {exit_code}: {self.get_path('.log').read_text()[-500:]}"
        if is_generator or is_recorder:
            result["report"] = self.get_path(".out").read_text()
        if is_recorder and "error" in result:
            shutil.copy(self.data_directory / "history.jsonl", self.get_path(".jsonl"))
        return result

    def execute_run(self) -> dict[int, Any]:
        """The last machine gets the results of all that are not lost."""
        shutil.rmtree(self.data_directory, ignore_errors=True)
        self.data_directory.mkdir(parents=True)
        self.output_directory.mkdir(parents=True, exist_ok=True)
        try:
            self.start_relay() if self.run.system == "relay" else self.start_cluster()
            return self.barrier.gather_values(self.run_load(), self.index == len(self.hosts) - 1)
        finally:
            self.kill_process()
            shutil.rmtree(self.data_directory, ignore_errors=True)
