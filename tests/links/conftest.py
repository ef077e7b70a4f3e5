"""The source is a second forklog cluster and, if `KAFKA_HOME` is set, also Apache Kafka."""

from collections.abc import Iterator

import pytest

from support.cluster import Cluster, run_cluster
from support.kafka_cluster import KAFKA_HOME, KafkaCluster, run_kafka
from support.links import Link, Source, open_link

collect_ignore = [] if KAFKA_HOME else ["test_link_kafka.py"]


@pytest.fixture(scope="module")
def target(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("target"), ["initial_shard_count=6"]) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def second_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("source"), ["initial_shard_count=6"]) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def kafka(tmp_path_factory: pytest.TempPathFactory) -> Iterator[KafkaCluster]:
    with run_kafka(tmp_path_factory.mktemp("kafka"), settings={"log.retention.ms": -1}) as cluster:
        yield cluster


@pytest.fixture(params=["second_cluster", "kafka"] if KAFKA_HOME else ["second_cluster"])
def source(request: pytest.FixtureRequest) -> Source:
    return request.getfixturevalue(request.param)


@pytest.fixture
def link(source: Source, target: Cluster, name: str) -> Iterator[Link]:
    with open_link(source, target, name) as link:
        yield link
