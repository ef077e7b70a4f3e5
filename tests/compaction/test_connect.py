"""Distributed Kafka Connect copies a file through a topic, while nodes are killed."""

import contextlib
import itertools
import json
import urllib.request
from pathlib import Path

import pytest

from support.cluster import run_cluster
from support.compaction import compact_topics, restart_each_node, run_program
from support.java import JETTY_DIRECTORY, build_connect_command
from support.waiting import wait_until

# Connect has no default for these.
WORKER_SETTINGS = """
group.id=connect
key.converter=org.apache.kafka.connect.json.JsonConverter
value.converter=org.apache.kafka.connect.json.JsonConverter
config.storage.topic=connect-configs
offset.storage.topic=connect-offsets
status.storage.topic=connect-status
"""
# Connect turns idempotence off, and only its connectors' producers can turn it on.
IDEMPOTENCE_SETTINGS = """
config.storage.producer.idempotence.required=false
offset.storage.producer.idempotence.required=false
status.storage.producer.idempotence.required=false
"""
SOURCE_SETTINGS = {
    "at-least-once": "producer.enable.idempotence=true",
    "exactly-once": "exactly.once.source.support=enabled\nconsumer.isolation.level=read_committed",
}


@pytest.mark.skipif(not JETTY_DIRECTORY.exists(), reason="Jetty 12.0 is not installed")
@pytest.mark.parametrize("guarantee", SOURCE_SETTINGS)
def test_connect_resumes_from_compacted_topics(guarantee: str, tmp_path: Path) -> None:
    input_path, output_path = tmp_path / "input.txt", tmp_path / "output.txt"
    output_path.touch()
    line_numbers = itertools.count()

    def copy_lines() -> None:
        with input_path.open("a") as file:
            file.writelines(f"{number}\n" for number in itertools.islice(line_numbers, 100))
        wait_until(lambda: output_path.read_text() == input_path.read_text(), "an exact copy", 120)

    def create_connector(name: str, **config: str) -> bool:
        body = json.dumps({"connector.class": name, **config}).encode()
        url, headers = (
            f"http://{address}/connectors/{name}/config",
            {"Content-Type": "application/json"},
        )
        with contextlib.suppress(OSError):
            urllib.request.urlopen(urllib.request.Request(url, body, headers, method="PUT")).close()
            return True
        return False

    with run_cluster(tmp_path) as cluster:
        cluster.create_topic("lines", 1)
        address, settings_path = cluster.allocate_address(), tmp_path / "worker.properties"
        settings = f"bootstrap.servers={cluster.bootstrap_servers}\nlisteners=http://{address}"
        settings_path.write_text(
            settings + WORKER_SETTINGS + IDEMPOTENCE_SETTINGS + SOURCE_SETTINGS[guarantee]
        )
        command = [*build_connect_command(), settings_path]
        with run_program(command, tmp_path / "first"):
            source = {"file": str(input_path), "topic": "lines"}
            wait_until(lambda: create_connector("FileStreamSource", **source), "the source", 120)
            sink = {"file": str(output_path), "topics": "lines"}
            wait_until(lambda: create_connector("FileStreamSink", **sink), "the sink")
            copy_lines()
            restart_each_node(cluster, copy_lines)
        compact_topics(cluster)
        with run_program(command, tmp_path / "second"):
            copy_lines()
