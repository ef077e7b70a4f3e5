"""Transactions of kafkajs, which never repeats EndTxn, and partitions each retry again."""

import contextlib
import itertools
import json
import queue
import signal
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import TopicPartition
from kafka.protocol.metadata import FindCoordinatorRequest

from support.cluster import Cluster, run_cluster
from support.http import HttpClient
from support.links import read_contents
from support.ports import parse_address
from support.proxy import HookProxy, add_length
from support.raw import Connection, RawClient, build_metadata, retry_request
from support.tcp_proxy import Link
from support.transactions import open_consumer, read_committed, start_producer
from support.waiting import TIMEOUT_S, wait_until

CLIENT_DIRECTORY = Path(__file__).parents[1] / "clients/kafkajs"
PRODUCE, METADATA, FIND_COORDINATOR, ADD_PARTITIONS_TO_TXN, TXN_OFFSET_COMMIT = 0, 3, 10, 24, 28
# Evaluates each line of its input, and prints the outcome.
PROGRAM = """
const { Kafka, logLevel } = require("kafkajs");
const [, servers, topic] = process.argv;
const kafka = new Kafka({ brokers: servers.split(","), logLevel: logLevel.NOTHING });
const producer = kafka.producer({ transactionalId: topic, idempotent: true });
let transaction;
const begin = async () => (transaction = await producer.transaction());
const send = (...values) =>
  transaction.send({ topic, messages: values.map((value) => ({ value })) });
const sendOffset = (consumerGroupId, partition) => {
  const topics = [{ topic, partitions: [{ partition, offset: "1" }] }];
  return transaction.sendOffsets({ consumerGroupId, topics });
};
async function runSteps() {
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    console.log(await eval(line).then(() => "ok", (error) => error.type ?? error.name));
  }
}
runSteps();
"""

EXPIRE_METADATA = "Promise.resolve(Date.now = ((now) => () => now() + 301000)(Date.now))"

RunSteps = Callable[..., list[str]]

pytestmark = pytest.mark.skipif(
    not (CLIENT_DIRECTORY / "node_modules").exists(), reason="scripts/test installs kafkajs"
)


class RefusedCommitError(Exception):
    """The commit of a whole transaction has failed with INVALID_TXN_STATE, and stored no record."""


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[HookProxy]:
    with contextlib.closing(HookProxy(cluster)) as proxy:
        yield proxy


@pytest.fixture
def run_steps(proxy: HookProxy, name: str) -> Iterator[RunSteps]:
    """Runs expressions in a producer whose topic and transactional ID are `name`."""

    def run_step(step: str) -> str:
        print(step, file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    command = ["node", "--eval", PROGRAM, proxy.bootstrap_servers, name]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=CLIENT_DIRECTORY, **pipes) as process:
        try:
            assert run_step("producer.connect()") == "ok"
            yield lambda *steps: [run_step(step) for step in steps]
        finally:
            process.kill()


def test_send_to_several_partitions_is_exact_after_an_abort(
    cluster: Cluster, name: str, run_steps: RunSteps
) -> None:
    cluster.create_topic(name, 3)
    cluster.wait_until_healthy()
    values = [str(index) for index in range(10)]
    steps = ["begin()", "send('aborted')", "transaction.abort()"]
    steps += ["begin()", f"send(...{values})", "transaction.commit()"]
    assert set(run_steps(*steps)) == {"ok"}
    assert (
        sorted(value.decode() for _, _, value, _ in read_contents(cluster, name).values()) == values
    )


@pytest.mark.parametrize(("next_value", "expected"), [("aborted", [b"aborted"]), ("next", [])])
def test_delayed_batch_that_arrives_first_commits_only_if_it_equals_the_own_one(
    cluster: Cluster,
    proxy: HookProxy,
    topic: str,
    run_steps: RunSteps,
    next_value: str,
    expected: list[bytes],
) -> None:
    held: queue.SimpleQueue[tuple[str, bytes]] = queue.SimpleQueue()

    def hold_request(link: Link, request: bytes) -> None:
        held.put((link.target_address, request))
        link.close()

    def send_delayed_first(_: Link, request: bytes) -> bytes:
        proxy.hooks, (address, delayed_request) = {}, held.get_nowait()
        with socket.create_connection(parse_address(address), TIMEOUT_S) as connection:
            connection.sendall(add_length(delayed_request))
            connection.recv(4096)
        return request

    proxy.hooks = {PRODUCE: hold_request}
    assert run_steps("begin()", "send('aborted')", "transaction.abort()")[::2] == ["ok", "ok"]
    proxy.hooks = {PRODUCE: send_delayed_first}
    results = run_steps("begin()", f"send('{next_value}')", "transaction.commit()")
    assert results == ["ok", *["ok" if expected else "INVALID_TXN_STATE"] * 2]
    start_producer(cluster, topic)
    assert read_committed(cluster, topic) == expected


@pytest.mark.parametrize("lost_index", [0, 1])
def test_lost_response_after_an_abort_fails_no_transaction(
    cluster: Cluster, proxy: HookProxy, topic: str, run_steps: RunSteps, lost_index: int
) -> None:
    def discard_response(link: Link, request: bytes) -> bytes:
        proxy.hooks, proxy.lossy_links = {}, [link]
        return request

    assert set(run_steps("begin()", "send('aborted')", "transaction.abort()", "begin()")) == {"ok"}
    for index in range(3):
        proxy.hooks = {PRODUCE: discard_response} if index == lost_index else {}
        assert run_steps(f"send('{index}')") == ["ok"]
    steps = ["transaction.commit()", "begin()", "send('3')", "transaction.commit()"]
    assert set(run_steps(*steps)) == {"ok"}
    assert read_committed(cluster, topic) == [b"0", b"1", b"2", b"3"]


@pytest.mark.parametrize("has_keys", [False, True])
def test_reconnection_within_a_transaction_after_an_abort_loses_no_record(
    cluster: Cluster, name: str, run_steps: RunSteps, has_keys: bool
) -> None:
    """One partition accepts the new connection as its first, and the others do not."""
    cluster.create_topic(name, 3)
    cluster.wait_until_healthy()

    def format_send(values: list[str], partitions: list[int]) -> str:
        messages = [{"value": value} for value in values]
        messages = [item | {"key": item["value"]} if has_keys else item for item in messages]
        messages += [{"value": "other", "key": "", "partition": index} for index in partitions]
        return f"transaction.send({{ topic, messages: {json.dumps(messages)} }})"

    values = [str(index) for index in range(10)]
    steps = ["begin()", format_send([], [0, 1, 2]), "transaction.abort()"]
    steps += ["begin()", format_send([], [0, 1, 2]), "transaction.commit()"]
    steps += ["begin()", format_send([], [0, 1]), "producer.disconnect()", "producer.connect()"]
    assert set(run_steps(*steps)) == {"ok"}
    results = run_steps(format_send(values, []), "transaction.commit()")
    assert results == ["INVALID_TXN_STATE"] * 2
    start_producer(cluster, name)
    stored = [value.decode() for _, _, value, _ in read_contents(cluster, name).values()]
    assert stored == ["other"] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_reconnection_after_an_abort_fails_no_send_with_keys(
    cluster: Cluster, name: str, run_steps: RunSteps
) -> None:
    cluster.create_topic(name, 2)
    cluster.wait_until_healthy()
    send = format_keyed_send("order", [0])
    steps = ["begin()", send, "transaction.abort()", "begin()", send]
    assert set(run_steps(*steps, "producer.disconnect()", "producer.connect()", send)) == {"ok"}


def test_other_records_do_not_replace_an_oversized_batch(
    cluster: Cluster, name: str, run_steps: RunSteps
) -> None:
    """kafkajs gives them its sequences, as kafka-python does to the parts of that batch."""
    cluster.create_topic(name, 1, "max.message.bytes=10000")
    oversized = "send('x'.repeat(6000), 'y'.repeat(6000))"
    results = run_steps("begin()", oversized, "send('a', 'b')", "transaction.commit()")
    assert results == ["ok", "MESSAGE_TOO_LARGE", "ok", "INVALID_TXN_STATE"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_equal_last_record_does_not_replace_an_oversized_batch(
    cluster: Cluster, name: str, run_steps: RunSteps
) -> None:
    cluster.create_topic(name, 1, "max.message.bytes=10000")
    timestamp = str(int(time.time() * 1000))

    def format_send(first_value: str) -> str:
        messages = [{"value": value, "timestamp": timestamp} for value in [first_value, "end"]]
        return f"transaction.send({{ topic, messages: {json.dumps(messages)} }})"

    sends = [format_send("x" * 20000), format_send("other")]
    results = run_steps("begin()", *sends, "transaction.commit()")
    assert results == ["ok", "MESSAGE_TOO_LARGE", "ok", "INVALID_TXN_STATE"]


def select_group_id(raw: RawClient, name: str) -> str:
    """Returns a group with another coordinator than the transactional ID `name` has."""
    connection = raw.connect_node()

    def find_coordinator(key: str, key_type: int) -> int:
        request = FindCoordinatorRequest(version=3, key=key, key_type=key_type)
        return retry_request(lambda: connection.call(request)).node_id

    node_id, group_ids = find_coordinator(name, 1), (f"{name}-{index}" for index in range(100))
    return next(key for key in group_ids if find_coordinator(key, 0) != node_id)


def test_delayed_offsets_of_an_abort_do_not_join_the_next_transaction(
    cluster: Cluster, raw: RawClient, proxy: HookProxy, name: str, run_steps: RunSteps
) -> None:
    cluster.create_topic(name, 2)
    cluster.wait_until_healthy()
    group_id, is_released = select_group_id(raw, name), threading.Event()

    def delay_request(delayed_link: Link, request: bytes) -> bytes:
        def release_request(_: Link, lookup: bytes) -> bytes:
            # kafkajs looks up the group's coordinator between AddOffsetsToTxn and TxnOffsetCommit.
            if group_id.encode() in lookup:
                proxy.hooks = {}
                is_released.set()
                wait_until(lambda: delayed_link not in proxy.links, "the delayed response")
            return lookup

        proxy.hooks = {FIND_COORDINATOR: release_request}
        delayed_link.client.shutdown(socket.SHUT_RDWR)
        is_released.wait(TIMEOUT_S)
        return request

    proxy.hooks[TXN_OFFSET_COMMIT] = delay_request
    results = run_steps("begin()", f"sendOffset('{group_id}', 0)", "transaction.abort()")
    assert results == ["ok", "KafkaJSConnectionClosedError", "ok"]
    assert set(run_steps("begin()", f"sendOffset('{group_id}', 1)", "transaction.commit()")) == {
        "ok"
    }
    with contextlib.closing(open_consumer(cluster, group_id)) as consumer:
        committed = consumer.committed([TopicPartition(name, index) for index in [0, 1]], TIMEOUT_S)
    assert [item.offset == 1 for item in committed] == [False, True]


@pytest.mark.parametrize(
    "ignores_failure",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="docs/known-issues.md"
            ),
        ),
    ],
)
def test_delayed_batch_does_not_commit_after_a_retry_in_another_partition(
    cluster: Cluster, proxy: HookProxy, name: str, run_steps: RunSteps, ignores_failure: bool
) -> None:
    """With `ignores_failure` there is no other partition, and all attempts of the send are lost."""
    cluster.create_topic(name, 1 if ignores_failure else 2)
    cluster.wait_until_healthy()
    held: dict[bytes, tuple[str, bytes]] = {}

    def get_partition_field(request: bytes) -> bytes:
        return request.rpartition(name.encode())[2][4:8]

    def hold_request(link: Link, request: bytes) -> None:
        held[get_partition_field(request)] = (link.target_address, request)
        link.close()

    def replace_request(link: Link, request: bytes) -> None:
        proxy.hooks = {PRODUCE: hold_request} if ignores_failure else {}
        address, delayed_request = held[get_partition_field(request)]
        with socket.create_connection(parse_address(address), TIMEOUT_S) as connection:
            connection.sendall(add_length(delayed_request))
            connection.recv(4096)
        link.close()

    # Each attempt of a send without keys takes the next partition.
    proxy.hooks = {PRODUCE: hold_request}
    run_steps("begin()", "send('aborted')", "send('aborted')", "transaction.abort()")
    proxy.hooks = {PRODUCE: replace_request}
    results = run_steps("begin()", "send('next')", "transaction.commit()")
    start_producer(cluster, name)
    values = [value for _, _, value, _ in read_contents(cluster, name).values()]
    assert b"aborted" not in values, results


class TestMovedLeader:
    @pytest.fixture(params=[0, 3], ids=["storage", "replay"])
    def cluster(self, request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
        settings = ["initial_shard_count=3"]
        with run_cluster(tmp_path, settings, replay_node_count=request.param) as cluster:
            yield cluster

    @pytest.mark.parametrize("has_earlier_batch", [False, True])
    def test_commit_lacks_no_partition_whose_leader_has_moved(
        self,
        cluster: Cluster,
        proxy: HookProxy,
        name: str,
        run_steps: RunSteps,
        has_earlier_batch: bool,
    ) -> None:
        """kafkajs sends no retry to a node that has answered another part of the send."""
        partitions, has_stopped = range(12), threading.Event()

        def format_send(value: str) -> str:
            messages = [{"key": "key", "value": value, "partition": index} for index in partitions]
            return f"transaction.send({{ topic, messages: {json.dumps(messages)} }})"

        def stop_leader(link: Link, request: bytes) -> bytes | None:
            if link.target_address != cluster.nodes[node_id].kafka_address:
                return request
            proxy.hooks = {}
            cluster.stop_nodes([node_id])
            has_stopped.set()
            return link.close()

        if cluster.replay_nodes:
            cluster.create_topic("orders", len(partitions))
            HttpClient(cluster.get_node().http_address, {"X-Client-Id": "kafkajs"}).create_fork(
                name, "orders"
            )
        else:
            cluster.create_topic(name, len(partitions))
        cluster.wait_until_healthy()
        steps = [] if has_earlier_batch else ["transaction.commit()", "begin()"]
        run_steps("begin()", format_send("first"), *steps)
        with contextlib.closing(RawClient(cluster)) as raw:
            request = FindCoordinatorRequest(version=3, key=name, key_type=1)
            connection = raw.connect_node(client_id="kafkajs")
            coordinator_id = retry_request(lambda: connection.call(request)).node_id
        node_id = max(cluster.nodes.keys() - {coordinator_id})
        proxy.hooks = {PRODUCE: stop_leader}
        results = run_steps(format_send("second"), "transaction.commit()")
        if not proxy.hooks:
            assert has_stopped.wait(TIMEOUT_S)
            cluster.restart_nodes([node_id])
        start_producer(cluster, name, **{"client.id": "kafkajs"})
        values = [value for _, _, value, _ in read_contents(cluster, name).values()]
        expected_counts = [len(partitions)] if results == ["ok", "ok"] else [0, len(partitions)]
        assert values.count(b"second") in expected_counts, results


class TestJoinedReplayNodes:
    @pytest.fixture
    def cluster(self, tmp_path: Path) -> Iterator[Cluster]:
        with run_cluster(tmp_path, replay_node_count=3) as cluster:
            yield cluster

    def test_metadata_of_another_producer_fails_no_commit(
        self, cluster: Cluster, name: str, run_steps: RunSteps
    ) -> None:
        cluster.create_topic("orders", 3)
        api = HttpClient(cluster.get_node().http_address, {"X-Client-Id": "kafkajs"})
        api.create_fork(name, "orders")
        cluster.wait_until_healthy()
        steps = ["begin()", format_keyed_send("order", range(3))]
        steps += ["(globalThis.other = kafka.producer({ idempotent: true })).connect()"]
        steps += ["other.send({ topic, messages: [{ value: 'plain' }] })", "transaction.commit()"]
        assert run_steps(*steps) == ["ok"] * len(steps)


def recreate_topic(cluster: Cluster, name: str, run_steps: RunSteps) -> None:
    """The producer has written to each partition of the former topic."""
    cluster.create_topic(name, 3)
    cluster.wait_until_healthy()
    run_steps("begin()", format_keyed_send("former", range(3)), "transaction.commit()")
    cluster.run_command("topic", "delete", name)
    cluster.create_topic(name, 3)
    cluster.wait_until_healthy()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_recreation_fails_no_commit_with_keys(
    cluster: Cluster, name: str, run_steps: RunSteps
) -> None:
    recreate_topic(cluster, name, run_steps)
    steps = ["begin()", format_keyed_send("order", range(3)), "transaction.commit()"]
    assert run_steps(*steps) == ["ok"] * 3


def format_keyed_send(value: str, partitions: Iterable[int]) -> str:
    messages = [{"key": "key", "value": value, "partition": index} for index in partitions]
    return f"transaction.send({{ topic, messages: {json.dumps(messages)} }})"


def format_two_topic_sends(other_topic: str) -> list[str]:
    """The second makes a new producer read Metadata during its transaction."""
    send = format_keyed_send("order", range(4))
    return [send, send.replace("{ topic,", f"{{ topic: '{other_topic}',")]


def format_pause(duration_ms: int) -> str:
    return f"new Promise((resolve) => setTimeout(resolve, {duration_ms}))"


class TestIdleClose:
    @pytest.fixture
    def cluster(self, tmp_path: Path) -> Iterator[Cluster]:
        with run_cluster(tmp_path, ["connection_idle_timeout_ms=5000"]) as cluster:
            yield cluster

    def test_idle_close_between_transactions_fails_no_commit(
        self, cluster: Cluster, proxy: HookProxy, name: str, run_steps: RunSteps
    ) -> None:
        cluster.create_topic(name, 3)
        cluster.wait_until_healthy()
        steps = ["begin()", format_keyed_send("order", range(3)), "transaction.commit()"]
        assert run_steps(*steps) == ["ok"] * 3
        wait_until(lambda: not proxy.links, "the idle closes")
        assert run_steps(EXPIRE_METADATA, *steps) == ["ok"] * 4

    def test_pause_in_a_transaction_fails_no_commit_to_one_partition(
        self, cluster: Cluster, name: str, run_steps: RunSteps
    ) -> None:
        cluster.create_topic(name, 3)
        cluster.wait_until_healthy()
        send = format_keyed_send("order", [0])
        steps = ["begin()", send, format_pause(9000), EXPIRE_METADATA, send, "transaction.commit()"]
        assert run_steps(*steps) == ["ok"] * len(steps)


class TestReturnedCoordinator:
    """The leader of the only shard coordinates all transactions."""

    @pytest.fixture
    def cluster(self, tmp_path: Path, name: str) -> Iterator[Cluster]:
        with run_cluster(tmp_path, ["initial_shard_count=1"]) as cluster:
            cluster.create_topic(name, 2)
            cluster.wait_until_healthy()
            yield cluster

    def test_transactions_of_another_coordinator_fail_no_commit(
        self, cluster: Cluster, name: str, run_steps: RunSteps
    ) -> None:
        def read_metadata(node_id: int) -> Any:
            with contextlib.closing(Connection(cluster.nodes[node_id].kafka_address)) as node:
                return node.call(build_metadata(name))

        def find_leader(live_ids: set[int]) -> int | None:
            """Returns `None` unless all of `live_ids` name only those brokers, and one leader."""
            with contextlib.suppress(AssertionError, IndexError, OSError):
                responses = [read_metadata(node_id) for node_id in live_ids]
                leader_ids = {item.topics[0].partitions[0].leader_id for item in responses}
                if len(leader_ids) == 1 and all(
                    {broker.node_id for broker in item.brokers} == live_ids for item in responses
                ):
                    return leader_ids.pop()
            return None

        def commit_transaction() -> None:
            # Within 2 s of a node's loss or start, that node can have refused an addition.
            time.sleep(2.5)
            steps = ["next.connect()", "next.transaction().then((begun) => (transaction = begun))"]
            steps += [format_keyed_send("order", [0]), "transaction.commit()", "next.disconnect()"]
            assert run_steps(*steps) == ["ok"] * len(steps)

        def wait_for_successor() -> int:
            return wait_until(lambda: {find_leader(other_ids)} & other_ids, "a successor").pop()

        preferred_id = read_metadata(1).topics[0].partitions[0].replica_nodes[0]
        other_ids, successor_ids = cluster.nodes.keys() - {preferred_id}, []
        brokers = cluster.get_bootstrap_servers(other_ids).split(",")
        config = json.dumps({"brokers": brokers, "logLevel": 0})
        producer = f"new Kafka({config}).producer({{ transactionalId: topic }})"
        assert run_steps(f"Promise.resolve(globalThis.next = {producer})") == ["ok"]
        while len(successor_ids) == len(set(successor_ids)):
            if successor_ids:
                cluster.restart_nodes([preferred_id])
                wait_until(lambda: find_leader(set(cluster.nodes)) == preferred_id, "its return")
                commit_transaction()
            cluster.stop_nodes([preferred_id])
            successor_ids.append(wait_for_successor())
            commit_transaction()
        cluster.restart_nodes([preferred_id])
        assert read_committed(cluster, name) == [b"order"] * (2 * len(successor_ids) - 1)


class TestHandover:
    """Each of four nodes leads one partition."""

    @pytest.fixture
    def cluster(self, tmp_path: Path, name: str) -> Iterator[Cluster]:
        with run_cluster(tmp_path, ["initial_shard_count=4"], node_count=4) as cluster:
            cluster.create_topic(name, 4)
            cluster.wait_until_healthy()
            yield cluster

    @pytest.fixture
    def raw(self, cluster: Cluster) -> Iterator[RawClient]:
        with contextlib.closing(RawClient(cluster)) as raw:
            yield raw

    @pytest.fixture
    def coordinator_id(self, raw: RawClient, name: str) -> int:
        request = FindCoordinatorRequest(version=3, key=name, key_type=1)
        return retry_request(lambda: raw.connect_node().call(request)).node_id

    @staticmethod
    def get_leader_ids(raw: RawClient, name: str) -> dict[int, int]:
        partitions = wait_until(lambda: raw.list_known_partitions(name), "the partitions")
        return {item.partition_index: item.leader_id for item in partitions}

    def wait_for_successors(self, raw: RawClient, name: str, node_id: int) -> None:
        wait_until(
            lambda: {node_id, -1}.isdisjoint(self.get_leader_ids(raw, name).values()), "new leaders"
        )

    def drain_node(self, cluster: Cluster, raw: RawClient, name: str, node_id: int) -> None:
        cluster.run_command("cluster", "drain", str(node_id))
        self.wait_for_successors(raw, name, node_id)

    @staticmethod
    def list_committed_values(cluster: Cluster, name: str) -> list[str]:
        start_producer(cluster, name)
        return sorted(value.decode() for _, _, value, _ in read_contents(cluster, name).values())

    @staticmethod
    def list_committed_partitions(cluster: Cluster, name: str, value: bytes) -> list[int]:
        start_producer(cluster, name)
        contents = read_contents(cluster, name).items()
        return sorted(index for (index, _), fields in contents if value in fields)

    @pytest.mark.xfail(strict=True, raises=RefusedCommitError, reason="docs/known-issues.md")
    @pytest.mark.parametrize("partitions", [[0], [0, 1]])
    def test_commit_succeeds_on_a_new_connection(
        self, cluster: Cluster, name: str, run_steps: RunSteps, partitions: list[int]
    ) -> None:
        assert run_steps("begin()", format_keyed_send("first", partitions)) == ["ok", "ok"]
        assert run_steps("producer.disconnect()", "producer.connect()") == ["ok", "ok"]
        results = run_steps("transaction.commit()")
        committed = self.list_committed_partitions(cluster, name, b"first")
        if (results, committed) == (["INVALID_TXN_STATE"], []):
            raise RefusedCommitError
        assert (results, committed) == (["ok"], partitions)

    def test_commit_to_a_sole_partition_succeeds_on_a_new_connection(
        self, cluster: Cluster, run_steps: RunSteps
    ) -> None:
        cluster.create_topic("orders", 1)
        cluster.wait_until_healthy()
        steps = ["begin()", "transaction.send({ topic: 'orders', messages: [{ value: 'order' }] })"]
        steps += ["producer.disconnect()", "producer.connect()", "transaction.commit()"]
        assert run_steps(*steps) == ["ok"] * len(steps)
        assert read_committed(cluster, "orders") == [b"order"]

    @pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
    def test_commit_to_a_sole_partition_succeeds_after_a_restart_of_its_coordinator(
        self, cluster: Cluster, coordinator_id: int, run_steps: RunSteps
    ) -> None:
        cluster.create_topic("orders", 1)
        cluster.wait_until_healthy()
        run_steps(
            "begin()", "transaction.send({ topic: 'orders', messages: [{ value: 'order' }] })"
        )
        cluster.stop_nodes([coordinator_id])
        cluster.restart_nodes([coordinator_id])
        cluster.wait_until_healthy()
        assert run_steps("transaction.commit()") == ["ok"]

    def test_expired_metadata_fails_no_commit(self, run_steps: RunSteps) -> None:
        """The nodes get the requests of a retry after a half-open connection."""
        steps = ["begin()", format_keyed_send("first", range(4)), "send('second')", EXPIRE_METADATA]
        steps += ["send('second')", "transaction.commit()"]
        assert run_steps(*steps) == ["ok"] * len(steps)

    @pytest.mark.parametrize("has_two_topics", [False, True])
    def test_lost_addition_hides_no_record_of_a_transaction_with_one_participant(
        self,
        cluster: Cluster,
        raw: RawClient,
        proxy: HookProxy,
        name: str,
        coordinator_id: int,
        run_steps: RunSteps,
        has_two_topics: bool,
    ) -> None:
        """The retry's round robin selects the node that has answered the send's other record."""
        leader_ids = self.get_leader_ids(raw, name)
        topic, partition = name, max(leader_ids, key=lambda key: leader_ids[key] != coordinator_id)
        for index in range(4 * has_two_topics):
            topic, partition = f"orders-{index}", 0
            cluster.create_topic(topic, 1)
            if raw.find_leader(topic) != coordinator_id:
                break
        cluster.wait_until_healthy()
        leader_id = raw.find_leader(topic, partition)
        retry_partition = next(key for key in leader_ids if leader_ids[key] == leader_id)
        lost_field = name.encode() + struct.pack(">ii", 1, (retry_partition - 1) % 4)
        lost_links: queue.SimpleQueue[Link] = queue.SimpleQueue()

        def discard_addition(link: Link, request: bytes) -> bytes | None:
            return lost_links.put(link) if request.endswith(lost_field) else request

        is_skipped = f"(await send('skipped'))[0].partition != {(retry_partition - 2) % 4}"
        steps = ["begin()", f"(async () => {{ while ({is_skipped}); }})()", "transaction.commit()"]
        assert set(run_steps(*steps, "begin()")) == {"ok"}
        entries = [
            {"topic": topic, "messages": [{"value": "order", "partition": partition}]},
            {"topic": name, "messages": [{"value": "audit"}]},
        ]
        send = f"transaction.sendBatch({{ topicMessages: {json.dumps(entries)} }})"
        connection = raw.connect_leader(topic, partition)
        end_offset = connection.list_offset(topic, -1, partition).offset
        proxy.hooks = {ADD_PARTITIONS_TO_TXN: discard_addition}
        run_steps(f"Promise.resolve(void (globalThis.pending = {send}))")
        wait_until(
            lambda: connection.list_offset(topic, -1, partition).offset > end_offset, "the batch"
        )
        lost_links.get(timeout=TIMEOUT_S).close()
        results = run_steps("pending", "transaction.commit()")
        expected_count = int(results[-1] == "ok")
        assert self.list_committed_values(cluster, name).count("audit") == expected_count, results

    @pytest.mark.parametrize("is_response_lost", [False, True])
    @pytest.mark.parametrize("has_earlier_commit", [False, True])
    def test_lost_first_addition_fails_the_commit(
        self,
        proxy: HookProxy,
        run_steps: RunSteps,
        has_earlier_commit: bool,
        is_response_lost: bool,
    ) -> None:
        """The send's other addition races the retry, so a record can be omitted or repeated."""
        lookup_indexes = itertools.count()

        def delay_second_lookup(_: Link, request: bytes) -> bytes:
            # The other addition then misses the connection. The commit is refused in either order.
            if next(lookup_indexes) == 1:
                time.sleep(0.2)
            return request

        def lose_addition(link: Link, request: bytes) -> bytes | None:
            proxy.hooks, proxy.lossy_links = {}, [link]
            return request if is_response_lost else link.close()

        send = format_keyed_send("order", range(2))
        steps = ["begin()", send, "transaction.commit()"] * has_earlier_commit
        # The lookups of the next send must not be within a call's latency of the last request.
        assert set(run_steps(*steps, "begin()", format_pause(1000))) == {"ok"}
        proxy.hooks = {FIND_COORDINATOR: delay_second_lookup, ADD_PARTITIONS_TO_TXN: lose_addition}
        assert run_steps(send, "transaction.commit()") == ["ok", "INVALID_TXN_STATE"]

    def test_addition_that_a_former_coordinator_refuses_hides_no_record(
        self,
        cluster: Cluster,
        raw: RawClient,
        proxy: HookProxy,
        name: str,
        run_steps: RunSteps,
    ) -> None:
        """The send's first lookup names the drained node, and its other ones the successor.

        That lookup is for the leader with the lowest ID, whose partition must move too.
        """
        coordinator_id = 1

        def has_coordinator(key: str) -> bool:
            request = FindCoordinatorRequest(version=3, key=key, key_type=1)
            return retry_request(lambda: raw.connect_node().call(request)).node_id == coordinator_id

        transactional_id = next(filter(has_coordinator, (f"id-{i}" for i in range(100))))
        lookup_indexes = itertools.count()
        has_lookup, is_released = threading.Event(), threading.Event()

        def delay_request(_: Link, request: bytes) -> bytes:
            is_released.wait(TIMEOUT_S)
            return request

        def delay_later_lookup(link: Link, request: bytes) -> bytes:
            if next(lookup_indexes) == 0:
                return request
            has_lookup.set()
            return delay_request(link, request)

        producer = f"kafka.producer({{ transactionalId: '{transactional_id}', idempotent: true }})"
        begin = "next.transaction().then((begun) => (transaction = begun))"
        steps = [f"(globalThis.next = {producer}).connect()", begin]
        steps += [format_keyed_send("first", range(4)), "transaction.commit()", begin]
        assert set(run_steps(*steps)) == {"ok"}
        proxy.hooks = {FIND_COORDINATOR: delay_later_lookup, ADD_PARTITIONS_TO_TXN: delay_request}
        send = format_keyed_send("second", range(4))
        run_steps(f"Promise.resolve(void (globalThis.pending = {send}).catch(() => {{}}))")
        assert has_lookup.wait(TIMEOUT_S)
        cluster.run_command("cluster", "drain", str(coordinator_id), "--no-wait")
        self.wait_for_successors(raw, name, coordinator_id)
        # Each node learns of the successor meanwhile. The commit is exact in either case.
        time.sleep(0.3)
        is_released.set()
        results = run_steps("pending", "transaction.commit()")
        start_producer(cluster, transactional_id)
        committed = self.list_committed_partitions(cluster, name, b"second")
        assert results != ["ok", "ok"] or committed == list(range(4))
        assert results[1] != "INVALID_TXN_STATE" or committed == []

    def test_reconnection_between_transactions_fails_no_commit(
        self, cluster: Cluster, name: str, run_steps: RunSteps
    ) -> None:
        reconnection = ["producer.disconnect()", "producer.connect()"]
        send, offset = format_keyed_send("order", range(4)), f"sendOffset('{name}', 0)"
        steps = ["begin()", *reconnection, send, "transaction.commit()"]
        for requests in [[send], [send, send, offset], [offset, offset, send]]:
            steps += [*reconnection, "begin()", *requests, "transaction.commit()"]
        assert run_steps(*steps) == ["ok"] * len(steps)
        assert self.list_committed_values(cluster, name) == ["order"] * 20

    def test_metadata_for_a_second_topic_fails_no_commit(
        self, cluster: Cluster, run_steps: RunSteps
    ) -> None:
        cluster.create_topic("audit", 4)
        cluster.wait_until_healthy()
        steps = ["begin()", *format_two_topic_sends("audit"), "transaction.commit()"]
        assert set(run_steps(*steps)) == {"ok"}

    def pause_drained_node(
        self, cluster: Cluster, raw: RawClient, name: str, coordinator_id: int
    ) -> int:
        """Returns a former leader that the coordinator has lost."""
        node_id = max(set(self.get_leader_ids(raw, name).values()) - {coordinator_id})
        self.drain_node(cluster, raw, name, node_id)
        cluster.nodes[node_id].send_signal(signal.SIGSTOP)

        def is_absent() -> bool:
            with contextlib.suppress(AssertionError, OSError):
                brokers = raw.connect_node(coordinator_id).call(build_metadata(name)).brokers
                return node_id not in {broker.node_id for broker in brokers}
            return False

        wait_until(is_absent, "the loss of the node")
        return node_id

    def test_new_producer_commits_to_two_topics_while_a_node_is_down(
        self, cluster: Cluster, raw: RawClient, name: str, coordinator_id: int, run_steps: RunSteps
    ) -> None:
        cluster.create_topic("audit", 4)
        cluster.wait_until_healthy()
        cluster.kill_nodes([self.pause_drained_node(cluster, raw, name, coordinator_id)])
        start_producer(cluster, name)
        config = json.dumps(
            {"brokers": [cluster.nodes[coordinator_id].kafka_address], "logLevel": 0}
        )
        producer = f"new Kafka({config}).producer({{ transactionalId: topic }})"
        steps = [f"(globalThis.next = {producer}).connect()"]
        steps += ["next.transaction().then((begun) => (transaction = begun))"]
        steps += [*format_two_topic_sends("audit"), "transaction.commit()"]
        assert set(run_steps(*steps)) == {"ok"}

    def test_metadata_from_the_connection_hides_no_batch_of_a_lost_node(
        self,
        cluster: Cluster,
        raw: RawClient,
        proxy: HookProxy,
        name: str,
        coordinator_id: int,
        run_steps: RunSteps,
    ) -> None:
        """The first send's Metadata request fails, so it uses the leaders from `connect`."""

        def close_lost_link(link: Link, request: bytes) -> bytes | None:
            is_lost = link.target_address == cluster.nodes[node_id].kafka_address
            return link.close() if is_lost else request

        def discard_metadata(link: Link, _: bytes) -> None:
            proxy.hooks[METADATA] = close_lost_link
            link.close()

        node_id = self.pause_drained_node(cluster, raw, name, coordinator_id)
        proxy.hooks = dict.fromkeys([PRODUCE, METADATA, FIND_COORDINATOR], close_lost_link)
        assert run_steps("begin()") == ["ok"]
        proxy.hooks[METADATA] = discard_metadata
        sends = [format_keyed_send(value, range(4)) for value in ["first", "second"]]
        results = run_steps(*sends, "transaction.commit()")
        cluster.kill_nodes([node_id])
        expected = [0, 1, 2, 3] if results[-1] == "ok" else []
        assert self.list_committed_partitions(cluster, name, b"first") == expected, results

    @pytest.mark.parametrize("has_earlier_batch", [True, False])
    def test_second_send_hides_no_omitted_batch(
        self,
        cluster: Cluster,
        raw: RawClient,
        name: str,
        coordinator_id: int,
        run_steps: RunSteps,
        has_earlier_batch: bool,
    ) -> None:
        """The leader moves between two transactions, so all stored batches are of one term."""
        leader_ids = self.get_leader_ids(raw, name)
        moved = max(leader_ids, key=lambda index: leader_ids[index] != coordinator_id)
        for index in leader_ids:
            if has_earlier_batch or index != moved:
                run_steps("begin()", format_keyed_send("first", [index]), "transaction.commit()")
        self.drain_node(cluster, raw, name, leader_ids[moved])
        sends = [format_keyed_send(value, leader_ids) for value in ["second", "third"]]
        results = run_steps("begin()", *sends, "transaction.commit()")
        expected = sorted(leader_ids) if results[-1] == "ok" else []
        assert self.list_committed_partitions(cluster, name, b"second") == expected, results

    @pytest.mark.parametrize(
        "is_coordinator",
        [
            False,
            pytest.param(
                True,
                marks=pytest.mark.xfail(
                    strict=True, raises=AssertionError, reason="docs/known-issues.md"
                ),
            ),
        ],
    )
    def test_handover_after_the_last_send_fails_no_commit(
        self,
        cluster: Cluster,
        raw: RawClient,
        name: str,
        coordinator_id: int,
        run_steps: RunSteps,
        is_coordinator: bool,
    ) -> None:
        leader_ids = self.get_leader_ids(raw, name)
        # Its Metadata request must not be just before the checked transaction.
        steps = ["begin()", format_keyed_send("first", leader_ids), "transaction.commit()"]
        assert set(run_steps(*steps, "begin()", format_keyed_send("second", leader_ids))) == {"ok"}
        other_id = max(set(leader_ids.values()) - {coordinator_id})
        self.drain_node(cluster, raw, name, coordinator_id if is_coordinator else other_id)
        assert run_steps("transaction.commit()") == ["ok"]
        assert self.list_committed_partitions(cluster, name, b"second") == sorted(leader_ids)

    @pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
    def test_retry_at_a_new_leader_fails_no_commit(
        self, cluster: Cluster, raw: RawClient, name: str, coordinator_id: int, run_steps: RunSteps
    ) -> None:
        """No send has several partitions, so none can omit a batch."""
        leader_ids = self.get_leader_ids(raw, name)
        sends = [format_keyed_send("order", [index]) for index in leader_ids]
        run_steps("begin()", *sends, "transaction.commit()")
        self.drain_node(cluster, raw, name, max(set(leader_ids.values()) - {coordinator_id}))
        assert set(run_steps("begin()", *sends, "transaction.commit()")) == {"ok"}

    def test_metadata_from_before_the_first_transaction_hides_no_batch(
        self, cluster: Cluster, raw: RawClient, name: str, coordinator_id: int, run_steps: RunSteps
    ) -> None:
        leader_ids = self.get_leader_ids(raw, name)
        run_steps("producer.send({ topic, messages: [{ value: 'plain' }] })")
        self.drain_node(cluster, raw, name, max(set(leader_ids.values()) - {coordinator_id}))
        sends = [format_keyed_send(value, leader_ids) for value in ["first", "second"]]
        results = run_steps("begin()", *sends, "transaction.commit()")
        expected = sorted(leader_ids) if results[-1] == "ok" else []
        assert self.list_committed_partitions(cluster, name, b"first") == expected, results

    @pytest.mark.parametrize("is_coordinator", [False, True])
    @pytest.mark.parametrize("has_earlier_batch", [False, True])
    def test_lost_request_of_a_send_without_keys_loses_no_record(
        self,
        cluster: Cluster,
        proxy: HookProxy,
        name: str,
        coordinator_id: int,
        run_steps: RunSteps,
        is_coordinator: bool,
        has_earlier_batch: bool,
    ) -> None:
        """Without an earlier batch, the node does not know whose connection has ended."""

        def discard_request(link: Link, request: bytes) -> bytes | None:
            is_selected = (link.target_address == coordinator_address) == is_coordinator
            return link.close() if is_selected and proxy.hooks.pop(PRODUCE, None) else request

        coordinator_address = cluster.nodes[coordinator_id].kafka_address
        run_steps("begin()", *[format_keyed_send("earlier", range(4))] * has_earlier_batch)
        values = [str(index) for index in range(9)]
        proxy.hooks = {PRODUCE: discard_request}
        results = run_steps(f"send(...{values})", "transaction.commit()")
        stored = [value for value in self.list_committed_values(cluster, name) if value.isdigit()]
        assert stored == (values if results[-1] == "ok" else []), results

    def test_lost_request_after_added_partitions_loses_no_record(
        self, cluster: Cluster, proxy: HookProxy, name: str, run_steps: RunSteps
    ) -> None:
        """The retry maps the keys to the new count."""

        def discard_request(link: Link, request: bytes) -> bytes | None:
            return link.close() if proxy.hooks.pop(PRODUCE, None) else request

        run_steps("begin()", format_keyed_send("earlier", range(4)), "transaction.commit()")
        cluster.run_command("topic", "add-partitions", name, "--total", "7")
        cluster.wait_until_healthy()
        values = sorted(str(index) for index in range(80))
        messages = json.dumps([{"key": value, "value": value} for value in values])
        proxy.hooks = {PRODUCE: discard_request}
        send = f"transaction.send({{ topic, messages: {messages} }})"
        results = run_steps("begin()", send, "transaction.commit()")
        stored = [value for value in self.list_committed_values(cluster, name) if value.isdigit()]
        assert stored == (values if results[-1] == "ok" else []), results

    def test_addition_that_is_lost_with_its_coordinator_hides_no_batch(
        self,
        cluster: Cluster,
        raw: RawClient,
        proxy: HookProxy,
        name: str,
        coordinator_id: int,
        run_steps: RunSteps,
    ) -> None:
        """The partition that the coordinator leads never becomes a participant."""
        leader_ids = self.get_leader_ids(raw, name)
        lost = next(index for index in leader_ids if leader_ids[index] == coordinator_id)
        other_ids, produced_addresses = set(leader_ids.values()) - {coordinator_id}, set()

        def discard_addition(_: Link, request: bytes) -> bytes | None:
            fields = request.rpartition(name.encode())[2][4:]
            indexes = [index for (index,) in struct.iter_unpack(">i", fields)]
            return None if lost in indexes else request

        def record_produce(link: Link, request: bytes) -> bytes:
            produced_addresses.add(link.target_address)
            return request

        proxy.hooks = {ADD_PARTITIONS_TO_TXN: discard_addition, PRODUCE: record_produce}
        send = format_keyed_send("order", leader_ids)
        run_steps("begin()", f"Promise.resolve(void (globalThis.pending = {send}))")
        wait_until(lambda: len(produced_addresses) == len(other_ids), "the other batches")
        proxy.hooks = {}
        cluster.kill_nodes([coordinator_id])
        self.wait_for_successors(raw, name, coordinator_id)
        # A new connection's EndTxn needs no confirmation.
        steps = ["pending", "producer.disconnect()", "producer.connect()", "transaction.commit()"]
        results = run_steps(*steps)
        cluster.start_nodes([coordinator_id])
        expected = sorted(leader_ids) if results[-1] == "ok" else []
        assert self.list_committed_partitions(cluster, name, b"order") == expected, results
