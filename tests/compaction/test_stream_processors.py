"""Stream processors with state, on their defaults: while nodes are killed, and on a branch.

Kafka Streams needs KAFKA_STREAMS_JARS, a directory with its jars, which no registry in use has.
"""

import contextlib
import json
import os
import sys
from collections.abc import Iterator
from pathlib import Path

import confluent_kafka
import pytest

from support.cluster import run_cluster
from support.compaction import compact_topics, restart_each_node, run_program, wait_for_stored_state
from support.java import SOURCE_DIRECTORY
from support.waiting import TIMEOUT_S, wait_until

ROOT = Path(__file__).parents[2]
QUIX_PYTHON = Path(sys.prefix, "quix/bin/python")
STREAMS_JARS = os.environ.get("KAFKA_STREAMS_JARS", "")
# Each has the path that it needs, and its command.
PROCESSORS = {
    "quix": (QUIX_PYTHON, [QUIX_PYTHON, ROOT / "tests/clients/python/quix_counter.py"]),
    "kafka-streams": (
        STREAMS_JARS,
        ["java", "-Xmx512m", "-cp", f"{STREAMS_JARS}/*", SOURCE_DIRECTORY / "StreamsCounter.java"],
    ),
}
GUARANTEES = [
    ("quix", "at-least-once"),
    ("quix", "exactly-once"),
    ("kafka-streams", "at_least_once"),
    ("kafka-streams", "exactly_once_v2"),
]
KEYS = [f"key-{index}".encode() for index in range(20)]
# Kafka Streams commits every 30 s, and stays in its group for 45 s after it has closed.
RESULT_TIMEOUT_S = 150
Config = dict[str, str]


def send_events(config: Config) -> None:
    """Sends 10 for each key."""
    producer = confluent_kafka.Producer({**config, "enable.idempotence": True})
    for key in KEYS * 10:
        producer.produce("events", b"event", key)
    assert producer.flush(TIMEOUT_S) == 0


def wait_for_counts(config: Config, expected_count: int) -> None:
    consumer = confluent_kafka.Consumer({**config, "group.id": "observer"})
    consumer.assign([confluent_kafka.TopicPartition("counts", 0, 0)])
    counts = {}

    def has_expected_counts() -> bool:
        messages = [message for message in consumer.consume(10_000, 0.2) if not message.error()]
        counts.update((message.key(), int(message.value())) for message in messages)
        assert max(counts.values(), default=0) <= expected_count
        return counts == dict.fromkeys(KEYS, expected_count)

    with contextlib.closing(consumer):
        wait_until(has_expected_counts, f"counts of {expected_count}", RESULT_TIMEOUT_S)


@pytest.mark.timeout(450)
@pytest.mark.parametrize(("processor", "guarantee"), GUARANTEES)
def test_state_survives_kills_and_continues_on_a_branch(
    processor: str, guarantee: str, tmp_path: Path
) -> None:
    required_path, command = PROCESSORS[processor]
    if not os.path.exists(required_path):
        pytest.skip(f"{processor} is not installed")

    @contextlib.contextmanager
    def run_processor(name: str, config: Config) -> Iterator[None]:
        """Each run starts without local state."""
        with run_program([*command, json.dumps(config), guarantee], tmp_path / name):
            send_events(config)
            yield

    with run_cluster(tmp_path) as cluster:
        production = {"bootstrap.servers": cluster.bootstrap_servers}
        cluster.create_topic("events", 3)
        cluster.create_topic("counts", 1)
        with run_processor("first", production):
            wait_for_counts(production, 10)
            restart_each_node(cluster, lambda: send_events(production))
            wait_for_counts(production, count := 40)
            if processor == "quix":
                # All of that can fit in one checkpoint, which leaves nothing to compact.
                wait_for_stored_state(cluster)
                send_events(production)
                wait_for_counts(production, count := count + 10)
        topics = compact_topics(cluster)
        branch = cluster.run_command(
            "branch", "create", f"--topics={','.join(topics)}", "--copy-groups=counter"
        )["kafka_config"]
        with run_processor("branch", branch):
            send_events(branch)
            wait_for_counts(branch, count + 20)
            with run_processor("second", production):
                wait_for_counts(production, count + 10)
