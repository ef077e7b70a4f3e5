"""The clients of the matrix, and the commands that start their drivers."""

import os
import subprocess
import sys
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from support.java import build_java_command

SOURCE_DIRECTORY = Path(__file__).parents[1] / "clients"
DEBIAN_GOPATH = Path("/usr/share/gocode")


@dataclass(frozen=True)
class Client:
    command: list[str]
    # The driver's arguments for gzip, for a request or delivery timeout of about 2 s, and for a
    # record size limit above a fork's.
    gzip_arguments: list[str]
    timeout_arguments: list[str]
    size_arguments: list[str]
    # Whether its sends overlap. They then have no order, and can store a record again under a new
    # sequence: see docs/guide/kafka-clients.md.
    can_resequence: bool = False
    supports_unkeyed_records: bool = True


def build_debian_sarama_driver(output_directory: Path, source_name: str) -> str:
    """Debian's release of sarama has the import path of its former owner."""
    source = (SOURCE_DIRECTORY / "sarama" / source_name).read_text()
    (output_directory / "sarama.go").write_text(source.replace("IBM/sarama", "Shopify/sarama"))
    variables = os.environ | {
        "GO111MODULE": "off",
        "GOPATH": str(DEBIAN_GOPATH),
        "CGO_CFLAGS": "-w",
    }
    subprocess.run(["go", "build", "sarama.go"], cwd=output_directory, env=variables, check=True)
    return str(output_directory / "sarama")


def get_python_command(library: str) -> list[str]:
    return [sys.executable, str(SOURCE_DIRECTORY / f"python/{library}_producer.py")]


def find_clients(build_directory: Path) -> dict[str, Client]:
    """Returns the installed clients, by name."""
    clients = {
        "librdkafka": Client(
            get_python_command("confluent_kafka"),
            ['{"compression.type": "gzip"}'],
            ['{"delivery.timeout.ms": 2000}'],
            ['{"message.max.bytes": 4000000}'],
        ),
        "kafka-python": Client(
            get_python_command("kafka_python"),
            ['{"compression_type": "gzip"}'],
            ['{"delivery_timeout_ms": 2000, "request_timeout_ms": 1000}'],
            ['{"max_request_size": 4000000}'],
        ),
        "java": Client(
            build_java_command("ProducerDriver"),
            ["compression.type=gzip"],
            ["delivery.timeout.ms=2000", "request.timeout.ms=1000"],
            ["max.request.size=4000000"],
        ),
        "aiokafka": Client(
            get_python_command("aiokafka"),
            ['{"compression_type": "gzip"}'],
            ['{"request_timeout_ms": 2000}'],
            ['{"max_request_size": 4000000}'],
        ),
    }
    if (SOURCE_DIRECTORY / "kafkajs/node_modules").exists():
        command = ["node", str(SOURCE_DIRECTORY / "kafkajs/producer.mjs")]
        arguments = ["--gzip"], ["--request-timeout=2000"], []
        # known_bugs/kafkajs_unkeyed_retry_stored_twice.py has its unkeyed records.
        create_client = partial(Client, supports_unkeyed_records=False)
        clients["kafkajs"] = create_client(command, *arguments, can_resequence=True)
        mixed_command = [*command, "--mix-partitions"]
        clients["kafkajs-mixed"] = create_client(mixed_command, *arguments, can_resequence=True)
        clients["kafkajs-safe"] = create_client([*command, "--concurrent-sends=1"], *arguments)

    create_go_client = partial(
        Client,
        gzip_arguments=["-gzip"],
        timeout_arguments=["-timeout=2s"],
        size_arguments=["-max-bytes=4000000"],
        supports_unkeyed_records=False,
    )
    if (DEBIAN_GOPATH / "src/github.com/Shopify/sarama").exists():
        driver = build_debian_sarama_driver(build_directory, "producer.go")
        clients["sarama-debian"] = create_go_client([driver])
    if driver := os.environ.get("SARAMA_DRIVER"):
        clients["sarama"] = create_go_client([driver])
        clients["sarama-retries"] = create_go_client([driver, "-retries=1000"])
    if driver := os.environ.get("FRANZ_GO_DRIVER"):
        clients["franz-go"] = create_go_client([driver])
    return clients
