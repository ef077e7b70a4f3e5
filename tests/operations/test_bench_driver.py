"""`forklog bench` with another program as its generator or client."""

import json
import os
import subprocess
from pathlib import Path

from support.cluster import Cluster, get_binary
from support.java import JAR_PREFIXES, build_class_path, build_java_command

DRIVER_PATH = Path(__file__).parents[2] / "benchmarks/StockClientDriver"
FLAGS = "--json --records-per-s 200 --producers 4 --partitions-per-node 3 --warmup-s 0 --phase-s 1"


def run_driver(cluster: Cluster, driver: list[str]) -> subprocess.CompletedProcess[str]:
    command = [str(get_binary()), "bench", "node-load", *FLAGS.split()]
    command += ["--bootstrap-server", cluster.bootstrap_servers, "--", *driver]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_java_driver_delivers_every_record(cluster: Cluster) -> None:
    result = run_driver(cluster, build_java_command(str(DRIVER_PATH)))
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    assert 150 < report["acknowledgement"]["count"] < 250
    assert report["delivery"]["count"] == 4 * report["acknowledgement"]["count"]
    assert report["records_checked"] > report["delivery"]["count"]
    assert report["records_per_batch"] >= 1


def test_failed_driver_fails_the_run(cluster: Cluster) -> None:
    result = run_driver(cluster, ["sh", "-c", "grep -qx connect; echo ready; read line; exit 3"])
    assert result.returncode == 1
    assert "the driver failed (exit status: 3)" in result.stderr


def run_java_client(cluster: Cluster, class_path: str) -> subprocess.CompletedProcess[str]:
    command = [str(get_binary()), "bench", "--json", "--client=java", "--agents=0"]
    command += ["--idle-forks=0", "--history-mb=0", "--warmup-s=0", "--phase-s=1"]
    command += ["--bootstrap-server", cluster.bootstrap_servers]
    variables = os.environ | {"CLASSPATH": class_path}
    return subprocess.run(command, env=variables, capture_output=True, text=True, check=False)


def test_java_client_carries_production(cluster: Cluster) -> None:
    result = run_java_client(cluster, build_class_path(JAR_PREFIXES))
    assert result.returncode == 0, result.stderr
    latencies = json.loads(result.stdout)["control"]["latencies"]
    assert 400 < latencies["acknowledgement"]["count"] < 600
    assert latencies["delivery"]["count"] == 2 * latencies["acknowledgement"]["count"]


def test_java_client_names_its_missing_jars(cluster: Cluster) -> None:
    result = run_java_client(cluster, "")
    assert result.returncode == 1
    assert "Kafka's client jars in CLASSPATH" in result.stderr
