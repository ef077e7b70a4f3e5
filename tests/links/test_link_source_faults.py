"""A link whose forklog source serves a topic without its controller."""

import contextlib
import itertools
from pathlib import Path

import pytest
from confluent_kafka import KafkaException, Producer

from support.cluster import Cluster, run_cluster
from support.links import open_admin, open_link, open_producer, produce_records, read_contents
from support.releases import get_release_binary
from support.transactions import write_value
from support.waiting import TIMEOUT_S, wait_until


def start_available_producer(cluster: Cluster) -> Producer:
    """Returns a transactional producer whose coordinator has a leader."""
    for index in range(30):
        producer = open_producer(cluster, transactional_id=f"service-{index}")
        with contextlib.suppress(KafkaException):
            producer.init_transactions(3)
            return producer
    raise AssertionError("no transaction coordinator is available")


@pytest.mark.parametrize(
    ("release", "restarts_process"),
    [
        (None, False),
        (None, True),
        pytest.param(
            "0.4", False, marks=pytest.mark.xfail(strict=True, reason="docs/known-issues.md")
        ),
    ],
)
def test_aborted_transaction_is_copied_without_the_controller_of_the_source(
    tmp_path: Path, target: Cluster, name: str, release: str | None, restarts_process: bool
) -> None:
    binary = get_release_binary(release) if release else None
    with run_cluster(tmp_path, ["initial_shard_count=2"], binary=binary, node_count=5) as source:
        source.wait_until_healthy()
        status, admin = source.get_status(), open_admin(source)
        voter_ids = set(status["controller_replicas"])
        shard = min(status["shards"], key=lambda item: len(voter_ids & set(item["replicas"])))
        for index in itertools.count():
            source.create_topic(topic := f"{name}-{index}", 1)
            [partition] = admin.list_topics(topic, TIMEOUT_S).topics[topic].partitions.values()
            if set(partition.replicas) == set(shard["replicas"]):
                break
        produce_records(source, topic, 10)
        with open_link(source, target, topic) as link:
            link.create()
            link.start_process()
            link.wait_for_equal_contents()
            source.kill_nodes(sorted(voter_ids - set(shard["replicas"]))[:2])
            if restarts_process:
                link.kill_processes()
                link.start_process()
                produce_records(source, topic, 1)
                link.wait_for_equal_contents()
                # The copy has no transaction to confirm.
                target.run_command("fork", "create", f"{name}-copy", f"--parent={topic}")
            expected_count = 20 + restarts_process
            producer = start_available_producer(source)
            write_value(producer, topic, b"aborted")
            producer.abort_transaction(TIMEOUT_S)
            produce_records(source, topic, 10)
            wait_until(
                lambda: len(read_contents(target, topic)) == expected_count,
                "the copy",
                interval_s=0.2,
            )
