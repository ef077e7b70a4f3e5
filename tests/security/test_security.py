"""Stock clients on a cluster with TLS and authentication."""

import http.client
import json
import socket
import ssl
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import confluent_kafka
import confluent_kafka.admin
import kafka
import pytest

from support.cluster import Cluster, get_binary, run_cluster
from support.http import HttpClient
from support.waiting import TIMEOUT_S, wait_until

MECHANISMS = ["SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN"]


@pytest.fixture(scope="module")
def secure(tmp_path_factory: pytest.TempPathFactory, replay_node_count: int) -> Iterator[Cluster]:
    with run_cluster(
        tmp_path_factory.mktemp("secure"), is_secure=True, replay_node_count=replay_node_count
    ) as cluster:
        yield cluster


@pytest.fixture
def service(secure: Cluster, name: str) -> Any:
    """The credential of a service with its own topic and group, both named `name`."""
    secure.run_command("topic", "create", name)
    grants = [f"--{grant}={name}" for grant in ("read", "write", "group")]
    return secure.run_command("user", "create", name, "--role=service", *grants)


def find_first_error(config: dict[str, Any]) -> confluent_kafka.KafkaError:
    errors: list[confluent_kafka.KafkaError] = []
    producer = confluent_kafka.Producer({**config, "error_cb": errors.append, "log_level": 0})
    producer.produce("any", b"")
    wait_until(lambda: producer.poll(0.1) >= 0 and bool(errors), "a connection error")
    producer.purge()
    return errors[0]


@pytest.mark.parametrize("mechanism", MECHANISMS)
def test_librdkafka_authenticates(secure: Cluster, service: Any, name: str, mechanism: str) -> None:
    config = {**secure.get_kafka_config(service), "sasl.mechanism": mechanism}
    # The value spans many TLS records.
    value = bytes(range(256)) * 3000
    producer = confluent_kafka.Producer({**config, "enable.idempotence": True})
    producer.produce(name, value)
    assert producer.flush(TIMEOUT_S) == 0
    consumer = confluent_kafka.Consumer(
        config | {"group.id": name, "auto.offset.reset": "earliest"}
    )
    consumer.subscribe([name])
    message = consumer.poll(TIMEOUT_S)
    consumer.close()
    assert message is not None and message.value() == value

    error = find_first_error({**config, "sasl.password": "not-the-password"})
    assert "the user name or the password is wrong" in error.str()


@pytest.mark.parametrize("mechanism", MECHANISMS)
def test_kafka_python_authenticates(
    secure: Cluster, service: Any, name: str, mechanism: str
) -> None:
    config = {
        "bootstrap_servers": secure.bootstrap_servers,
        "security_protocol": "SASL_SSL",
        "ssl_cafile": secure.ca_file,
        "sasl_mechanism": mechanism,
        "sasl_plain_username": name,
        "sasl_plain_password": service["password"],
    }
    with kafka.KafkaProducer(**config, enable_idempotence=True) as producer:
        assert producer.send(name, b"loaded").get(TIMEOUT_S).offset == 0
    with kafka.KafkaConsumer(name, **config, group_id=name, auto_offset_reset="earliest") as reader:
        assert next(reader).value == b"loaded"


def test_plain_is_refused_without_tls(cluster: Cluster, name: str) -> None:
    config = cluster.run_command("user", "create", name, "--role=agent")["kafka_config"]
    assert confluent_kafka.admin.AdminClient(config).list_topics(timeout=TIMEOUT_S).topics == {}
    error = find_first_error({**config, "sasl.mechanism": "PLAIN"})
    assert "Unsupported SASL mechanism" in error.str()


def open_tls(secure: Cluster, address: str) -> ssl.SSLSocket:
    host, port = address.rsplit(":", 1)
    context = ssl.create_default_context(cafile=secure.ca_file)
    connection = socket.create_connection((host, int(port)), timeout=TIMEOUT_S)
    return context.wrap_socket(connection, server_hostname=host)


def exchange_frames(connection: socket.socket, frame: bytes) -> bytes:
    connection.sendall(struct.pack(">i", len(frame)) + frame)
    with connection.makefile("rb") as reader:
        return reader.read(struct.unpack(">i", reader.read(4))[0])


def test_sasl_messages_follow_handshake_version_0_without_kafka_headers(
    secure: Cluster, service: Any, name: str
) -> None:
    with open_tls(secure, secure.get_node().kafka_address) as connection:
        handshake = struct.pack(">hhihh", 17, 0, 1, -1, 5) + b"PLAIN"
        assert exchange_frames(connection, handshake)[:6] == struct.pack(">ih", 1, 0)
        assert exchange_frames(connection, f"\0{name}\0{service['password']}".encode()) == b""
        metadata = struct.pack(">hhihi", 3, 1, 2, -1, -1)
        assert name.encode() in exchange_frames(connection, metadata)


def test_request_above_4096_bytes_is_refused_before_authentication(secure: Cluster) -> None:
    with open_tls(secure, secure.get_node().kafka_address) as connection:
        # The node closes the connection at the prefix, long before its handshake timeout.
        connection.settimeout(8)
        connection.sendall(struct.pack(">i", 4097))
        assert connection.recv(1) == b""


def test_peer_port_refuses_a_client_without_a_certificate(secure: Cluster) -> None:
    config = (secure.directory / "node-1.toml").read_text().splitlines()
    address = next(json.loads(line.split("=")[1]) for line in config if "peer_address" in line)
    with open_tls(secure, address) as connection, pytest.raises(ssl.SSLError, match="REQUIRED"):
        connection.recv(1)


def test_token_ends_with_its_password_and_no_file_has_a_password(
    secure: Cluster, service: Any, name: str
) -> None:
    def get_status(token: str) -> int:
        connection = http.client.HTTPConnection("localhost")
        connection.sock = open_tls(secure, secure.get_node(1).http_address)
        connection.request("GET", "/v1/topics", headers={"Authorization": f"Bearer {token}"})
        with connection.getresponse() as response:
            return response.status

    assert get_status(service["token"]) == 200
    renewed = secure.run_command("user", "reset-password", name)
    wait_until(lambda: get_status(service["token"]) == 401, "the old token to end")
    assert get_status(renewed["token"]) == 200
    branch = secure.run_command("branch", "create", name, "--topics", name)
    assert get_status(branch["token"]) == 200

    passwords = [credential["password"].encode() for credential in (service, renewed, branch)]
    paths = [path for path in secure.directory.rglob("*") if path.is_file()]
    assert any(name.encode() in path.read_bytes() for path in paths)
    for path in paths:
        assert not any(password in path.read_bytes() for password in passwords), path


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "https://example.com"},
        {"Origin": "null"},
        {"Origin": "http://127.0.0.1:1"},
        {"Sec-Fetch-Site": "cross-site"},
        # A DNS name that the page's owner has pointed at the loopback address.
        {"Host": "example.com", "Origin": "http://example.com", "Sec-Fetch-Site": "same-origin"},
        {"Host": "localhost.example.com"},
    ],
)
def test_web_page_cannot_use_the_loopback_api(
    api: HttpClient, topic: str, fork: str, headers: dict[str, str]
) -> None:
    body = {"name": fork, "parent": topic}
    for method, path in [("POST", "/v1/forks"), ("POST", "/mcp"), ("GET", "/v1/topics")]:
        assert api.send_request(method, path, body, headers).status == 403
    preflight = api.send_request("OPTIONS", "/v1/forks", None, headers)
    assert "Access-Control-Allow-Origin" not in preflight.headers
    assert api.send_request("GET", f"/v1/forks/{fork}").status == 404


@pytest.mark.parametrize("listener", ["kafka_address", "peer_address", "http_address"])
def test_listener_off_loopback_needs_tls_and_authentication(tmp_path: Path, listener: str) -> None:
    def run_binary(*arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([get_binary(), *arguments], capture_output=True, text=True, env={})

    def check_settings(settings: dict[str, str]) -> str:
        # --check only validates, so nothing listens on the address.
        assignments = [f"--set={key}={value}" for key, value in settings.items()]
        return run_binary("server", "--check", f"--set={listener}=log-1:9000", *assignments).stderr

    result = run_binary("security", "init", f"--output-dir={tmp_path}", "--json", "log-1,10.0.0.1")
    settings = json.loads(result.stdout)["nodes"]["log-1"]
    tls = {key: value for key, value in settings.items() if key.startswith("tls_")}
    for partial in ({}, tls, {"admin_password_hash": settings["admin_password_hash"]}):
        assert f"{listener} log-1:9000 is not on loopback" in check_settings(partial)
    assert check_settings(settings) == check_settings({"insecure": "true"}) == ""
    assert {path.stat().st_mode & 0o777 for path in tmp_path.iterdir()} == {0o600}


def test_offsets_of_topic_without_grant_get_an_error(
    secure: Cluster, service: Any, name: str
) -> None:
    """Without the error, a consumer whose grant returns would reset its position."""
    secure.run_command("user", "alter", name, "--read=", "--write=")
    consumer = confluent_kafka.Consumer({**secure.get_kafka_config(service), "group.id": name})
    position = confluent_kafka.TopicPartition(name, 0, 0)
    [result] = consumer.committed([position], TIMEOUT_S)
    with pytest.raises(confluent_kafka.KafkaException, match="TOPIC_AUTHORIZATION_FAILED"):
        consumer.commit(offsets=[position], asynchronous=False)
    consumer.close()
    assert result.error == confluent_kafka.KafkaError.TOPIC_AUTHORIZATION_FAILED


def test_monitoring_user_sees_the_lag(secure: Cluster, service: Any, name: str) -> None:
    producer = confluent_kafka.Producer(
        {**secure.get_kafka_config(service), "enable.idempotence": True}
    )
    for _ in range(1000):
        producer.produce(name, b"event", partition=0)
    assert producer.flush(TIMEOUT_S) == 0
    secure.run_command("group", "reset-offsets", name, f"--topic={name}", "--offsets=0:300")
    user = secure.run_command("user", "create", "monitoring", "--role=service", "--group=*")

    group = secure.run_command("group", "describe", name, token=user["token"])
    assert [(entry["topic"], entry["lag"]) for entry in group["offsets"]] == [(name, 700)]
