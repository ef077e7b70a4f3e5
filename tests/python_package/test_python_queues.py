"""Which queued records a flush of the `forklog` package waits for."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import forklog
import pytest
from kafka.protocol.admin import DescribeConfigsRequest

from support.clients import TIMEOUT_S, ConfluentClient
from support.cluster import Cluster
from support.proxy import Forward, run_proxy

# Records stay queued until a flush.
LINGERING_CONFIG = {"linger.ms": 20_000}


@pytest.fixture
def client(cluster: Cluster) -> forklog.Client:
    return forklog.Client(cluster.bootstrap_servers, client_id="app", kafka_config=LINGERING_CONFIG)


def test_closing_the_client_flushes_the_handles_of_its_branches(
    client: forklog.Client, confluent: ConfluentClient, topic: str
) -> None:
    branch = client.branch([topic])
    branch.get_topic(topic).append_record("rerouted")
    client.close()
    assert len(confluent.read_topic(f"{branch.name}:{topic}")) == 1
    assert confluent.read_topic(topic) == []


def test_branch_and_its_owner_read_the_records_that_the_other_has_queued(
    client: forklog.Client, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    with client, client.branch([name]) as branch:
        own_handle, owner_handle = branch.get_topic(name), client.get_fork(f"{branch.name}:{name}")
        owner_handle.append_record("first")
        assert own_handle.get_offsets() == {0: range(1)}
        own_handle.append_record("second")
        owner_handle.promote_records()
    assert [record.value for record in confluent.read_topic(name)] == [b"first", b"second"]


@pytest.mark.parametrize("has_block", [False, True])
def test_end_of_a_branch_leaves_no_record_in_the_queues_of_its_owner(
    client: forklog.Client, topic: str, has_block: bool
) -> None:
    branch = client.branch([topic])
    future = branch.get_fork(topic).append_record("queued")
    if has_block:
        with branch:
            pass
    else:
        branch.drop()
    assert future.done() and (future.exception() is None) == has_block
    client.close()


def test_drop_of_a_stale_branch_keeps_the_records_of_a_newer_one(
    client: forklog.Client, topic: str
) -> None:
    with client:
        stale = client.branch([topic])
        stale.get_topic(topic).append_record("old")
        stale.drop()
        with client.branch([topic], name=stale.name, reuse_name=True) as branch:
            branch.get_topic(topic).append_record("own")
            client.get_fork(f"{branch.name}:{topic}").append_record("owner")
            stale.drop()
            values = {record.value for record in branch.get_topic(topic).replay_records()}
            assert values == {b"own", b"owner"}


def test_read_does_not_wait_for_records_that_are_queued_after_its_call(
    cluster: Cluster, topic: str
) -> None:
    stop_event = threading.Event()

    def append_before_response(request: bytes, forward: Forward) -> bytes:
        """The producer's queue is never empty."""
        if not stop_event.is_set():
            writer.append_record("later", partition=0)
        return forward(request)

    with (
        run_proxy(cluster, append_before_response, lambda _: None) as address,
        forklog.Client(address, client_id="app") as client,
        ThreadPoolExecutor(1) as executor,
    ):
        writer = client.get_topic(topic)
        writer.append_record("earlier", partition=0)
        try:
            assert 0 in executor.submit(client.get_topic(topic).get_offsets).result(TIMEOUT_S)[0]
        finally:
            stop_event.set()


@pytest.mark.parametrize("is_fork", [False, True])
def test_batches_fit_the_limit_of_the_log(
    client: forklog.Client, confluent: ConfluentClient, name: str, is_fork: bool
) -> None:
    confluent.create_topic(name, 1, {"max.message.bytes": "100000"})
    values = [b"%01000d" % index for index in range(1000)]
    with client:
        log = client.fork(name) if is_fork else client.get_topic(name)
        for value in values:
            log.append_record(value)
        log.flush()
        assert [record.value for record in confluent.read_topic(log.name)] == values


def test_batches_fit_a_limit_whose_description_has_timed_out(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    def delay_description(request: bytes) -> None:
        if int.from_bytes(request[:2], "big") == DescribeConfigsRequest.API_KEY:
            time.sleep(3)

    confluent.create_topic(name, 1, {"max.message.bytes": "100000"})
    values = [b"%01000d" % index for index in range(1000)]
    with (
        run_proxy(cluster, lambda request, forward: forward(request), delay_description) as address,
        forklog.Client(address, client_id="app", kafka_config=LINGERING_CONFIG) as client,
    ):
        log = client.get_topic(name)
        for value in values:
            log.append_record(value)
        log.flush()
    assert [record.value for record in confluent.read_topic(name)] == values
