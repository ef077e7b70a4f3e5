"""Apache Kafka 4.0 or later on loopback, from the distribution in `KAFKA_HOME`."""

import contextlib
import os
import shutil
import subprocess
import uuid
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

from support.node import start_process
from support.ports import HOST, generate_free_ports
from support.waiting import wait_until

KAFKA_HOME = os.environ.get("KAFKA_HOME")
CONTROLLER_ID = 100
START_TIMEOUT_S = 120


def build_command(class_name: str, *arguments: object) -> list[str]:
    options = ["-Xmx1g", "-XX:ActiveProcessorCount=4", "-cp", f"{KAFKA_HOME}/libs/*"]
    return ["java", *options, class_name, *map(str, arguments)]


class KafkaCluster:
    """Brokers with IDs from 1, and one controller. Each broker has a second listener, SECURE, which
    uses `secure_protocol`."""

    def __init__(
        self,
        directory: Path,
        broker_count: int,
        secure_protocol: str,
        settings: Mapping[str, object],
    ) -> None:
        self.directory = directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        addresses = (f"{HOST}:{port}" for port in generate_free_ports())
        self.nodes = {node_id: next(addresses) for node_id in range(1, broker_count + 1)}
        secure_addresses = {node_id: next(addresses) for node_id in self.nodes}
        self.bootstrap_servers = ",".join(self.nodes.values())
        self.secure_bootstrap_servers = ",".join(secure_addresses.values())
        controller_address = next(addresses)
        listeners = {CONTROLLER_ID: f"CONTROLLER://{controller_address}"} | {
            node_id: f"PLAINTEXT://{address},SECURE://{secure_addresses[node_id]}"
            for node_id, address in self.nodes.items()
        }
        protocols = f"CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SECURE:{secure_protocol}"
        for node_id, node_listeners in listeners.items():
            properties = {
                "node.id": node_id,
                "process.roles": "controller" if node_id == CONTROLLER_ID else "broker",
                "listeners": node_listeners,
                "listener.security.protocol.map": protocols,
                "controller.listener.names": "CONTROLLER",
                "controller.quorum.voters": f"{CONTROLLER_ID}@{controller_address}",
                "log.dirs": directory / "data" / str(node_id),
                "default.replication.factor": broker_count,
                "min.insync.replicas": broker_count // 2 + broker_count % 2,
                "offsets.topic.replication.factor": broker_count,
                "offsets.topic.num.partitions": 3,
                "transaction.state.log.replication.factor": broker_count,
                "transaction.state.log.min.isr": 1,
                "transaction.state.log.num.partitions": 3,
                "group.initial.rebalance.delay.ms": 0,
                "broker.heartbeat.interval.ms": 500,
                "broker.session.timeout.ms": 3000,
                "log.cleaner.backoff.ms": 200,
                **settings,
            }
            lines = (f"{name}={value}\n" for name, value in properties.items())
            (directory / f"{node_id}.properties").write_text("".join(lines))

    def format_storage(self, arguments: Iterable[str]) -> None:
        options = ["format", "-t", uuid.uuid4().hex[:22], *arguments, "-c"]
        for path in self.directory.glob("*.properties"):
            command = build_command("kafka.tools.StorageTool", *options, path)
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def restart_nodes(self, node_ids: Iterable[int]) -> None:
        """Starts the nodes, and waits until the cluster lists all running brokers."""
        for node_id in node_ids:
            command = build_command("kafka.Kafka", self.directory / f"{node_id}.properties")
            self.processes[node_id] = start_process(command, self.directory / f"{node_id}.log")
        admin = AdminClient({"bootstrap.servers": self.bootstrap_servers, "log_level": 0})

        def are_listed() -> bool:
            with contextlib.suppress(KafkaException):
                return {*admin.list_topics(timeout=1).brokers, CONTROLLER_ID} == {*self.processes}
            return False

        wait_until(are_listed, "the Kafka brokers", START_TIMEOUT_S, interval_s=0.2)

    def kill_nodes(self, node_ids: Iterable[int]) -> None:
        for process in [self.processes.pop(node_id) for node_id in node_ids]:
            process.kill()
            process.wait()


@contextlib.contextmanager
def run_kafka(
    directory: Path,
    broker_count: int = 3,
    secure_protocol: str = "PLAINTEXT",
    settings: Mapping[str, object] | None = None,
    format_arguments: Iterable[str] = (),
) -> Iterator[KafkaCluster]:
    """Afterwards it deletes the brokers' data and keeps their logs."""
    cluster = KafkaCluster(directory, broker_count, secure_protocol, settings or {})
    try:
        cluster.format_storage(format_arguments)
        cluster.restart_nodes([CONTROLLER_ID, *cluster.nodes])
        yield cluster
    finally:
        cluster.kill_nodes(list(cluster.processes))
        shutil.rmtree(directory / "data", ignore_errors=True)
