"""Certificates are replaced while the nodes run."""

import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
import tomllib

from support.cluster import Cluster, Node, get_binary, run_cluster
from support.waiting import TIMEOUT_S, wait_until


@pytest.fixture
def secure(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, is_secure=True) as cluster:
        yield cluster


def get_tls_path(cluster: Cluster, kind: str) -> Path:
    """The nodes of `forklog dev` share their TLS files."""
    settings = tomllib.loads((cluster.directory / "node-1.toml").read_text())
    return Path(settings[f"tls_{kind}_file"])


def issue_files(directory: Path, validity_days: int = 90) -> dict[str, str]:
    """Returns the contents of a new certificate, its key and the authority of `directory`."""
    arguments = [f"--output-dir={directory}", f"--validity-days={validity_days}", "127.0.0.1"]
    subprocess.check_output([get_binary(), "security", "init", *arguments])
    names = {"certificate": "node-127.0.0.1.pem", "key": "node-127.0.0.1.key", "ca": "ca.pem"}
    return {kind: (directory / name).read_text() for kind, name in names.items()}


def is_serving(node: Node, certificate: str) -> bool:
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for address in (node.kafka_address, node.http_address):
        host, port = address.rsplit(":", 1)
        with context.wrap_socket(socket.create_connection((host, int(port)))) as connection:
            if connection.getpeercert(binary_form=True) != ssl.PEM_cert_to_DER_cert(certificate):
                return False
    return True


def read_metric(cluster: Cluster, node: Node, name: str) -> float:
    token = Path(str(cluster.admin_token_file)).read_text().strip()
    request = urllib.request.Request(
        f"https://{node.http_address}/metrics", headers={"Authorization": f"Bearer {token}"}
    )
    context = ssl.create_default_context(cafile=cluster.ca_file)
    with urllib.request.urlopen(request, timeout=TIMEOUT_S, context=context) as response:
        lines = response.read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"forklog_{name} "))


def wait_for_problem(cluster: Cluster, text: str) -> None:
    def is_reported() -> bool:
        address = f"--bootstrap-server={cluster.nodes[1].kafka_address}"
        status = cluster.run_command("cluster", "status", address)
        return status["health"] != "healthy" and text in "\n".join(status["problems"])

    wait_until(is_reported, text)


def test_authority_is_replaced_without_a_restart(secure: Cluster, tmp_path: Path) -> None:
    files, ca_path = issue_files(tmp_path / "new-authority"), get_tls_path(secure, "ca")
    ca_path.write_text(ca_path.read_text() + files["ca"])
    for kind in ("certificate", "key"):
        get_tls_path(secure, kind).write_text(files[kind])
    nodes = secure.nodes.values()
    wait_until(lambda: all(is_serving(node, files["certificate"]) for node in nodes), "the reload")
    expiry_time = read_metric(secure, secure.nodes[1], "tls_certificate_expiry_timestamp_seconds")
    assert abs(expiry_time - time.time() - 90 * 86400) < 3600

    ca_path.write_text(files["ca"])
    secure.run_command("user", "create", "router", "--role=service")

    def get_client_authorities() -> object:
        return secure.run_command("user", "reset-password", "router")["kafka_config"]["ssl.ca.pem"]

    wait_until(lambda: get_client_authorities() == files["ca"], "the old authority's removal")
    # The restarted node trusts only the new authority, so its peers need their new certificates.
    secure.kill_nodes([3])
    secure.restart_nodes([3])
    wait_until(lambda: secure.run_command("cluster", "status")["health"] == "healthy", "health")


def test_incomplete_replacement_keeps_the_certificate(secure: Cluster) -> None:
    node, path = secure.nodes[2], get_tls_path(secure, "certificate")
    certificate = path.read_text()
    path.write_text(certificate[:300])
    os.kill(node.pid, signal.SIGHUP)
    wait_until(lambda: read_metric(secure, node, "tls_reload_failing") == 1, "the failed reload")
    assert is_serving(node, certificate)
    log_path = secure.directory / "node-2.log"
    wait_until(lambda: "tls_certificate_file: it has an incomplete" in log_path.read_text(), "log")
    # The other nodes find the shared file at their next periodic check.
    wait_for_problem(secure, "on nodes 1, 2, 3, the TLS files are invalid")

    path.write_text(certificate)
    wait_until(lambda: read_metric(secure, node, "tls_reload_failing") == 0, "the reload")


def test_status_reports_a_node_that_lacks_the_new_authority(
    secure: Cluster, tmp_path: Path
) -> None:
    for kind in ("certificate", "key", "ca"):
        old_path = shutil.copy(get_tls_path(secure, kind), tmp_path)
        secure.nodes[3].command.append(f"--set=tls_{kind}_file={old_path}")
    secure.kill_nodes([3])
    secure.restart_nodes([3])
    files, ca_path = issue_files(tmp_path / "new-authority"), get_tls_path(secure, "ca")
    ca_path.write_text(ca_path.read_text() + files["ca"])
    for kind in ("certificate", "key"):
        get_tls_path(secure, kind).write_text(files[kind])
    wait_for_problem(secure, "tls_ca_file of node 3 does not accept the certificate of nodes 1, 2")


def test_status_reports_wrong_advertised_addresses(secure: Cluster) -> None:
    unnamed_address = secure.nodes[3].kafka_address.replace("127.0.0.1", "127.0.0.3")
    for address, expected in [
        (secure.nodes[2].kafka_address, "nodes 2, 3 advertise the same address"),
        (unnamed_address, "on node 3, the certificate lacks the advertised name 127.0.0.3"),
    ]:
        secure.nodes[3].command.append(f"--set=advertised_kafka_address={address}")
        secure.kill_nodes([3])
        secure.restart_nodes([3])
        wait_for_problem(secure, expected)


def test_sighup_does_not_end_a_node_without_tls(tmp_path: Path) -> None:
    with run_cluster(tmp_path, node_count=1) as cluster:
        os.kill(cluster.get_node().pid, signal.SIGHUP)
        cluster.run_command("topic", "create", "events")
        assert cluster.get_node().is_ready()
