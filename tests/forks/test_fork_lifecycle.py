"""Each client library creates a fork, appends to it, consumes it in a group and drops it.

A program in clients/ takes BOOTSTRAP_SERVERS PARENT FORK RECORD_COUNT. It appends `what-if` to
partition 0, prints `PARTITION OFFSET VALUE` for each record, and then `committed OFFSET`.
"""

import subprocess
import sys
from pathlib import Path

import pytest

from support.clients import ConfluentClient, make_records, make_values
from support.java import build_java_command
from support.raw import ErrorCode, RawClient

CLIENTS = Path(__file__).parents[1] / "clients"
CONFLUENT_KAFKA = [sys.executable, "python/confluent_kafka_lifecycle.py"]
COMMANDS = {
    "confluent-kafka": [*CONFLUENT_KAFKA, "classic"],
    "confluent-kafka with KIP-848": [*CONFLUENT_KAFKA, "consumer"],
    "kafka-python": [sys.executable, "python/kafka_python_lifecycle.py"],
    "aiokafka": [sys.executable, "python/aiokafka_lifecycle.py"],
    "java": [*build_java_command("ForkLifecycle"), "classic"],
    "java with KIP-848": [*build_java_command("ForkLifecycle"), "consumer"],
    "kafkajs": ["node", "kafkajs/fork_lifecycle.mjs"],
    "rdkafka": ["cargo", "run", "--quiet", "--locked", "--manifest-path", "rdkafka/Cargo.toml"],
}


@pytest.mark.parametrize("library", COMMANDS)
def test_fork_lifecycle(
    confluent: ConfluentClient, raw: RawClient, name: str, fork: str, library: str
) -> None:
    confluent.create_topic(name, 3)
    history = confluent.produce_values(name, {i: make_values(str(i), 20) for i in range(3)})
    expected = sorted(history + make_records([b"what-if"], start=20))

    command = [*COMMANDS[library], confluent.bootstrap_servers, name, fork, str(len(expected))]
    *lines, last_line = subprocess.check_output(command, cwd=CLIENTS, text=True).splitlines()

    lines.sort(key=lambda line: line.split()[0])
    assert lines == [f"{item.partition} {item.offset} {item.value.decode()}" for item in expected]
    assert last_line == "committed 21"
    assert raw.describe_topic(fork).error_code == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
    assert confluent.read_topic(name) == history
