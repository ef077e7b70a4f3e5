"""Routing to replay nodes, and their failures and changes under the load of stock clients.

`conftest.py` lists the other modules that run through replay nodes.
"""

import contextlib
import functools
import os
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import confluent_kafka
import pytest
from kafka.protocol.metadata import FindCoordinatorRequest

from support.backups import back_up_cluster, restore_cluster
from support.clients import ConfluentClient, ConfluentProducer, Producer, Record, make_values
from support.cluster import (
    NODE_COUNT,
    Cluster,
    Node,
    find_free_base_port,
    get_binary,
    run_cluster,
    start_process,
)
from support.http import HttpClient, get_records_path
from support.loads import MAX_PENDING_RECORDS, run_loads, wait_for_progress
from support.raw import Connection, ErrorCode, RawClient, build_batch, build_metadata, is_retriable
from support.waiting import TIMEOUT_S, wait_until

AGENT_ID = "agent-test"
# Below librdkafka's `queue.buffering.max.messages`.
PRODUCER_QUEUE_SIZE = 90_000


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """Has the replay nodes 4 and 5."""
    with run_cluster(tmp_path, replay_node_count=2) as cluster:
        yield cluster


class DefaultAgent(ConfluentClient):
    """Its producers have librdkafka's defaults, apart from idempotence."""

    def get_config(self) -> dict[str, Any]:
        return {"bootstrap.servers": self.bootstrap_servers, "client.id": AGENT_ID}

    def open_producer(self, codec: str = "none", linger_ms: int = 5) -> Producer:
        return ConfluentProducer(self.get_config() | {"enable.idempotence": True})


@contextlib.contextmanager
def run_agent(
    bootstrap_servers: str, topic: str, fork: str, max_pending_count: int = MAX_PENDING_RECORDS
) -> Iterator[Callable[[], None]]:
    """Appends to two forks of a new topic, and follows `fork` in a group.

    Yields a function that waits for the progress of all three. Afterwards it checks every record.
    """
    agent, stop_event = DefaultAgent(bootstrap_servers), threading.Event()
    received: list[Record] = []

    def follow_fork() -> None:
        config = agent.get_config() | {"group.id": fork, "auto.offset.reset": "earliest"}
        with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
            consumer.subscribe([fork])
            while not stop_event.is_set():
                for message in consumer.consume(10_000, 0.1):
                    assert message.error() is None
                    received.append(Record(message.partition(), message.offset(), message.value()))

    def wait_for_consumer() -> None:
        sent_count = len(loads[1].sent_values)
        wait_until(lambda: len(received) >= sent_count or future.done(), "the fork's consumer")

    def wait_for_all() -> None:
        wait_for_progress(loads)
        wait_for_consumer()

    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as cleanup:
        cleanup.callback(stop_event.set)
        with run_loads(agent, topic, fork, f"{fork}-2", max_pending_count) as loads:
            future = executor.submit(follow_fork)
            wait_for_consumer()
            yield wait_for_all
        wait_for_consumer()
    future.result()
    loads[0].check_records(agent.read_topic(loads[0].topic))
    loads[1].check_records(sorted(received, key=lambda record: record.partition))


def connect_node(node: Node, client_id: str = AGENT_ID) -> contextlib.closing[Connection]:
    return contextlib.closing(Connection(node.kafka_address, client_id))


def describe_routes(node: Node, topic: str, client_id: str = AGENT_ID) -> tuple[set[int], Any]:
    """Returns the IDs of the brokers, and the topic's partitions."""
    with connect_node(node, client_id) as connection:
        metadata = connection.call(build_metadata(topic))
    return {broker.node_id for broker in metadata.brokers}, metadata.topics[0].partitions


def wait_for_brokers(cluster: Cluster, expected: set[int]) -> None:
    nodes = [cluster.get_all_nodes()[node_id] for node_id in {*cluster.storage_nodes, *expected}]

    def are_routes_known() -> bool:
        return all(describe_routes(node, "absent")[0] == expected for node in nodes)

    wait_until(lambda: all(node.is_ready() for node in nodes), f"the nodes {expected}")
    wait_until(are_routes_known, f"the agents' brokers {expected}")


def run_cluster_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [str(get_binary()), "cluster", *arguments]
    command += ["--bootstrap-server", cluster.storage_bootstrap_servers]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)


def describe_new_node(cluster: Cluster, node_id: int, role: str = "replay") -> Node:
    base_port = find_free_base_port()
    kafka, http, peer = (f"127.0.0.1:{base_port + index}" for index in range(3))
    seed_port = int(cluster.storage_nodes[1].kafka_address.split(":")[1]) + 2 * NODE_COUNT
    data_directory = str(cluster.directory / f"new-{role}-node-{node_id}")
    command = [str(get_binary()), "server", f"--role={role}", f"--node-id={node_id}"]
    command += [f"--data-dir={data_directory}", f"--seed-addresses=127.0.0.1:{seed_port}"]
    command += [f"--kafka-address={kafka}", f"--http-address={http}", f"--peer-address={peer}"]
    command += ["--memory-limit-mb=512", "--disk-limit-mb=512"]
    return Node(node_id, 0, kafka, http, data_directory, command, ca_file=None)


def test_each_client_sees_the_nodes_of_one_role(
    cluster: Cluster, confluent: ConfluentClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 24)
    confluent.create_fork(fork, name)
    wait_for_brokers(cluster, {4, 5})
    storage_node, replay_node = cluster.storage_nodes[1], cluster.replay_nodes[4]
    for node, client_id, expected in [
        (storage_node, "production", {1, 2, 3}),
        (storage_node, AGENT_ID, {4, 5}),
        (replay_node, "production", {4, 5}),
        (replay_node, AGENT_ID, {4, 5}),
    ]:
        routes = [describe_routes(node, log, client_id) for log in [name, fork, "absent"]]
        assert [broker_ids for broker_ids, _ in routes] == [expected] * 3
        topic_leaders, fork_leaders, _ = ([item.leader_id for item in items] for _, items in routes)
        assert topic_leaders == fork_leaders
        assert len(set(topic_leaders)) > 1 and set(topic_leaders) <= expected
        with connect_node(node, client_id) as connection:
            assert connection.call(FindCoordinatorRequest(version=3, key=name)).node_id in expected

    with connect_node(storage_node) as connection:
        batch = build_batch([b"value"], connection.init_producer().producer_id)
        results = [connection.produce_batch(fork, batch), connection.fetch_partition(fork, 0)]
        assert [result.error_code for result in results] == [ErrorCode.NOT_LEADER_OR_FOLLOWER] * 2


def test_credential_lists_the_nodes_of_its_role(cluster: Cluster) -> None:
    for role, expected in [
        ("agent", cluster.bootstrap_servers),
        ("service", cluster.storage_bootstrap_servers),
    ]:
        credential = cluster.run_command("user", "create", role, f"--role={role}")
        assert credential["kafka_config"]["bootstrap.servers"] == expected


def test_replay_nodes_fail_under_load(cluster: Cluster, name: str, fork: str) -> None:
    with run_agent(cluster.bootstrap_servers, name, fork) as wait_for_agent:
        cluster.kill_nodes([4])
        wait_for_agent()
        status = run_cluster_command(cluster, "status", "--check")
        assert status.returncode == 1 and "replay node 4 is down" in status.stdout

        shutil.rmtree(cluster.replay_nodes[4].data_dir)
        cluster.restart_nodes([4])
        # From here on, only the erased node serves.
        cluster.kill_nodes([5], signal.SIGTERM)
        wait_for_agent()
        cluster.restart_nodes([5])


def test_clients_leave_a_paused_replay_node(cluster: Cluster, name: str, fork: str) -> None:
    # The producers must still send to node 5 when node 4 leaves the service, however late that is.
    with run_agent(cluster.bootstrap_servers, name, fork, PRODUCER_QUEUE_SIZE) as wait_for_agent:
        assert {item.leader_id for item in describe_routes(cluster.get_node(), fork)[1]} == {4, 5}
        os.kill(cluster.replay_nodes[4].pid, signal.SIGSTOP)
        try:
            # It fails before the clients' own timeout of 60 s could end their wait.
            wait_for_agent()
        finally:
            os.kill(cluster.replay_nodes[4].pid, signal.SIGCONT)
        wait_for_brokers(cluster, {4, 5})


class StalledRecordError(Exception):
    """Separates the known issue from the timeouts of the test's other steps."""


@pytest.mark.xfail(strict=False, raises=StalledRecordError, reason="docs/known-issues.md")
def test_waiting_producer_leaves_a_paused_replay_node(
    cluster: Cluster, name: str, fork: str
) -> None:
    agent = DefaultAgent(cluster.bootstrap_servers)
    agent.create_topic(name, 6)
    agent.create_fork(fork, name)
    partitions = describe_routes(cluster.get_node(), fork)[1]
    index = next(item.partition_index for item in partitions if item.leader_id == 4)
    producer = confluent_kafka.Producer(agent.get_config() | {"enable.idempotence": True})
    for item in partitions:
        producer.produce(fork, b"first", partition=item.partition_index)
    assert producer.flush(TIMEOUT_S) == 0
    os.kill(cluster.replay_nodes[4].pid, signal.SIGSTOP)
    try:
        producer.produce(fork, b"second", partition=index)
        wait_for_brokers(cluster, {5})
        if producer.flush(5):
            raise StalledRecordError("the record still waits for node 4")
    finally:
        os.kill(cluster.replay_nodes[4].pid, signal.SIGCONT)
        producer.flush(TIMEOUT_S)


def test_storage_nodes_fail_behind_replay_nodes(cluster: Cluster, name: str, fork: str) -> None:
    with run_agent(cluster.bootstrap_servers, name, fork) as wait_for_agent:
        controller_id = cluster.run_command("cluster", "status")["controller_leader"]
        cluster.kill_nodes([controller_id])
        wait_for_agent()
        cluster.restart_nodes([controller_id])
        pid = cluster.storage_nodes[controller_id % NODE_COUNT + 1].pid
        os.kill(pid, signal.SIGSTOP)
        try:
            wait_for_agent()
        finally:
            os.kill(pid, signal.SIGCONT)


def test_replay_nodes_join_and_leave_under_load(tmp_path: Path, name: str, fork: str) -> None:
    with (
        run_cluster(tmp_path) as cluster,
        run_agent(cluster.bootstrap_servers, name, fork) as wait_for_agent,
    ):
        epochs = [describe_routes(cluster.get_node(), fork)[1][0].leader_epoch]

        def check_brokers(expected: set[int]) -> None:
            wait_for_brokers(cluster, expected)
            wait_for_agent()
            epochs.append(describe_routes(cluster.get_node(), fork)[1][0].leader_epoch)
            assert epochs[-1] > epochs[-2]

        for node_id in [4, 5]:
            cluster.replay_nodes[node_id] = describe_new_node(cluster, node_id)
            cluster.restart_nodes([node_id])
            check_brokers({4, node_id})
        assert "is drained" in run_cluster_command(cluster, "drain", "4").stdout
        assert "last active replay node" in run_cluster_command(cluster, "drain", "5").stderr
        check_brokers({5})
        assert "is active" in run_cluster_command(cluster, "resume", "4").stdout
        check_brokers({4, 5})
        assert run_cluster_command(cluster, "remove", "4", "5").returncode == 0
        check_brokers({1, 2, 3})
        for node in cluster.replay_nodes.values():
            assert node.process and node.process.wait(TIMEOUT_S) == 0


def test_only_agents_wait_while_all_replay_nodes_are_down(
    cluster: Cluster, name: str, fork: str
) -> None:
    production, node = ConfluentClient(cluster.storage_bootstrap_servers), cluster.storage_nodes[1]
    cluster.kill_nodes([4, 5])
    production.create_topic(name)
    records = production.produce_values(name, {0: make_values("production", 3)})
    production.create_fork(fork, name)
    assert production.read_topic(fork) == records

    wait_until(lambda: describe_routes(node, fork)[1][0].leader_id == -1, "the loss of the leader")
    broker_ids, [partition] = describe_routes(node, fork)
    assert broker_ids == {4, 5} and is_retriable(partition.error_code)
    assert "agents are not served" in run_cluster_command(cluster, "status").stdout
    cluster.restart_nodes([5])
    assert ConfluentClient(cluster.bootstrap_servers).read_topic(fork) == records


def test_forks_of_a_hot_partition_spread_over_the_nodes(
    confluent: ConfluentClient, raw: RawClient, topic: str
) -> None:
    raw.append_values(topic, [bytes(100_000)] * 9)
    forks = [f"{topic}-{index}" for index in range(16)]
    for fork in forks:
        confluent.create_fork(fork, topic)

    def count_leaders() -> int:
        return len({raw.describe_topic(fork).partitions[0].leader_id for fork in forks})

    def is_spread_after_reads() -> bool:
        for fork in forks * 4:
            connection.fetch_partition(fork, 0)
        return count_leaders() == 2

    wait_for_brokers(raw.cluster, {4, 5})
    assert count_leaders() == 1
    connection, topic_reader = raw.connect_leader(topic), raw.connect_leader(topic)
    fork_readers = {fork: raw.connect_leader(topic) for fork in forks}
    for name, reader in [(topic, topic_reader), *fork_readers.items()]:
        assert reader.fetch_partition(name, 0).error_code == 0
    old_leader_id = raw.find_leader(topic, 0)
    wait_until(is_spread_after_reads, "the forks to spread", interval_s=0)

    # Only the readers of the forks that have moved are told to refresh their metadata.
    leader_ids: dict[str, int] = {}

    def is_spread_on_old_leader() -> bool:
        for fork in forks:
            leader_ids[fork] = (
                connection.call(build_metadata(fork)).topics[0].partitions[0].leader_id
            )
        return len(set(leader_ids.values())) == 2

    wait_until(is_spread_on_old_leader, "the old leader to have the routes")
    assert topic_reader.fetch_partition(topic, 0).error_code == 0
    assert is_spread_on_old_leader()
    for fork, reader in fork_readers.items():
        expected = 0 if leader_ids[fork] == old_leader_id else ErrorCode.NOT_LEADER_OR_FOLLOWER
        assert reader.fetch_partition(fork, 0).error_code == expected, fork


def test_node_with_a_used_id_exits(cluster: Cluster) -> None:
    cases = [
        (2, "replay", "belongs to a node with role=storage"),
        (4, "replay", "node_id 4 belongs to the node at"),
        (5, "storage", "belongs to a node with role=replay"),
    ]

    def check_exit(node_id: int, role: str, expected: str) -> None:
        command = describe_new_node(cluster, node_id, role).command
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1 and expected in result.stderr

    with ThreadPoolExecutor() as executor:
        for future in [executor.submit(check_exit, *case) for case in cases]:
            future.result()


def test_replay_node_without_authentication_serves_nothing_and_exits(tmp_path: Path) -> None:
    with run_cluster(tmp_path, is_secure=True, replay_node_count=1) as cluster:
        cluster.kill_nodes([4])
        node, log_path = cluster.replay_nodes[4], tmp_path / "replay.log"
        config_path = Path(node.command[-1])
        config_path.write_text(config_path.read_text().replace("admin_password_hash", "#"))
        node.process = start_process(node.command, log_path)
        command = [str(get_binary()), "topic", "create", "anonymous", "--timeout=3s"]
        command += [f"--bootstrap-server={node.kafka_address}", f"--ca-file={cluster.ca_file}"]
        assert subprocess.run(command, capture_output=True, timeout=TIMEOUT_S).returncode == 1
        assert node.process.wait(TIMEOUT_S) == 1
        assert "admin_password_hash must be set on all nodes" in log_path.read_text()


def test_replay_nodes_forget_what_a_restore_has_undone(cluster: Cluster) -> None:
    cluster.kill_nodes(cluster.storage_nodes)
    backup = back_up_cluster(cluster.directory)
    cluster.restart_nodes(cluster.storage_nodes)
    for index in range(20):
        cluster.run_command("topic", "create", f"undone-{index}")
    paused_node = cluster.replay_nodes[5]
    wait_until(lambda: describe_routes(paused_node, "undone-0")[1] != [], "the node's new map")

    os.kill(paused_node.pid, signal.SIGSTOP)
    cluster.kill_nodes([*cluster.storage_nodes, 4])
    restore_cluster(cluster.directory, backup)
    cluster.restart_nodes([*cluster.storage_nodes, 4])
    # The catalog passes its abandoned index.
    storage_api = HttpClient(cluster.storage_nodes[1].http_address)
    ConfluentClient(cluster.storage_bootstrap_servers).create_topic("restored", 1)
    storage_api.append_values("restored", ["new"])
    for index in range(60):
        storage_api.create_fork(f"task-{index}", "restored")
    os.kill(paused_node.pid, signal.SIGCONT)

    def serves_restored_topic(node: Node) -> bool:
        api = HttpClient(node.http_address)
        with contextlib.suppress(OSError):
            assert api.send_request("GET", get_records_path("undone-0")).status != 200
            return api.send_request("GET", get_records_path("restored")).status == 200
        return False

    for node in reversed(cluster.replay_nodes.values()):
        wait_until(functools.partial(serves_restored_topic, node), "the restored topic")
        wait_until(node.is_ready, "the node to be ready")
        assert describe_routes(node, "undone-0")[1] == []


def test_replay_node_restarts_itself_after_its_executable_was_removed(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=2"]) as cluster:
        node = cluster.replay_nodes[4] = describe_new_node(cluster, 4)
        node.command[0] = str(shutil.copy(get_binary(), tmp_path / "forklog"))
        process = node.process = start_process(node.command, tmp_path / "replay.log")
        wait_until(node.is_ready, "the replay node to be ready")
        os.remove(node.command[0])
        cluster.kill_nodes(cluster.storage_nodes)
        cluster.restart_nodes(cluster.storage_nodes)

        def has_restarted() -> bool:
            assert process.poll() is None
            return Path(f"/proc/{process.pid}/comm").read_text() == "exe\n"

        wait_until(has_restarted, "the replay node to execute /proc/self/exe")
        wait_until(node.is_ready, "the restarted replay node to be ready")
