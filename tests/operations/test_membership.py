"""Nodes join, restart and leave under `forklog verify` and stock clients, which see no error."""

import contextlib
import json
import os
import re
import signal
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from support.clients import ConfluentClient, Record
from support.cluster import Cluster, Node, find_free_base_port, run_cluster
from support.loads import run_loads, wait_for_progress
from support.raw import Connection, build_metadata
from support.waiting import TIMEOUT_S, wait_until

SHARD_COUNT = 12
# Fork threads run only in idle time, and six nodes under the full load leave none on two cores.
HAS_SPARE_CORES = len(os.sched_getaffinity(0)) >= 8
VERIFY_STEP_INTERVAL = "50ms" if HAS_SPARE_CORES else "200ms"
# Small files, so that the moves copy segments.
SETTINGS = ["memory_limit_mb=256", "segment_size_kb=64", "wal_file_size_kb=1024"]


@pytest.fixture
def high_priority() -> Iterator[None]:
    """Keeps the processes of other tests from delaying those that this test starts.

    A loaded node that waits 12 ms longer for a core than the idle new ones is slow. It then leads
    no shard for at least 30 s, so the cluster is not balanced.
    """
    nice_value = os.getpriority(os.PRIO_PROCESS, 0)
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, nice_value - 15)
    yield
    os.setpriority(os.PRIO_PROCESS, 0, nice_value)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with run_cluster(tmp_path, [*SETTINGS, f"initial_shard_count={SHARD_COUNT}"]) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def scale_load_to_cores(monkeypatch: pytest.MonkeyPatch) -> None:
    if not HAS_SPARE_CORES:
        monkeypatch.setattr("support.loads.SEND_INTERVAL_S", 0.05)
        monkeypatch.setattr("support.loads.MAX_PENDING_RECORDS", 120)


def create_command(cluster: Cluster, arguments: str) -> list[str]:
    binary = cluster.nodes[1].command[0]
    return [binary, *arguments.split(), "--bootstrap-server", cluster.bootstrap_servers]


def run_command(cluster: Cluster, arguments: str) -> subprocess.CompletedProcess[str]:
    command = create_command(cluster, arguments)
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)


def get_status(cluster: Cluster) -> Any:
    return json.loads(run_command(cluster, "cluster status --json").stdout)


def describe_new_node(cluster: Cluster, node_id: int) -> Node:
    """Returns a node that is not running yet, and that knows only the peer address of node 2."""
    kafka_port = find_free_base_port()
    kafka, http, peer = (f"127.0.0.1:{kafka_port + index}" for index in range(3))
    seed_port = int(cluster.nodes[2].kafka_address.split(":")[1]) + 6
    data_directory = str(cluster.directory / f"new-node-{node_id}")
    command = [cluster.nodes[1].command[0], "server", f"--node-id={node_id}"]
    command += [f"--data-dir={data_directory}", f"--seed-addresses=127.0.0.1:{seed_port}"]
    command += [f"--kafka-address={kafka}", f"--http-address={http}", f"--peer-address={peer}"]
    command += [f"--set={setting}" for setting in SETTINGS]
    return Node(node_id, 0, kafka, http, data_directory, command, ca_file=None)


def add_node(cluster: Cluster, node_id: int) -> None:
    cluster.nodes[node_id] = describe_new_node(cluster, node_id)
    cluster.restart_nodes([node_id])


def wait_until_balanced(cluster: Cluster, node_count: int) -> None:
    def is_balanced() -> bool:
        status = get_status(cluster)
        counts = [node["replica_count"] for node in status["nodes"]]
        is_even = len(counts) == node_count and max(counts) - min(counts) <= 3
        leads_everywhere = all(node["leader_count"] > 0 for node in status["nodes"])
        return is_even and leads_everywhere and not status["moves"] and not status["problems"]

    wait_until(is_balanced, f"a balanced cluster of {node_count} nodes", interval_s=0.25)


def check_shard_count(cluster: Cluster, expected_count: int) -> None:
    """Only a split may add a further shard: `forklog verify` keeps creating topics."""
    shard_count = len(get_status(cluster)["shards"])
    logs = "".join(path.read_text() for path in cluster.directory.parent.rglob("*.log"))
    child_ids = {int(text) for text in re.findall(r"ShardSplit \{ child_id: (\d+)", logs)}
    assert expected_count <= shard_count <= 2 * expected_count
    assert set(range(expected_count, shard_count)) <= child_ids


@contextlib.contextmanager
def run_verify(cluster: Cluster) -> Iterator[None]:
    history_path = cluster.directory / "history.jsonl"
    arguments = f"verify --duration 1h --step-interval {VERIFY_STEP_INTERVAL} --json"
    arguments += f" --history {history_path}"
    with subprocess.Popen(create_command(cluster, arguments), stdout=subprocess.PIPE) as process:
        try:
            yield
            process.send_signal(signal.SIGINT)
            summary = json.loads(process.communicate(timeout=2 * TIMEOUT_S)[0])
        finally:
            process.kill()
    assert (summary["violations"], summary["errors"]) == ([], [])
    assert all(summary["operations"][kind]["ok"] > 0 for kind in ["append", "create_fork"])
    print(f"longest append gap: {summary['longest_append_gap_ms']} ms")


@contextlib.contextmanager
def run_group_consumer(client: ConfluentClient, topic: str) -> Iterator[list[Record]]:
    """Consumes and commits in a thread. Any error of the consumer fails the test."""
    records: list[Record] = []
    stop_event = threading.Event()

    def consume_until_stopped() -> None:
        with client.open_consumer(topic, topic) as consumer:
            while not stop_event.is_set():
                if new_records := consumer.poll_records():
                    consumer.commit_offsets()
                    records.extend(new_records)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(consume_until_stopped)
        try:
            yield records
        finally:
            stop_event.set()
            future.result()


@pytest.mark.usefixtures("high_priority")
def test_growing_restarting_and_shrinking_cause_no_client_error(
    cluster: Cluster, confluent: ConfluentClient, name: str, fork: str
) -> None:
    with run_verify(cluster), contextlib.ExitStack() as stack:
        with run_loads(confluent, name, fork) as loads:
            consumed = stack.enter_context(run_group_consumer(confluent, name))
            for node_id in [4, 5, 6]:
                add_node(cluster, node_id)
            wait_until_balanced(cluster, 6)
            check_shard_count(cluster, 2 * SHARD_COUNT)

            for node_id in cluster.nodes:
                cluster.kill_nodes([node_id], signal.SIGTERM)
                cluster.restart_nodes([node_id])
                wait_for_progress(loads)

            # Node 1 is the controller's preferred leader, and one of the clients' first contacts.
            result = run_command(cluster, "cluster remove 1 5 6")
            assert result.returncode == 0, result.stderr
            for node_id in [1, 5, 6]:
                process = cluster.nodes[node_id].process
                assert process and process.wait(TIMEOUT_S) == 0
            wait_until_balanced(cluster, 3)
        wait_until(lambda: len(consumed) >= len(loads[0].sent_values), "the group's last record")
    loads[0].check_records(sorted(consumed, key=lambda record: record.partition))
    for load in loads:
        load.check_records(confluent.read_topic(load.topic))


def test_mistaken_commands_are_refused_with_their_cause(cluster: Cluster) -> None:
    for arguments, expected in [
        ("remove 3", "2 active nodes would remain for 3 replicas"),
        ("drain 9", "the cluster has no node 9"),
        ("recover --lost-nodes 3 --survivors 1,2 --accept-data-loss", "node 3 is up"),
        ("recover --accept-data-loss", "needs --survivors"),
        ("recover --survivors 1,2", "node 3 is neither"),
        ("recover --lost-nodes 3 --survivors 1,2,3", "node 3 is both"),
    ]:
        result = run_command(cluster, f"cluster {arguments}")
        assert (result.returncode, expected in result.stderr) == (1, True), result.stderr

    command = describe_new_node(cluster, 3).command
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    assert result.returncode != 0
    assert "node_id 3 belongs to the node at" in result.stderr
    assert get_status(cluster)["problems"] == []


def refuses_metadata(node: Node, topic: str) -> bool:
    with contextlib.closing(Connection(node.kafka_address)) as connection:
        connection.send_requests(build_metadata(topic))
        return connection.receive_frame() is None


def test_last_node_continues_after_recovery(
    cluster: Cluster, confluent: ConfluentClient, topic: str, fork: str
) -> None:
    records = confluent.produce_values(topic, {0: [b"before"]})
    confluent.create_fork(fork, topic)
    wait_until_balanced(cluster, 3)
    cluster.kill_nodes([1, 3])
    wait_until(lambda: refuses_metadata(cluster.nodes[2], topic), "node 2 to notice its isolation")
    assert "1 of 3 alive" in run_command(cluster, "cluster status").stdout

    preview = run_command(cluster, "cluster recover --lost-nodes 1,3").stdout
    assert "What may be lost" in preview
    assert "Nothing was changed" in preview
    result = run_command(
        cluster, "cluster recover --lost-nodes 1,3 --survivors 2 --accept-data-loss"
    )
    assert f"Recovered {SHARD_COUNT + 1} groups" in result.stdout, result.stderr
    add_node(cluster, 4)
    add_node(cluster, 5)
    wait_until_balanced(cluster, 3)
    assert all(len(shard["replicas"]) == 3 for shard in get_status(cluster)["shards"])

    cluster.kill_nodes([2])
    client = ConfluentClient(cluster.nodes[4].kafka_address)
    records += client.produce_values(topic, {0: [b"after"]})
    assert client.read_topic(topic) == records
    assert client.read_topic(fork) == records[:1]
