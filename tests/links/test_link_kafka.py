"""Links from Apache Kafka, for what only that source does. They need `KAFKA_HOME`."""

import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.cluster import Cluster, get_binary
from support.kafka_cluster import KafkaCluster, run_kafka
from support.links import (
    Link,
    create_topic,
    open_admin,
    open_consumer,
    open_link,
    open_producer,
    produce_records,
    read_contents,
)
from support.ports import HOST
from support.waiting import TIMEOUT_S, wait_until

COMPACTION = {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"}


@pytest.fixture
def source(kafka: KafkaCluster) -> KafkaCluster:
    return kafka


def test_copy_keeps_log_append_times(link: Link) -> None:
    create_topic(link.source, link.name, 1, {"message.timestamp.type": "LogAppendTime"})
    produce_records(link.source, link.name, 10, compression_type="lz4")
    link.create()
    link.start_process()
    contents = link.wait_for_equal_contents()
    assert {timestamp[0] for timestamp, *_ in contents.values()} == {2}
    fork = f"{link.name}-fork"
    link.target.run_command("fork", "create", fork, f"--parent={link.name}", "--offsets=0:1")
    assert read_contents(link.target, fork) == {(0, 0): contents[0, 0]}


def write_keys(link: Link, records: list[tuple[str, str | None]]) -> None:
    producer = open_producer(link.source, compression_type="zstd", linger_ms=100)
    producer.list_topics(link.name, TIMEOUT_S)
    for key, value in records:
        producer.produce(link.name, value, key, 0)
    assert producer.flush(TIMEOUT_S) == 0


def wait_for_removal(link: Link, offset: int) -> None:
    def is_removed() -> bool:
        write_keys(link, [("rolls the segment", "")])
        return (0, offset) not in read_contents(link.source, link.name)

    wait_until(is_removed, "the compaction", interval_s=0.2)


def test_copy_of_a_compacted_source_has_its_state(link: Link) -> None:
    create_topic(link.source, link.name, 1, COMPACTION)
    write_keys(link, [(str(index), "first") for index in range(100)])
    write_keys(link, [(str(index), "second" if index % 2 else None) for index in range(0, 100, 3)])
    wait_for_removal(link, 99)
    write_keys(link, [("last", "first")])
    last_offset = max(read_contents(link.source, link.name))[1]
    link.create()
    link.start_process()
    link.wait_for_partitions("end_offset", [last_offset + 1])
    link.kill_processes()
    write_keys(link, [("last", "second"), ("1", "third"), ("1", None)])
    wait_for_removal(link, last_offset)
    link.run_command("cutover")
    source, copy = read_contents(link.source, link.name), read_contents(link.target, link.name)
    assert source.items() <= copy.items()
    source_state, state = (
        {key: value for _, key, value, _ in log.values()} for log in (source, copy)
    )
    assert state == source_state and state[b"1"] is None


def test_link_stops_if_compaction_can_have_removed_a_tombstone(link: Link) -> None:
    create_topic(link.source, link.name, 1, COMPACTION | {"delete.retention.ms": "1000"})
    write_keys(link, [("deleted", "value")])
    link.create()
    link.start_process()
    link.wait_for_partitions("end_offset", [1])
    link.kill_processes()
    write_keys(link, [("deleted", None)])
    wait_for_removal(link, 1)
    link.start_process()
    link.wait_for_partitions("state", ["stopped"])
    assert "tombstones" in link.list_partitions("stop_reason")[0]


def test_cutover_waits_for_a_group_of_the_consumer_protocol(link: Link) -> None:
    create_topic(link.source, link.name)
    link.create()
    with open_consumer(link.source, link.name, group_protocol="consumer") as consumer:
        consumer.subscribe([link.name])
        wait_until(lambda: consumer.poll(0.05) or consumer.assignment(), "the assignment")
        assert "still consume the source" in link.get_error("cutover", "--max-wait=5s")
    link.run_command("cutover")


@pytest.mark.parametrize("new_record_count", [0, 10, 30])
def test_unclean_election_stops_the_partition(
    tmp_path: Path, target: Cluster, name: str, new_record_count: int
) -> None:
    with run_kafka(tmp_path, 2) as source, open_link(source, target, name) as link:
        config = {"unclean.leader.election.enable": "true", "retention.ms": "-1"}
        create_topic(source, name, 1, config)
        produce_records(source, name, 10)
        leader = open_admin(source).list_topics(name, TIMEOUT_S).topics[name].partitions[0].leader
        source.kill_nodes([3 - leader])
        produce_records(source, name, 10)
        link.create()
        process = link.start_process()
        expected = link.wait_for_equal_contents()
        process.send_signal(signal.SIGSTOP)
        source.kill_nodes([leader])
        time.sleep(4)
        source.restart_nodes([3 - leader])
        produce_records(source, name, new_record_count)
        process.send_signal(signal.SIGCONT)
        link.wait_for_partitions("state", ["stopped"])
        assert "truncated" in link.list_partitions("stop_reason")[0]
        assert len(expected) == 20 and read_contents(target, name) == expected


def test_source_with_client_certificates_and_sasl(
    tmp_path: Path, target: Cluster, name: str
) -> None:
    directory = tmp_path / "tls"
    command = [get_binary(), "security", "init", "--output-dir", directory, HOST]
    subprocess.run(command, check=True, capture_output=True)
    certificate, key = directory / f"node-{HOST}.pem", directory / f"node-{HOST}.key"
    (directory / "keystore.pem").write_text(key.read_text() + certificate.read_text())
    (directory / "token").write_text("link:secret")
    module = "org.apache.kafka.common.security.{}LoginModule required {};".format
    listener = {
        "ssl.keystore.type": "PEM",
        "ssl.keystore.location": directory / "keystore.pem",
        "ssl.truststore.type": "PEM",
        "ssl.truststore.location": directory / "ca.pem",
        "ssl.client.auth": "required",
        "sasl.enabled.mechanisms": "PLAIN,SCRAM-SHA-256,SCRAM-SHA-512",
        "plain.sasl.jaas.config": module("plain.Plain", 'user_link="secret"'),
        "scram-sha-256.sasl.jaas.config": module("scram.Scram", ""),
        "scram-sha-512.sasl.jaas.config": module("scram.Scram", ""),
    }
    settings = {f"listener.name.secure.{name}": value for name, value in listener.items()}
    users = [f"--add-scram=SCRAM-SHA-{bits}=[name=link,password=secret]" for bits in (256, 512)]
    with (
        run_kafka(tmp_path, 1, "SASL_SSL", settings, users) as source,
        open_link(source, target, name) as link,
    ):
        create_topic(source, name, 1, {"retention.ms": "-1"})
        produce_records(source, name, 10)
        arguments = [f"--source={source.secure_bootstrap_servers}", f"--topics={name}"]
        options = [f"--source-ca-file={directory}/ca.pem", f"--source-token-file={directory}/token"]
        assert "cannot connect to the source" in link.get_error("create", *arguments, *options)
        options += [f"--source-certificate-file={certificate}", f"--source-key-file={key}"]
        link.run_command("create", *arguments, *options, "--source-sasl-mechanism=PLAIN")
        link.start_process("run", *options, "--source-sasl-mechanism=SCRAM-SHA-512")
        assert len(link.wait_for_equal_contents()) == 10
        link.run_command("cutover", *options)
