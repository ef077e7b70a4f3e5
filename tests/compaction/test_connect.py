"""Distributed Kafka Connect copies a file through a topic, while nodes are killed."""

import contextlib
import itertools
import json
import subprocess
import threading
import urllib.request
from pathlib import Path

import pytest
from kafka.protocol.producer import ProduceRequest

from support.cluster import run_cluster
from support.compaction import compact_topics, restart_each_node, run_program
from support.java import JETTY_DIRECTORY, build_connect_command
from support.proxy import HookProxy
from support.tcp_proxy import Link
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


@pytest.mark.skipif(not JETTY_DIRECTORY.exists(), reason="Jetty 12.0 is not installed")
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="docs/known-issues.md")
def test_retry_of_an_internal_record_is_stored_once(tmp_path: Path) -> None:
    """A new worker writes a random session key to `connect-configs`, and loses the response."""
    is_retried = threading.Event()

    def lose_first_response(link: Link, request: bytes) -> bytes:
        if b"session-key" in request:
            if proxy.lossy_links:
                is_retried.set()
            else:
                proxy.lossy_links.append(link)
        return request

    def has_duplicate() -> bool:
        values = cluster.open_failover_http().read_values("connect-configs")
        return len(set(values)) < len(values)

    with (
        run_cluster(tmp_path, node_count=1) as cluster,
        contextlib.closing(HookProxy(cluster)) as proxy,
    ):
        proxy.hooks[ProduceRequest.API_KEY] = lose_first_response
        settings = [
            f"bootstrap.servers={proxy.bootstrap_servers}",
            f"listeners=http://{cluster.allocate_address()}",
            "plugin.discovery=service_load",
            *(f"{name}.storage.replication.factor=1" for name in ("config", "offset", "status")),
        ]
        settings_path = tmp_path / "worker.properties"
        settings_path.write_text("\n".join(settings) + WORKER_SETTINGS + IDEMPOTENCE_SETTINGS)
        with subprocess.Popen([*build_connect_command(), settings_path], cwd=tmp_path) as worker:
            try:
                wait_until(is_retried.is_set, "the retry", 120)
                with contextlib.suppress(TimeoutError):
                    wait_until(has_duplicate, "a duplicate")
            finally:
                worker.kill()
        assert not has_duplicate()
