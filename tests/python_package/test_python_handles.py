"""What a handle of the `forklog` package confirms, and which log it reaches."""

import asyncio
import contextlib
import enum
import itertools
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import forklog
import pytest
from confluent_kafka.admin import AdminClient, NewPartitions
from kafka.partitioner.default import murmur2
from kafka.record.default_records import DefaultRecordBatchBuilder

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient
from support.raw import BATCH_HEADER_SIZE, RawClient, replace_payload
from support.waiting import TIMEOUT_S, wait_until

OVERSIZED_VALUE = bytes(5000)


@pytest.fixture
def service(cluster: Cluster) -> Iterator[forklog.Client]:
    with forklog.Client(cluster.bootstrap_servers, client_id="service") as client:
        yield client


@pytest.fixture
def lingering_service(cluster: Cluster) -> Iterator[forklog.Client]:
    """Its records stay queued until a flush."""
    config = {"linger.ms": 20_000}
    with forklog.Client(
        cluster.bootstrap_servers, client_id="service", kafka_config=config
    ) as client:
        yield client


@pytest.fixture
def other_thread() -> Iterator[ThreadPoolExecutor]:
    with ThreadPoolExecutor(1) as executor:
        yield executor


@pytest.fixture
def limited_topic(service: forklog.Client, confluent: ConfluentClient, name: str) -> forklog.Topic:
    """It refuses `OVERSIZED_VALUE`."""
    confluent.create_topic(name, 1, {"max.message.bytes": "2000"})
    return service.get_topic(name)


def list_values(topic: forklog.Topic) -> list[bytes | None]:
    return [record.value for record in topic.replay_records()]


def test_every_flush_of_a_handle_fails_after_a_lost_record(
    service: forklog.Client, limited_topic: forklog.Topic, other_thread: ThreadPoolExecutor
) -> None:
    other_thread.submit(limited_topic.append_record, OVERSIZED_VALUE).result()
    for _ in range(2):
        with pytest.raises(forklog.DeliveryError, match="1 records"):
            limited_topic.flush()
        with pytest.raises(forklog.DeliveryError, match="1 records"):
            other_thread.submit(limited_topic.flush).result()
    with pytest.raises(forklog.DeliveryError):
        limited_topic.replay_records()
    with service.get_topic(limited_topic.name) as successor:
        successor.append_record("small")
    assert list_values(successor) == [b"small"]


def test_future_has_the_outcome_of_its_own_record(limited_topic: forklog.Topic) -> None:
    async def append_record(value: bytes) -> forklog.AppendReceipt:
        return await asyncio.wrap_future(limited_topic.append_record(value))

    assert asyncio.run(append_record(b"first")) == (0, 0)
    future = limited_topic.append_record(OVERSIZED_VALUE)
    assert not future.cancel()
    with pytest.raises(forklog.DeliveryError) as failure:
        future.result(TIMEOUT_S)
    assert isinstance(failure.value.__cause__, forklog.InvalidArgumentError)
    assert limited_topic.append_record("second").result(TIMEOUT_S).offset == 1
    with pytest.raises(forklog.DeliveryError):
        limited_topic.flush()


def test_callback_of_a_future_can_append_and_flush(service: forklog.Client, topic: str) -> None:
    handle, is_flushed = service.get_topic(topic), threading.Event()

    def append_and_flush(_: object) -> None:
        handle.append_record("second")
        handle.flush()
        is_flushed.set()

    handle.append_record("first").add_done_callback(append_and_flush)
    assert is_flushed.wait(TIMEOUT_S)
    assert list_values(handle) == [b"first", b"second"]


def test_leaving_a_block_keeps_the_record_that_another_thread_queues_after_its_flush(
    lingering_service: forklog.Client,
    topic: str,
    other_thread: ThreadPoolExecutor,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    handle = lingering_service.get_topic(topic)
    flush = handle.flush

    def flush_and_queue_record() -> None:
        flush()
        other_thread.submit(handle.append_record, "other").result()

    with monkeypatch.context() as patch:
        patch.setattr(handle, "flush", flush_and_queue_record)
        with handle:
            handle.append_record("own")
    other_thread.submit(handle.flush).result()
    assert list_values(handle) == [b"own", b"other"]


def test_drop_fails_the_flush_of_another_thread_whose_record_it_discarded(
    lingering_service: forklog.Client, topic: str, other_thread: ThreadPoolExecutor
) -> None:
    fork = lingering_service.fork(topic)
    other_thread.submit(fork.append_record, "queued").result()
    fork.drop()
    with pytest.raises(forklog.DeliveryError):
        other_thread.submit(fork.flush).result()


def test_flush_saves_the_records_of_other_handles_in_order(
    lingering_service: forklog.Client, service: forklog.Client, topic: str
) -> None:
    values = [b"%d" % index for index in range(20)]
    for value in values:
        lingering_service.get_topic(topic).append_record(value, partition=0)
    lingering_service.get_topic(topic).flush()
    assert list_values(service.get_topic(topic)) == values


def test_flush_raises_the_failure_of_another_handle(
    service: forklog.Client, limited_topic: forklog.Topic
) -> None:
    service.get_topic(limited_topic.name).append_record(OVERSIZED_VALUE)
    with pytest.raises(forklog.DeliveryError):
        limited_topic.flush()
    close_after_failure(service, is_reported=False)


def test_failure_reaches_every_handle_that_was_open_when_its_own_raised_it(
    service: forklog.Client, limited_topic: forklog.Topic
) -> None:
    earlier_handle = service.get_topic(limited_topic.name)
    assert limited_topic.append_record(OVERSIZED_VALUE).exception(TIMEOUT_S)
    for handle in [limited_topic, earlier_handle, service.get_topic(limited_topic.name)] * 2:
        with pytest.raises(forklog.DeliveryError, match="1 records"):
            handle.flush()


def close_after_failure(client: forklog.Client, is_reported: bool) -> None:
    """A failure that its own handle has not raised also fails `close`."""
    with contextlib.nullcontext() if is_reported else pytest.raises(forklog.DeliveryError):
        client.close()


@pytest.mark.parametrize("flushes_in_thread", [False, True])
@pytest.mark.parametrize("is_handle_shared", [False, True])
def test_failure_reaches_the_task_that_queued_the_record_although_another_flushed_first(
    service: forklog.Client,
    limited_topic: forklog.Topic,
    is_handle_shared: bool,
    flushes_in_thread: bool,
) -> None:
    def get_handle() -> forklog.Topic:
        return limited_topic if is_handle_shared else service.get_topic(limited_topic.name)

    async def flush_handle() -> None:
        if flushes_in_thread:
            await asyncio.to_thread(get_handle().flush)
        else:
            get_handle().flush()

    async def append_and_flush() -> None:
        other_task = asyncio.create_task(flush_handle())
        get_handle().append_record(OVERSIZED_VALUE)
        with pytest.raises(forklog.DeliveryError):
            await other_task
        with pytest.raises(forklog.DeliveryError, match="1 records"):
            await flush_handle()

    asyncio.run(append_and_flush())
    close_after_failure(service, is_handle_shared)


@pytest.mark.parametrize("is_handle_shared", [False, True])
def test_failure_of_a_child_task_reaches_its_parent_although_another_flushed_first(
    service: forklog.Client, limited_topic: forklog.Topic, is_handle_shared: bool
) -> None:
    def get_handle() -> forklog.Topic:
        return limited_topic if is_handle_shared else service.get_topic(limited_topic.name)

    async def append_record() -> None:
        get_handle().append_record(OVERSIZED_VALUE)

    async def flush_handle() -> None:
        get_handle().flush()

    async def append_and_flush() -> None:
        await asyncio.gather(append_record(), append_record())
        with pytest.raises(forklog.DeliveryError):
            await asyncio.create_task(flush_handle())
        with pytest.raises(forklog.DeliveryError, match="2 records"):
            await flush_handle()

    asyncio.run(append_and_flush())
    close_after_failure(service, is_handle_shared)


def test_failure_reaches_a_task_that_uses_the_handle_only_through_a_pool(
    limited_topic: forklog.Topic, other_thread: ThreadPoolExecutor
) -> None:
    async def flush_in_pool() -> None:
        await asyncio.wrap_future(other_thread.submit(limited_topic.flush))

    async def append_and_flush() -> None:
        await asyncio.wrap_future(other_thread.submit(limited_topic.append_record, OVERSIZED_VALUE))
        (error,) = await asyncio.gather(flush_in_pool(), return_exceptions=True)
        assert isinstance(error, forklog.DeliveryError)
        with pytest.raises(forklog.DeliveryError):
            await flush_in_pool()

    asyncio.run(append_and_flush())


def test_header_text_is_stored_whole_or_refused(service: forklog.Client, topic: str) -> None:
    handle = service.get_topic(topic)
    with pytest.raises(forklog.InvalidArgumentError, match="U\\+0000"):
        handle.append_record("refused", headers={"a\0b": "value"})
    handle.append_record("stored", headers={"route": "a\0b", "empty": None})
    headers = [list(record.headers) for record in handle.replay_records()]
    assert headers == [[("route", b"a\0b"), ("empty", None)]]


CHILD_PROCESS_PROGRAM = """
import glob, os, sys, forklog
thread_names = []
read_names = lambda: [open(path).read() for path in glob.glob("/proc/self/task/*/comm")]
os.register_at_fork(after_in_parent=lambda: thread_names.extend(read_names()))
client = forklog.Client(sys.argv[1], client_id="service", kafka_config={"linger.ms": 20_000})
topic = client.get_topic(sys.argv[2])
topic.get_offsets()
topic.append_record("parent", partition=0)
get_address = lambda: client._api._idle_connections[-1].sock.getsockname()
parent_address = get_address()
if os.fork() == 0:
    client.list_topics()
    assert get_address() != parent_address, "the child uses the connection of its parent"
    topic.append_record("child", partition=0)
    sys.exit()
assert os.wait()[1] == 0
assert not any(name.startswith("rdk:") for name in thread_names), thread_names
client.list_topics()
assert get_address() == parent_address
"""


def test_child_process_has_its_own_connection_and_producer(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    command = [sys.executable, "-c", CHILD_PROCESS_PROGRAM, cluster.bootstrap_servers, topic]
    subprocess.run(command, check=True, timeout=60, cwd=f"{forklog.__path__[0]}/..")
    assert sorted(api.read_values(topic)) == ["child", "parent"]


FORK_DURING_REPLAY_PROGRAM = """
import os, sys, forklog
topic = forklog.Client(sys.argv[1], client_id="service").get_topic(sys.argv[2])
for record in topic.replay_records():
    if os.fork() == 0:
        for operation in (topic.get_offsets, lambda: topic.append_record("child")):
            try:
                operation()
            except forklog.ForklogError as error:
                print(error, flush=True)
        os._exit(0)
    os.wait()
"""


def test_child_process_refuses_to_connect_if_librdkafka_ran_at_the_fork(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    api.append_values(topic, ["replayed"])
    command = [sys.executable, "-c", FORK_DURING_REPLAY_PROGRAM, cluster.bootstrap_servers, topic]
    output = subprocess.check_output(command, timeout=60, cwd=f"{forklog.__path__[0]}/..")
    assert output.count(b"'spawn'") == 2


@pytest.mark.parametrize("is_temporary", [False, True])
def test_read_leaves_the_failure_of_another_handle_to_the_next_flush(
    service: forklog.Client, limited_topic: forklog.Topic, is_temporary: bool
) -> None:
    def get_writer() -> forklog.Topic:
        return service.get_topic(limited_topic.name) if is_temporary else limited_topic

    get_writer().append_record(OVERSIZED_VALUE)
    reader = service.get_topic(limited_topic.name)
    assert list_values(reader) == list(reader.search_records()) == []
    with pytest.raises(forklog.DeliveryError, match="1 records"):
        get_writer().flush()
    close_after_failure(service, not is_temporary)


@pytest.mark.parametrize("writer_has_id", [False, True])
def test_drop_discards_the_records_of_another_handle_and_fails_only_its_flush(
    lingering_service: forklog.Client, topic: str, fork: str, writer_has_id: bool
) -> None:
    handles = [lingering_service.fork(topic, name=fork), lingering_service.get_fork(fork)]
    writer, other_handle = handles if writer_has_id else reversed(handles)
    writer.append_record("queued")
    other_handle.drop()
    successor = lingering_service.fork(topic, name=fork, reuse_name=True)
    successor.flush()
    assert list_values(successor) == []
    lingering_service.close()
    with pytest.raises(forklog.DeliveryError, match="1 records"):
        writer.flush()


def test_records_of_a_fork_that_another_client_dropped_do_not_fail_its_successor(
    lingering_service: forklog.Client, api: HttpClient, topic: str, fork: str
) -> None:
    handle = lingering_service.fork(topic, name=fork)
    handle.append_record("queued")
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    lingering_service.fork(topic, name=fork, reuse_name=True).flush()
    with pytest.raises(forklog.DeliveryError):
        handle.flush()


def test_drop_of_a_stale_handle_keeps_the_records_of_a_newer_fork(
    lingering_service: forklog.Client, topic: str, fork: str
) -> None:
    stale_handle = lingering_service.fork(topic, name=fork)
    stale_handle.drop()
    successor = lingering_service.fork(topic, name=fork, reuse_name=True)
    successor.append_record("by ID")
    lingering_service.get_fork(fork).append_record("by name")
    stale_handle.drop()
    assert set(list_values(successor)) == {b"by ID", b"by name"}


def test_closing_the_client_flushes_its_handles(
    lingering_service: forklog.Client, limited_topic: forklog.Topic
) -> None:
    lingering_service.get_topic(limited_topic.name).append_record("queued")
    lingering_service.close()
    assert list_values(limited_topic) == [b"queued"]
    lingering_service.get_topic(limited_topic.name).append_record(OVERSIZED_VALUE)
    with pytest.raises(forklog.DeliveryError):
        lingering_service.close()


def test_interpreter_exit_flushes_queued_records(
    cluster: Cluster, service: forklog.Client, topic: str
) -> None:
    package_directory = forklog.__path__[0]
    program = f"""
import sys
sys.path.insert(0, {package_directory!r} + "/..")
import forklog
client = forklog.Client(
    {cluster.bootstrap_servers!r}, client_id="service", kafka_config={{"linger.ms": 20_000}}
)
client.get_topic({topic!r}).append_record("queued")
"""
    subprocess.run([sys.executable, "-c", program], check=True)
    assert list_values(service.get_topic(topic)) == [b"queued"]


def test_following_replay_reads_added_partitions(
    cluster: Cluster, service: forklog.Client, limited_topic: forklog.Topic
) -> None:
    name = limited_topic.name
    limited_topic.append_record("first")
    records = limited_topic.replay_records(follow=True)
    assert next(records).value == b"first"
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers})
    admin.create_partitions([NewPartitions(name, 2)])[name].result(30)
    with service.get_topic(name) as writer:
        writer.append_record("added", partition=1)
    deadline = time.monotonic() + 30
    while (record := append_and_read_record(limited_topic, records)).partition == 0:
        assert time.monotonic() < deadline
    assert (record.offset, record.value) == (0, b"added")


def append_and_read_record(
    topic: forklog.Topic, records: Iterator[forklog.Record]
) -> forklog.Record:
    """The append to partition 0 keeps `records` from blocking."""
    topic.append_record("more", partition=0)
    topic.flush()
    return next(records)


def test_second_fork_of_a_name_is_refused(service: forklog.Client, topic: str, fork: str) -> None:
    service.fork(topic, name=fork)
    with pytest.raises(forklog.AlreadyExistsError):
        service.fork(topic, name=fork)


@pytest.mark.parametrize(
    "operation",
    [
        lambda client, handle: handle.get_offsets(),
        lambda client, handle: list(handle.replay_records()),
        lambda client, handle: list(handle.search_records()),
        lambda client, handle: client.fork(handle),
    ],
    ids=["offsets", "replay", "search", "fork"],
)
def test_handle_does_not_read_a_newer_fork_of_its_name(
    service: forklog.Client,
    api: HttpClient,
    topic: str,
    fork: str,
    operation: Callable[[forklog.Client, forklog.Fork], object],
) -> None:
    handle = service.fork(topic, name=fork)
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, topic, reuse_name=True)
    with pytest.raises(forklog.NotFoundError):
        operation(service, handle)


@pytest.mark.parametrize("has_producer", [False, True])
def test_handle_does_not_append_to_a_newer_fork_of_its_name(
    service: forklog.Client,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
    fork: str,
    has_producer: bool,
) -> None:
    confluent.create_topic(name, 2)
    handle = service.fork(name, name=fork)
    if has_producer:
        handle.append_record("old", partition=0)
        handle.flush()
    api.fetch_json("DELETE", f"/v1/forks/{fork}")
    api.create_fork(fork, name, reuse_name=True)
    handle.append_record("late", partition=1)
    with pytest.raises(forklog.DeliveryError):
        handle.flush()
    assert list_values(service.get_fork(fork)) == []


def test_fork_of_a_topic_of_a_branch_has_the_records_of_the_branch(
    cluster: Cluster, service: forklog.Client, api: HttpClient, topic: str
) -> None:
    with service.branch([topic]) as branch:
        branch.get_topic(topic).append_record("what-if")
        api.append_values(topic, ["production"])
        assert list_values(service.fork(branch.get_topic(topic))) == [b"what-if"]
        with forklog.Client(cluster.bootstrap_servers, token=branch.token) as member:
            assert list_values(member.fork(branch.get_topic(topic))) == [b"what-if"]
            with pytest.raises(forklog.InvalidArgumentError, match="not in the branch"):
                member.fork(service.get_topic(topic))


def test_search_finds_a_header_whose_name_has_an_equals_sign(
    service: forklog.Client, topic: str
) -> None:
    handle = service.get_topic(topic)
    handle.append_record("expected", headers={"a=b": "c"})
    handle.append_record("other", headers={"a": "b=c"})
    for value in "c", None:
        assert [record.value for record in handle.search_records(headers={"a=b": value})] == [
            b"expected"
        ]


def test_search_takes_the_text_of_an_enum_key(service: forklog.Client, topic: str) -> None:
    region = enum.Enum("Region", {"EUROPE": "eu"}, type=str)["EUROPE"]
    handle = service.get_topic(topic)
    handle.append_records([{"key": region}])
    assert [record.key for record in handle.search_records(key=region)] == [b"eu"]


def test_search_takes_any_bytes_like_key_as_one_value(service: forklog.Client, topic: str) -> None:
    handle = service.get_topic(topic)
    keys = [b"", b"A", b"65", b"\xff\x00"]
    handle.append_records({"key": key} for key in keys)
    for key in keys:
        for argument in key, bytearray(key), memoryview(key):
            assert [record.key for record in handle.search_records(key=argument)] == [key]


@pytest.mark.parametrize(
    ("parameter", "operation"),
    [
        ("key", lambda client, handle: list(handle.search_records(key=[]))),
        ("partitioner", lambda client, handle: list(handle.search_records(partitioner=()))),
        ("topic", lambda client, handle: list(client.list_forks(topic=[]))),
        ("headers", lambda client, handle: list(handle.search_records(headers=["id"]))),
        ("headers", lambda client, handle: handle.append_record("a", headers=("id", "42"))),
        (
            "headers",
            lambda client, handle: handle.append_records([{"key": "a", "headers": ["id"]}]),
        ),
    ],
)
def test_argument_of_another_shape_is_refused_instead_of_unpacked(
    service: forklog.Client,
    topic: str,
    parameter: str,
    operation: Callable[[forklog.Client, forklog.Topic], object],
) -> None:
    with pytest.raises(forklog.InvalidArgumentError, match=f"^{parameter} must"):
        operation(service, service.get_topic(topic))


def test_replay_replaces_invalid_bytes_in_a_header_name(
    service: forklog.Client, raw: RawClient, topic: str
) -> None:
    builder = DefaultRecordBatchBuilder(2, 0, False, raw.allocate_producer_id(), 0, 0, 1 << 30)
    # The interpreter specializes the calls of a loop after its first iterations.
    for offset, record in enumerate([(b"first", [("~", b"x")]), (b"second", [])] * 50):
        builder.append(offset, None, None, *record)
    # Only Produce accepts such a name, and the builder cannot encode it.
    batch = bytes(builder.build())
    payload = batch[BATCH_HEADER_SIZE:].replace(b"\x02~\x02x", b"\x02\xff\x02x")
    batch = replace_payload(batch, "none", payload)
    assert raw.connect_leader(topic).produce_batch(topic, batch).error_code == 0
    replayed = service.get_topic(topic).replay_records()
    assert [(record.value, record.headers) for record in replayed] == [
        (b"first", [("\ufffd", b"x")]),
        (b"second", []),
    ] * 50


def test_slow_replay_from_a_full_prefetch_queue_renews_the_lease(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    api.append_values(topic, ["inherited"] * 5000)
    config = {"queued.min.messages": 1}
    with forklog.Client(cluster.bootstrap_servers, kafka_config=config) as client:
        fork = client.fork(topic, lease="5s")
        fork.append_record("own")
        records = fork.replay_records()
        for _ in itertools.islice(records, 120):
            time.sleep(0.1)
        assert [record.value for record in records].count(b"own") == 1
        assert fork.get_diff().fork_offset_count == 1


def test_slow_iteration_over_a_page_of_a_search_renews_the_lease(
    service: forklog.Client, topic: str
) -> None:
    fork = service.fork(topic, lease="5s")
    for _ in range(60):
        fork.append_record("own", key="truck-7")
    for _ in fork.search_records(key="truck-7"):
        time.sleep(0.2)
    assert fork.get_diff().fork_offset_count == 60


def test_replay_of_buffered_records_notices_a_drop(
    service: forklog.Client, api: HttpClient, topic: str
) -> None:
    api.append_values(topic, ["inherited"] * 100)
    fork = service.fork(topic)
    records = fork.replay_records()
    next(records)
    fork.drop()
    with pytest.raises(forklog.NotFoundError):
        for _ in records:
            time.sleep(0.2)


def test_replay_does_not_wait_for_a_renewal(
    service: forklog.Client, api: HttpClient, topic: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    api.append_values(topic, ["buffered"] * 10)
    handle = service.get_topic(topic)
    records = handle.replay_records()
    next(records)
    has_started, is_released, has_returned = (threading.Event() for _ in range(3))

    def block_request(*_: object, **__: object) -> None:
        has_started.set()
        is_released.wait(30)
        has_returned.set()

    monkeypatch.setattr(handle, "_read_page", block_request)
    time.sleep(1.1)
    assert len(list(records)) == 9
    assert has_started.wait(30) and not has_returned.is_set()
    is_released.set()


def grow_appended_topic(cluster: Cluster, service: forklog.Client, name: str) -> forklog.Topic:
    """Returns a handle that has appended before its topic grew from 1 to 8 partitions."""
    ConfluentClient(cluster.bootstrap_servers).create_topic(name, 1, {"partitioner": "murmur2"})
    topic = service.get_topic(name)
    topic.append_record("first")
    topic.flush()
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers})
    admin.create_partitions([NewPartitions(name, 8)])[name].result(TIMEOUT_S)
    return topic


def test_handle_appends_to_an_added_partition(
    cluster: Cluster, service: forklog.Client, name: str
) -> None:
    topic = grow_appended_topic(cluster, service, name)
    topic.append_record("named", partition=6)
    assert [record.value for record in topic.replay_records(partitions=[6])] == [b"named"]
    with pytest.raises(forklog.InvalidArgumentError):
        topic.append_record("missing", partition=8)


def test_handle_maps_keys_to_added_partitions(
    cluster: Cluster, service: forklog.Client, name: str
) -> None:
    topic = grow_appended_topic(cluster, service, name)
    expected_partition = (murmur2(b"truck-2") & 0x7FFFFFFF) % 8
    assert expected_partition != 0

    def reaches_expected_partition() -> bool:
        topic.append_record("keyed", key="truck-2")
        return bool(list(topic.replay_records(partitions=[expected_partition])))

    wait_until(reaches_expected_partition, "the key to reach an added partition")


def test_handle_appends_to_a_topic_that_its_producer_has_seen_missing(
    cluster: Cluster, confluent: ConfluentClient, topic: str
) -> None:
    config = {"topic.metadata.propagation.max.ms": 0}
    with forklog.Client(
        cluster.bootstrap_servers, client_id="service", kafka_config=config
    ) as client:
        handle = client.get_topic(topic)
        handle.append_record("old")
        handle.flush()
        cluster.run_command("topic", "drop", topic)
        # The producer refreshes its metadata every 5 s.
        time.sleep(6.5)
        confluent.create_topic(topic, 1)
        handle.append_record("new")
        assert list_values(handle) == [b"new"]


def test_multiprocessing_child_delivers_its_queued_records_before_it_exits(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    script = f"""
import multiprocessing, forklog
client = forklog.Client({cluster.bootstrap_servers!r}, client_id="service")
target = client.get_topic({topic!r}).append_record
child = multiprocessing.get_context("fork").Process(target=target, args=["queued"])
child.start()
child.join()
"""
    package_directory = Path(forklog.__file__).parents[1]
    command = [sys.executable, "-c", script]
    subprocess.run(command, cwd=package_directory, check=True, timeout=TIMEOUT_S)
    assert api.read_values(topic) == ["queued"]
