"""Fixtures. Tests share one cluster, except in modules that override `cluster`."""

import contextlib
import uuid
from collections.abc import Iterator

import pytest

pytest.register_assert_rewrite("support")

from support.clients import Client, ConfluentClient, KafkaPythonClient  # noqa: E402
from support.cluster import Cluster, run_cluster  # noqa: E402
from support.http import HttpClient  # noqa: E402
from support.raw import RawClient  # noqa: E402

CLIENT_TYPES = {"confluent-kafka": ConfluentClient, "kafka-python": KafkaPythonClient}


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("shared")) as cluster:
        yield cluster
        assert all(node.is_running() for node in cluster.nodes.values()), "a node has exited"


@pytest.fixture(params=CLIENT_TYPES)
def client(request: pytest.FixtureRequest, cluster: Cluster) -> Client:
    """Runs the test once with each client library."""
    return CLIENT_TYPES[request.param](cluster.bootstrap_servers)


@pytest.fixture
def confluent(cluster: Cluster) -> ConfluentClient:
    return ConfluentClient(cluster.bootstrap_servers)


@pytest.fixture
def raw(cluster: Cluster) -> Iterator[RawClient]:
    with contextlib.closing(RawClient(cluster)) as raw:
        yield raw


@pytest.fixture
def name() -> str:
    """A name that no other test uses, for topics, forks and groups."""
    return f"test-{uuid.uuid4().hex[:12]}"


@pytest.fixture
def topic(confluent: ConfluentClient, name: str) -> str:
    """An empty topic with one partition."""
    confluent.create_topic(name)
    return name


@pytest.fixture
def fork(name: str) -> str:
    """An unused name for a fork."""
    return f"{name}-fork"


@pytest.fixture
def api(cluster: Cluster) -> HttpClient:
    """The HTTP API of one node, for an administrator."""
    return HttpClient(cluster.nodes[1].http_address)
