"""The `forklog` package in python/."""

import itertools
import os
import socket
import subprocess
import sys
import zipfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import forklog
import pytest
from forklog._values import decode_model

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient

ROOT = Path(__file__).parents[2]
HOUR_MS = 3_600_000


@pytest.fixture
def agent(cluster: Cluster) -> Iterator[forklog.Client]:
    with forklog.Client(cluster.bootstrap_servers) as client:
        yield client


@pytest.fixture
def shipments(cluster: Cluster, confluent: ConfluentClient, name: str) -> Iterator[forklog.Topic]:
    """A topic whose partition 0 has the values 0 to 4, from 4.5 to 0.5 hours ago."""
    confluent.create_topic(name, 3, {"partitioner": "murmur2"})
    now_ms = int(datetime.now().timestamp() * 1000)
    with forklog.Client(cluster.bootstrap_servers, client_id="service") as client:
        topic = client.get_topic(name)
        with topic:
            for index in range(5):
                timestamp_ms = now_ms - int((4.5 - index) * HOUR_MS)
                topic.append_record(str(index), key="a", partition=0, timestamp_ms=timestamp_ms)
        with topic:
            yield topic


def list_values(topic: forklog.Topic, **options: Any) -> list[bytes | None]:
    return [record.value for record in topic.replay_records(**options)]


def test_fork_replays_appends_and_is_dropped(
    agent: forklog.Client, shipments: forklog.Topic
) -> None:
    with agent.fork(shipments.name, at="-2h") as fork:
        assert list_values(fork) == [b"0", b"1", b"2"]
        fork.append_record("what-if", partition=0)
        assert list_values(fork, offsets={0: 2}) == [b"2", b"what-if"]
        assert list_values(fork, partitions=[1]) == []
        fork.append_record("queued", partition=0)
        with agent.fork(fork) as child:
            assert child.get_offsets() == {0: range(5), 1: range(0), 2: range(0)}
        assert [summary.name for summary in agent.list_forks(topic=shipments.name)] == [fork.name]
    assert list(agent.list_forks(topic=shipments.name)) == []
    assert len(list_values(shipments)) == 5
    with pytest.raises(forklog.NotFoundError, match=fork.name):
        fork.replay_records()


def test_exception_drops_the_fork(agent: forklog.Client, shipments: forklog.Topic) -> None:
    with pytest.raises(ZeroDivisionError), agent.fork(shipments.name) as fork:
        fork.append_record(str(1 / 0))
    assert list(agent.list_forks(topic=shipments.name)) == []


def test_fork_options(agent: forklog.Client, shipments: forklog.Topic) -> None:
    time = datetime.now(timezone.utc) - timedelta(hours=3)
    cases: list[tuple[dict[str, Any], range]] = [
        ({}, range(5)),
        ({"at": time}, range(2)),
        ({"at": time.isoformat()}, range(2)),
        ({"at": int(time.timestamp() * 1000), "offsets": {0: 4}}, range(4)),
        ({"at": "-1h", "history": "2h"}, range(2, 4)),
        ({"partitions": [1, 2]}, range(0)),
    ]
    for options, expected in cases:
        with agent.fork(shipments.name, **options) as fork:
            assert fork.get_offsets()[0] == expected, options
    with agent.fork(shipments.name, lease="1h30m") as fork:
        assert fork.get_summary().lease_ms == 1.5 * HOUR_MS
        assert fork.renew_lease(timedelta(minutes=5)).lease_ms == 300_000


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"at": "yesterday"}, "-2h"),
        ({"at": datetime(2030, 1, 1)}, "time zone"),
        ({"lease": "10"}, "1h30m"),
        ({"lease": 10}, "timedelta"),
        ({"history": timedelta(hours=-1)}, "non-negative"),
        ({"offsets": {0: 99}}, "99"),
        ({"name": "a/b"}, "ASCII letters"),
    ],
)
def test_invalid_fork_is_refused(
    agent: forklog.Client, topic: str, options: dict[str, Any], message: str
) -> None:
    with pytest.raises(forklog.InvalidArgumentError, match=message):
        agent.fork(topic, **options)


def test_errors_have_types(agent: forklog.Client, shipments: forklog.Topic) -> None:
    with pytest.raises(forklog.NotFoundError):
        agent.fork("missing")
    with pytest.raises(forklog.NotFoundError):
        agent.get_topic("missing").append_record("value")
    with pytest.raises(forklog.AlreadyExistsError):
        agent.fork(shipments.name, name=shipments.name)
    with pytest.raises(forklog.InvalidArgumentError, match="timestamp_ms"):
        shipments.append_record("value", timestamp_ms=0)
    with pytest.raises(forklog.InvalidArgumentError, match="ends at 5"):
        shipments.replay_records(offsets={0: 6})
    with pytest.raises(forklog.InvalidArgumentError, match="no partition 3"):
        shipments.replay_records(partitions=[3])
    with pytest.raises(forklog.DeliveryError) as failure, agent.get_topic(shipments.name) as topic:
        topic.append_record("from an agent")
    assert isinstance(failure.value.__cause__, forklog.PermissionDeniedError)


def test_binary_records_are_equal_in_replay_search_and_diff(
    agent: forklog.Client, shipments: forklog.Topic
) -> None:
    key, headers = b"\xff&= +", [("trace", b"\x00\xfe"), ("trace", None)]
    with agent.fork(shipments.name, offsets={0: 0}) as fork:
        fork.append_record(b"\x80\x00", key=key, headers=headers, timestamp_ms=7)
        fork.append_record(None, key=key, timestamp_ms=8)
        records = list(fork.replay_records())
        index = records[0].partition
        assert records == [(index, 0, 7, key, b"\x80\x00", headers), (index, 1, 8, key, None, [])]
        assert list(fork.search_records(key=key, partitioner="murmur2")) == records
        assert list(fork.search_records(headers={"trace": b"\x00\xfe"})) == records[:1]
        assert list(fork.search_records(since=8)) == records[1:]
        diff = fork.get_diff()
        assert (diff.fork_offset_count, diff.parent_offset_count) == (2, 5)
        assert [record for item in diff.partitions for record in item.fork.records] == records


def test_threads_append_more_than_the_queue_holds(cluster: Cluster, topic: str) -> None:
    config = {"queue.buffering.max.messages": 1000}
    with (
        forklog.Client(cluster.bootstrap_servers, kafka_config=config) as client,
        client.fork(topic) as fork,
    ):
        values = [str(index).encode() for index in range(12_000)]
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(fork.append_record, values))
        assert sorted(list_values(fork)) == sorted(values)
        assert len(list(fork.search_records())) == len(values)


def test_continuous_fork_follows_its_parent_until_dropped(
    agent: forklog.Client, shipments: forklog.Topic
) -> None:
    with agent.fork(shipments.name, mode="continuous") as fork:
        records = fork.replay_records(follow=True)
        assert len(list(itertools.islice(records, 5))) == 5
        for topic, value in [(fork, b"own"), (shipments, b"later")]:
            topic.append_record(value, partition=1)
            topic.flush()
            assert next(records).value == value
    with pytest.raises(forklog.NotFoundError):
        next(records)


def test_unreachable_cluster_is_reported() -> None:
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved.getsockname()[1]}"
        for options in [{}, {"http_address": address}]:
            with pytest.raises(forklog.UnavailableError, match="refused"):
                forklog.Client(address, timeout_s=0.5, **options).list_topics()


def test_examples_run_from_the_wheel(
    cluster: Cluster, agent: forklog.Client, confluent: ConfluentClient, tmp_path: Path
) -> None:
    options = ["--no-deps", "--no-build-isolation", "--no-index", "--wheel-dir", tmp_path]
    subprocess.run([sys.executable, "-m", "pip", "wheel", *options, ROOT / "python"], check=True)
    [wheel] = tmp_path.glob("*.whl")
    assert "forklog/py.typed" in zipfile.ZipFile(wheel).namelist()

    confluent.create_topic("shipments", 8, {"partitioner": "murmur2"})
    variables = {"PYTHONPATH": str(wheel), "FORKLOG_BOOTSTRAP_SERVER": cluster.bootstrap_servers}

    def run_example(file_name: str) -> str:
        command = [sys.executable, ROOT / "examples" / file_name]
        return subprocess.check_output(command, env=os.environ | variables, text=True)

    run_example("generate_shipments.py")
    offsets = agent.get_topic("shipments").get_offsets()
    output = run_example("freight_what_if.py")
    assert output.count(f": {output.split()[0]} reroutes") == output.count('"rerouted"') == 3
    assert output.endswith("Best plan: earliest unloading\n")
    assert agent.get_topic("shipments").get_offsets() == offsets
    assert list(agent.list_forks(topic="shipments")) == []
    confluent.delete_topic("shipments")


def test_handle_neither_promotes_nor_drops_a_newer_fork_of_its_name(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1, {"fork.promote.enable": "true"})
    with forklog.Client(cluster.bootstrap_servers, client_id="service") as client:
        created, reviewed = client.fork(name, name=fork), client.get_fork(fork)
        reviewed.promote_records(dry_run=True)
        confluent.delete_topic(fork)
        api.create_fork(fork, name, reuse_name=True)
        api.append_values(fork, ["unreviewed"])
        for handle in created, reviewed:
            with pytest.raises(forklog.NotFoundError):
                handle.promote_records()
        created.drop()
    assert (api.read_values(name), api.read_values(fork)) == ([], ["unreviewed"])


def test_decodes_the_summary_of_a_node_without_stopped_forks(
    api: HttpClient, topic: str, fork: str
) -> None:
    response = api.create_fork(fork, topic)
    del response["is_stopped"]
    summary = decode_model(forklog.ForkSummary, response)
    assert (summary.name, summary.is_stopped) == (fork, False)
