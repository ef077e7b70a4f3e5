"""Added partitions, rolling restarts, metrics and the alert rules, with a stock client."""

import contextlib
import re
import signal
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import confluent_kafka
import confluent_kafka.admin
import pytest

from support.clients import ConfluentClient, make_records, make_values
from support.cluster import Cluster, run_cluster
from support.links import open_link
from support.waiting import TIMEOUT_S, wait_until

ALERT_RULES_PATH = Path(__file__).parents[2] / "deploy/alerts.yml"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("operations")) as cluster:
        yield cluster


def read_metrics(cluster: Cluster) -> str:
    """Returns the metrics of all nodes."""
    texts = []
    for node in cluster.nodes.values():
        with urllib.request.urlopen(f"http://{node.http_address}/metrics", timeout=5) as response:
            texts.append(response.read().decode())
    return "".join(texts)


def test_added_partitions_take_records_and_a_fork_keeps_its_count(
    confluent: ConfluentClient, topic: str, fork: str
) -> None:
    def add_partitions(name: str, count: int, validate_only: bool = False) -> None:
        request = [confluent_kafka.admin.NewPartitions(name, count)]
        futures = confluent.admin.create_partitions(request, validate_only=validate_only)
        futures[name].result(TIMEOUT_S)

    old_records = confluent.produce_values(topic, {0: make_values("old", 5)})
    confluent.create_fork(fork, topic)
    add_partitions(topic, 9, validate_only=True)
    add_partitions(topic, 3)
    new_values = make_values("new", 5)
    confluent.produce_values(topic, {2: new_values})

    assert confluent.read_topic(topic) == old_records + make_records(new_values, partition=2)
    assert confluent.read_topic(fork) == old_records
    with pytest.raises(confluent_kafka.KafkaException, match="has 3 partitions"):
        add_partitions(topic, 2)
    with pytest.raises(confluent_kafka.KafkaException, match="is a fork"):
        add_partitions(fork, 2)


def test_nodes_export_the_lag_and_every_metric_of_the_alert_rules(
    cluster: Cluster, confluent: ConfluentClient, topic: str, tmp_path: Path
) -> None:
    confluent.produce_values(topic, {0: make_values("read", 5)})
    with confluent.open_consumer(topic, topic) as consumer:
        consumer.read_records(5)
        consumer.commit_offsets()
    confluent.produce_values(topic, {0: make_values("unread", 7)})
    # A family of counters is exported only once it has a series.
    refused_producer = confluent_kafka.Producer({"bootstrap.servers": cluster.bootstrap_servers})
    refused_producer.produce(topic, b"without a producer ID")
    refused_producer.flush(TIMEOUT_S)

    expected_lag = f'forklog_consumer_lag_records{{group="{topic}",topic="{topic}"}} 7\n'
    wait_until(lambda: expected_lag in read_metrics(cluster), "the lag", interval_s=0.5)
    with (
        run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as source,
        open_link(source, cluster, "linked") as link,
    ):
        source.create_topic("linked", 1)
        link.create()
        link.start_process()
        wait_until(lambda: "forklog_link_lag_seconds{" in read_metrics(cluster), "the link's lag")
        exported_names = set(re.findall(r"^\w+", read_metrics(cluster), re.MULTILINE))
    used_names = set(re.findall(r"\b(?:forklog|process)_\w+", ALERT_RULES_PATH.read_text()))
    assert len(used_names) > 10
    assert used_names - exported_names == set()


def test_rolling_restart_causes_no_error(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    partition_count = 6
    confluent.create_topic(name, partition_count)
    with contextlib.closing(confluent.open_producer()) as producer:
        for node_id in cluster.nodes:
            for index, value in enumerate(make_values(f"before-{node_id}", 600)):
                producer.send_value(name, index % partition_count, value)
            cluster.kill_nodes([node_id], signal.SIGTERM)
            cluster.restart_nodes([node_id])
    assert producer.errors == []
    assert len(producer.acknowledged) == 600 * len(cluster.nodes)
    assert confluent.read_topic(name) == sorted(producer.acknowledged)
