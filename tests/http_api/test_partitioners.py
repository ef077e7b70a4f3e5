"""The config `partitioner`: each interface appends a key to the partition of its history."""

import base64
import json
import subprocess
import zlib
from collections import Counter
from collections.abc import Iterator
from typing import Any

import confluent_kafka
import forklog
import kafka
import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.commands import run_command_with_input
from support.http import HttpClient, Response
from support.java import build_java_command
from support.waiting import TIMEOUT_S, wait_until

KEYS = [b"", b"\xff\x00\x80", "ü".encode(), *(b"truck-%d" % 7**index for index in range(12))]
PARTITION_COUNT = 7
# Murmur2, CRC32 and FNV-1a select three different partitions for it.
KEY = b"abc"


@pytest.fixture
def service(cluster: Cluster) -> Iterator[forklog.Client]:
    with forklog.Client(cluster.bootstrap_servers, client_id="service") as client:
        yield client


def encode_record(key: bytes) -> dict[str, Any]:
    return {"key": {"base64": base64.b64encode(key).decode()}, "value": "rerouted"}


def post_key(api: HttpClient, name: str, key: bytes, **fields: str) -> Response:
    """Repeats the request after status 503."""

    def attempt_append() -> Response | None:
        body, headers = {"records": [encode_record(key)]}, {"Idempotency-Key": f"-{key.hex()}"}
        response = api.send_request("POST", f"/v1/topics/{name}/records", body | fields, headers)
        return None if response.status == 503 else response

    return wait_until(attempt_append, "a final response")


def produce_keys(
    cluster: Cluster, name: str, keys: list[bytes], *flags: str
) -> subprocess.CompletedProcess[bytes]:
    lines = "\n".join(json.dumps(encode_record(key)) for key in keys).encode()
    return run_command_with_input(cluster, ["produce", name, "--input-format=json", *flags], lines)


def append_history(library: str, servers: str, name: str) -> None:
    if library == "java":
        arguments = [servers, name, *(key.hex() for key in KEYS)]
        subprocess.run([*build_java_command("KeyPartitions"), *arguments], check=True)
    elif library == "kafka-python":
        with kafka.KafkaProducer(bootstrap_servers=servers) as producer:
            for key in KEYS:
                producer.send(name, b"loaded", key).get(TIMEOUT_S)
    else:
        # librdkafka has a copy of sarama's partitioner.
        config = {"partitioner": "fnv1a_random"} if library == "librdkafka as sarama" else {}
        config |= {"bootstrap.servers": servers, "enable.idempotence": "true"}
        producer = confluent_kafka.Producer(config)
        # librdkafka's default has no partition for an empty key.
        for key in KEYS:
            is_spread = library == "librdkafka" and not key
            producer.produce(name, b"loaded", key, partition=0 if is_spread else -1)
        assert producer.flush(TIMEOUT_S) == 0


@pytest.mark.parametrize(
    ("library", "partitioner"),
    [
        ("java", "murmur2"),
        ("kafka-python", "murmur2"),
        ("librdkafka", "crc32"),
        ("librdkafka as sarama", "fnv1a"),
    ],
)
def test_each_interface_appends_a_key_to_its_history(
    cluster: Cluster,
    service: forklog.Client,
    api: HttpClient,
    name: str,
    library: str,
    partitioner: str,
) -> None:
    flags = [f"--partitions={PARTITION_COUNT}", f"--partitioner={partitioner}"]
    cluster.run_command("topic", "create", name, *flags)
    append_history(library, cluster.bootstrap_servers, name)
    fork = service.fork(f"{service.branch([name]).name}:{name}")
    cluster.run_command("topic", "drop", name)
    produce_keys(cluster, fork.name, KEYS).check_returncode()
    for key in KEYS:
        assert post_key(api, fork.name, key).status == 200
        fork.append_record("rerouted", key=key)
        append = {"name": fork.name, "records": [encode_record(key)], "idempotency_key": repr(key)}
        call = {"method": "tools/call", "params": {"name": "append_records", "arguments": append}}
        headers = {"Accept": "application/json, text/event-stream"}
        headers["Content-Type"] = "application/json"
        api.fetch_json("POST", "/mcp", {"jsonrpc": "2.0", "id": 1, **call}, headers)
    counts = Counter((record.key, record.partition) for record in fork.replay_records())
    assert list(counts.values()) == [5] * len(KEYS), counts
    for key in KEYS:
        assert len(api.search_records(fork.name, key=key, partitioner=partitioner)) == 5


def test_key_needs_a_partitioner_unless_it_has_only_one_partition(
    cluster: Cluster, service: forklog.Client, api: HttpClient, topic: str
) -> None:
    service.get_topic(topic).append_record("loaded", key=KEY).result()
    assert post_key(api, topic, b"first").status == 200
    produce_keys(cluster, topic, [KEY]).check_returncode()
    cluster.run_command("topic", "add-partitions", topic, f"--total={PARTITION_COUNT}")
    fork = service.fork(topic)
    with pytest.raises(forklog.InvalidArgumentError, match="no config partitioner"):
        fork.append_record("refused", key=KEY)
    assert b"no config partitioner" in post_key(api, fork.name, KEY).body
    assert b"no config partitioner" in produce_keys(cluster, fork.name, [KEY]).stderr
    assert fork.get_diff().fork_offset_count == 0

    fork.append_record("named", key=KEY, partitioner="crc32")
    post_key(api, fork.name, KEY, partitioner="crc32")
    produce_keys(cluster, fork.name, [KEY], "--partitioner=crc32")
    # The fork has inherited none, so it follows its topic.
    cluster.run_command("topic", "alter", topic, "--partitioner=crc32")
    fork.append_record("configured", key=KEY)
    changes = [(item.partition, item.fork.offset_count) for item in fork.get_diff().partitions]
    assert changes == [(zlib.crc32(KEY) % PARTITION_COUNT, 4)]


def test_partitioner_that_contradicts_the_config_is_refused(
    cluster: Cluster,
    service: forklog.Client,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
) -> None:
    with pytest.raises(confluent_kafka.KafkaException, match="murmur2, crc32 or fnv1a"):
        confluent.create_topic(name, PARTITION_COUNT, {"partitioner": "md5"})
    confluent.create_topic(name, PARTITION_COUNT, {"partitioner": "crc32"})
    with pytest.raises(forklog.InvalidArgumentError, match="partitioner=crc32"):
        service.get_topic(name).append_record("refused", key=KEY, partitioner="fnv1a")
    assert b"partitioner=crc32" in post_key(api, name, KEY, partitioner="fnv1a").body
    assert b"partitioner=crc32" in produce_keys(cluster, name, [KEY], "--partitioner=fnv1a").stderr
    assert confluent.read_topic(name) == []


@pytest.mark.parametrize("is_fork", [False, True])
def test_retry_finds_its_first_attempt_after_the_partitioner_has_changed(
    cluster: Cluster,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
    fork: str,
    is_fork: bool,
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    confluent.create_fork(fork, name, partitions=0)
    cluster.run_command("topic", "alter", name, "--partitioner=murmur2")
    log = fork if is_fork else name
    receipt = post_key(api, log, KEY).parse_json()
    for change in ("--partitioner=crc32", "--reset=partitioner", "--partitioner=fnv1a"):
        cluster.run_command("topic", "alter", name, change)
        assert post_key(api, log, KEY).parse_json() == receipt
    body = {"records": [encode_record(KEY)], "expected_offset": 0}
    assert api.send_request("POST", f"/v1/topics/{log}/records", body).status == 409
    assert len(confluent.read_topic(log)) == 1


def test_search_by_crc32_finds_an_empty_key_in_any_partition(
    confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, PARTITION_COUNT)
    api.append_records(name, [{"key": ""}], partition=3)
    assert len(api.search_records(name, key="", partitioner="crc32")) == 1
