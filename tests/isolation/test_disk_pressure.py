"""Forks on nearly full disks, with stock clients. `FORKLOG_FULL_SIZE=1` uses 512 MiB at 10 MB/s."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import confluent_kafka
import forklog
import pytest

from support.clients import ConfluentClient, query_watermarks
from support.cluster import Cluster, run_cluster
from support.http import HttpClient, get_records_path
from support.waiting import TIMEOUT_S, wait_until

IS_FULL_SIZE = "FORKLOG_FULL_SIZE" in os.environ
LIMIT_MB, RECORDS_PER_S, RETENTION_MS = (512, 1000, 5000) if IS_FULL_SIZE else (64, 200, 1000)
RECORD_BYTES = 10_000
RECORD_COUNT = LIMIT_MB * (200 if IS_FULL_SIZE else 110)
STEPS_PER_S = 10


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, [f"disk_limit_mb={LIMIT_MB}"]) as cluster:
        yield cluster


@pytest.fixture
def topic(confluent: ConfluentClient, name: str) -> str:
    confluent.create_topic(name, 1, {"retention.ms": str(RETENTION_MS)})
    return name


def produce_past_the_limit(cluster: Cluster, topic: str, run_step: Callable[[int], None]) -> None:
    """Fails if the cluster refuses a batch twice: idempotence requires one retry."""
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    producer = confluent_kafka.Producer({**config, "retries": 1})
    errors: list[object] = []
    start_time, step_size = time.monotonic(), RECORDS_PER_S // STEPS_PER_S
    for index in range(RECORD_COUNT):
        value = str(index).encode().ljust(RECORD_BYTES)
        producer.produce(topic, value, on_delivery=lambda error, _: errors.append(error))
        if index % step_size == 0:
            producer.poll(0)
            assert not any(errors), f"production failed after {index} records"
            run_step(index // step_size)
            time.sleep(max(0, start_time + index / RECORDS_PER_S - time.monotonic()))
    producer.flush()
    assert errors == [None] * RECORD_COUNT


@pytest.mark.parametrize("is_used", [True, False] if IS_FULL_SIZE else [True])
def test_continuous_fork_stops_and_tells_its_consumer(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, topic: str, is_used: bool
) -> None:
    confluent.create_fork("shadow", topic, mode="continuous")
    config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": "reader"}
    config |= {"check.crcs": True}
    indexes: list[int] = []
    error_codes: set[int] = set()
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:

        def poll_fork() -> set[int]:
            if not consumer.assignment():
                consumer.assign([confluent_kafka.TopicPartition("shadow", 0, 0)])
            for message in consumer.consume(10_000, 0):
                if error := message.error():
                    error_codes.add(error.code())
                else:
                    indexes.append(int(message.value() or b""))
            return error_codes

        def run_step(_: int) -> None:
            if is_used:
                poll_fork()

        produce_past_the_limit(cluster, topic, run_step)
        assert wait_until(poll_fork, "an error") == {confluent_kafka.KafkaError.POLICY_VIOLATION}

    description = cluster.run_command("fork", "describe", "shadow")
    assert description["summary"]["is_stopped"]
    assert confluent.describe_configs("shadow")["fork.stopped"] == "true"
    expected = list(range(description["partitions"][0]["end_offset"]))
    assert indexes == expected
    # A new consumer gets the same. One call can return its last records and the error.
    indexes.clear()
    error_codes.clear()
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        partition = confluent_kafka.TopicPartition("shadow", 0, confluent_kafka.OFFSET_BEGINNING)
        assert query_watermarks(consumer, partition) == (0, len(expected))
        consumer.assign([partition])
        assert wait_until(poll_fork, "an error") == {confluent_kafka.KafkaError.POLICY_VIOLATION}
    assert indexes == expected
    path = get_records_path("shadow")
    assert api.fetch_json("GET", path, offset=len(expected))["is_stopped"]
    response = api.send_request("GET", path, offset=len(expected), wait_ms=1000)
    assert response.get_error() == (403, "refused")
    print(f"the fork stopped after {len(expected)} of {RECORD_COUNT} records")


@pytest.mark.skipif(not IS_FULL_SIZE, reason="the simulator runs the small size")
def test_stream_of_severed_forks_fails_no_production_append(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    refusals: list[str] = []

    def create_fork(step_index: int) -> None:
        try:
            confluent.create_fork(f"fork-{step_index}", topic)
        except confluent_kafka.KafkaException as error:
            refusals.append(str(error))

    produce_past_the_limit(cluster, topic, create_fork)
    assert refusals
    assert [refusal for refusal in refusals if "pin budget" not in refusal] == []
    print(f"{len(refusals)} forks were refused")


def test_stop_reaches_the_readers_of_an_empty_partition(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    """Java's client logs UNKNOWN_SERVER_ERROR, and would throw at POLICY_VIOLATION."""
    confluent.create_topic("empty", 1)
    for fork_name, parent in (("shadow", topic), ("idle", "empty")):
        confluent.create_fork(fork_name, parent, mode="continuous")
    expected_codes = {
        "confluent-kafka-python": confluent_kafka.KafkaError.POLICY_VIOLATION,
        "apache-kafka-java": confluent_kafka.KafkaError.UNKNOWN,
    }
    config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": "reader"}
    with contextlib.ExitStack() as cleanup:
        consumers = {}
        for software_name in expected_codes:
            consumer = confluent_kafka.Consumer({**config, "client.software.name": software_name})
            cleanup.callback(consumer.close)
            consumer.assign([confluent_kafka.TopicPartition("idle", 0, 0)])
            consumers[software_name] = consumer
        produce_past_the_limit(cluster, topic, lambda _: None)
        for software_name, consumer in consumers.items():
            message = consumer.poll(TIMEOUT_S)
            error = message.error() if message is not None else None
            assert error is not None
            assert error.code() == expected_codes[software_name]


def test_python_package_replays_every_partition_of_a_stopped_fork(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    confluent.create_topic(name, 2, {"retention.ms": str(RETENTION_MS)})
    with forklog.Client(cluster.bootstrap_servers, client_id="service") as client:
        fork, topic = client.fork(name, mode="continuous"), client.get_topic(name)
        topic.append_record("short", partition=1)

        def append_until_stopped() -> bool:
            for _ in range(RECORDS_PER_S // STEPS_PER_S):
                topic.append_record(bytes(RECORD_BYTES), partition=0)
            topic.flush()
            return fork.get_summary().is_stopped

        wait_until(append_until_stopped, "the fork to stop")
        # One fetch at a time reaches the end of partition 1 long before that of partition 0.
        config = {"queued.max.messages.kbytes": 100, "max.partition.fetch.bytes": 100_000}
        with forklog.Client(cluster.bootstrap_servers, kafka_config=config) as reader:
            followed: list[forklog.Record] = []
            with pytest.raises(forklog.ForklogError, match="Policy violation"):
                followed.extend(reader.get_fork(fork.name).replay_records(follow=True))
            replayed = list(reader.get_fork(fork.name).replay_records())
        assert len(followed) == len(replayed) == sum(map(len, fork.get_offsets().values()))
