"""Continuous forks and promotion, with stock clients and the command line."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import confluent_kafka
import pytest

from support.clients import Client, ConfluentClient, make_records, make_values
from support.cluster import Cluster
from support.waiting import TIMEOUT_S

ROOT = Path(__file__).parents[2]


def run_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [cluster.get_node().command[0], *arguments]
    command += ["--bootstrap-server", cluster.bootstrap_servers]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)


def promote_fork(cluster: Cluster, *arguments: str) -> dict[str, Any]:
    result = run_command(cluster, "fork", "promote", "--json", *arguments)
    report = json.loads(result.stdout)
    assert (result.returncode == 0) == (report["status"] in ("promoted", "ready"))
    return report


def produce_keys(cluster: Cluster, topic: str, *keys: bytes) -> None:
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    producer = confluent_kafka.Producer(config)
    for key in keys:
        producer.produce(topic, topic.encode(), key, partition=0)
    assert producer.flush(TIMEOUT_S) == 0


@pytest.mark.parametrize("codec", ["none", "gzip"])
def test_group_consumer_follows_parent_and_fork_and_resumes(
    client: Client, topic: str, fork: str, codec: str
) -> None:
    values = make_values("old", 5)
    client.produce_values(topic, {0: values})
    client.create_fork(fork, topic, mode="continuous")
    with contextlib.closing(client.open_producer(codec)) as producer:

        def append_values(name: str) -> list[bytes]:
            new_values = make_values(f"round-{len(values)}", 7)
            for value in new_values:
                producer.send_value(name, 0, value)
            values.extend(new_values)
            producer.wait_for_outcomes(len(values) - 5)
            return new_values

        with client.open_consumer(fork, fork) as consumer:
            assert consumer.read_records(5) == make_records(values)
            for name in [fork, topic, topic, fork, topic]:
                start = len(values)
                expected = make_records(append_values(name), start=start)
                assert consumer.read_records(7) == expected
            consumer.commit_offsets()
        start = len(values)
        expected = make_records(append_values(topic) + append_values(fork), start=start)
    with client.open_consumer(fork, fork) as consumer:
        assert consumer.read_records(14) == expected
    assert client.read_topic(fork) == make_records(values)
    assert len(client.read_topic(topic)) == 5 + 4 * 7


def test_history_and_partitions_limit_what_a_continuous_fork_inherits(
    cluster: Cluster, confluent: ConfluentClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 2)
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    producer = confluent_kafka.Producer(config)

    def append_old_record(value: bytes) -> None:
        for partition in range(2):
            producer.produce(name, value, partition=partition, timestamp=1000)
        assert producer.flush(TIMEOUT_S) == 0

    append_old_record(b"before")
    confluent.create_fork(fork, name, mode="continuous", partitions="0", history_ms=60_000)
    append_old_record(b"after")
    assert confluent.read_topic(fork) == make_records([b"after"], start=1)
    configs = confluent.describe_configs(fork)
    assert (configs["fork.mode"], configs["fork.offsets"]) == ("continuous", "0:1")


def test_command_line_names_conflicts_and_promotes_once(
    cluster: Cluster, confluent: ConfluentClient, name: str, fork: str
) -> None:
    run_command(cluster, "topic", "create", name, "--config", "fork.promote.enable=true")
    run_command(cluster, "fork", "create", fork, "--parent", name, "--mode", "continuous")
    produce_keys(cluster, fork, b"a", b"b\xff\n")
    produce_keys(cluster, name, b"c", b"b\xff\n")
    produce_keys(cluster, fork, b"c")

    diff = json.loads(run_command(cluster, "fork", "diff", fork, "--json").stdout)
    assert (diff["fork_offset_count"], diff["parent_offset_count"]) == (3, 2)
    assert [record["offset"] for record in diff["partitions"][0]["fork"]["records"]] == [0, 1, 4]
    report = promote_fork(cluster, fork)
    conflict = {"key": {"base64": "Yv8K"}, "fork_offset": 1, "parent_offset": 1}
    assert (report["status"], report["partitions"][0]["conflicts"]) == ("refused", [conflict])
    result = run_command(cluster, "fork", "promote", fork)
    assert "KEY IN CONFLICT" in result.stdout
    assert "1 of the fork's keys" in result.stderr
    result = run_command(cluster, "fork", "promote", fork, "--client-id", "agent-1")
    assert "agent-1" in result.stderr

    assert promote_fork(cluster, fork, "--check", "none", "--dry-run")["status"] == "ready"
    result = run_command(cluster, "fork", "promote", fork, "--check", "none", "--expect-id", "0")
    assert "the name now has the ID" in result.stderr
    assert len(confluent.read_topic(name)) == 2
    for check in ["none", "keys"]:
        report = promote_fork(cluster, fork, "--check", check, "--expect-records", "3")
        assert (report["status"], report["promoted_record_count"]) == ("promoted", 3)
    assert confluent.read_topic(name) == make_records([name.encode()] * 2 + [fork.encode()] * 3)
    assert len(confluent.read_topic(fork)) == 5


def test_example_drops_the_bad_proposal_and_promotes_the_good_one(
    cluster: Cluster, confluent: ConfluentClient
) -> None:
    confluent.create_topic("bookings", 4, {"partitioner": "crc32", "fork.promote.enable": "true"})
    variables = {
        "PYTHONPATH": str(ROOT / "python"),
        "FORKLOG_BOOTSTRAP_SERVER": cluster.bootstrap_servers,
    }
    command = [sys.executable, ROOT / "examples" / "validate_and_promote.py"]
    assert subprocess.check_output(command, env=os.environ | variables, text=True).splitlines() == [
        "Dropped 'all on truck-1': truck-1 would carry 27 pallets.",
        "Promoted 'split': all 2 own records of the fork are in bookings.",
        "Production: {'truck-1': 24, 'truck-2': 18}",
    ]
    assert len(confluent.read_topic("bookings")) == 8
    assert "bookings" not in run_command(cluster, "fork", "list").stdout
    confluent.delete_topic("bookings")


def test_conflict_between_default_partitioners_is_refused(
    cluster: Cluster, confluent: ConfluentClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 8, {"fork.promote.enable": "true"})
    confluent.create_fork(fork, name)
    for topic, config in [(fork, {}), (name, {"partitioner": "murmur2_random"})]:
        base_config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
        producer = confluent_kafka.Producer(base_config | config)
        producer.produce(topic, b"value", b"truck-1")
        assert producer.flush(TIMEOUT_S) == 0
    report = promote_fork(cluster, fork)
    assert report["pending_record_count"] + report["promoted_record_count"] == 1
    assert (report["status"], report["conflict_count"]) == ("refused", 1)
    assert len(confluent.read_topic(name)) == 1
