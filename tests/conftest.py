"""Fixtures. Tests share one cluster, except in modules that override `cluster`."""

import contextlib
import gc
import sys
import uuid
from collections.abc import Generator, Iterator

import pytest

pytest.register_assert_rewrite("support")

from support.clients import Client, ConfluentClient, KafkaPythonClient  # noqa: E402
from support.cluster import MAX_REPLAY_NODE_COUNT, Cluster, run_cluster  # noqa: E402
from support.http import HttpClient  # noqa: E402
from support.raw import RawClient  # noqa: E402

CLIENT_TYPES = {"confluent-kafka": ConfluentClient, "kafka-python": KafkaPythonClient}
# These modules also run through replay nodes.
REPLAY_MODULES = {
    "test_access",
    "test_committed_reads",
    "test_content_diff",
    "test_continuous_forks",
    "test_delayed_coordinator_requests",
    "test_fetch",
    "test_groups",
    "test_http_forks",
    "test_late_requests",
    "test_producer_digests",
    "test_queries",
    "test_security",
    "test_topic_ids",
    "test_transactional_producers",
}
# To save time, these do so only with --all-through-replay-nodes.
OPTIONAL_REPLAY_MODULES = {
    "test_administration",
    "test_branches",
    "test_clients",
    "test_compaction",
    "test_edits",
    "test_fork_creation",
    "test_fork_lifecycle",
    "test_fork_visibility",
    "test_forks",
    "test_http_records",
    "test_http_search",
    "test_keyed_appends",
    "test_mcp",
    "test_produce",
    "test_producer_retries",
    "test_protocol",
    "test_python_package",
    "test_python_security",
    "test_reused_names",
    "test_write_rules",
}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption(
        "--all-through-replay-nodes",
        action="store_true",
        help="also run the optional modules through replay nodes",
    )
    parser.addoption(
        "--control",
        action="store_true",
        help="run the scripts of tests/known_bugs without their triggers, and expect them to pass",
    )


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    if metafunc.definition.get_closest_marker("storage_only"):
        return
    includes_optional = metafunc.config.getoption("--all-through-replay-nodes")
    modules = REPLAY_MODULES | OPTIONAL_REPLAY_MODULES if includes_optional else REPLAY_MODULES
    if metafunc.module.__name__ in modules and "replay_node_count" in metafunc.fixturenames:
        # `None` shares the cluster of the tests that have no parameter.
        counts = {"storage": None, "replay": MAX_REPLAY_NODE_COUNT}
        metafunc.parametrize(
            "replay_node_count", list(counts.values()), ids=list(counts), indirect=True
        )


@pytest.fixture(scope="session")
def replay_node_count(request: pytest.FixtureRequest) -> int:
    return getattr(request, "param", None) or 0


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup() -> None:
    """Ends the librdkafka clients of earlier tests, which would reach a cluster on reused ports.

    They have threads of their own, and run until they are collected.
    """
    # pytest keeps the frames of the last failure here, also those of an expected one.
    for attribute in ["last_exc", "last_type", "last_value", "last_traceback"]:
        vars(sys).pop(attribute, None)
    gc.collect()


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> Generator[None, object, object]:
    """Checks that a test through replay nodes would pass with the storage nodes firewalled off."""
    arguments = pyfuncitem.funcargs if pyfuncitem.funcargs.get("replay_node_count") else {}
    clusters = [value for value in arguments.values() if isinstance(value, Cluster)]
    earlier_connections = [cluster.list_storage_connections() for cluster in clusters]
    result = yield
    for cluster, earlier in zip(clusters, earlier_connections, strict=True):
        assert cluster.list_storage_connections() <= earlier, "a client reached a storage node"
    return result


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory, replay_node_count: int) -> Iterator[Cluster]:
    with run_cluster(
        tmp_path_factory.mktemp("shared"), replay_node_count=replay_node_count
    ) as cluster:
        yield cluster
        assert all(node.is_running() for node in cluster.get_all_nodes().values()), (
            "a node has exited"
        )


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
    return HttpClient(cluster.get_node().http_address)
