"""Filtered replay, compared with a filter in Python, on a cluster with small segments."""

import random
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import confluent_kafka
import pytest

from support.clients import CODECS, ConfluentClient
from support.cluster import Cluster, run_cluster
from support.http import HttpClient, get_records_path
from support.waiting import TIMEOUT_S, wait_until

TOPIC = "shipments"
PARTITION_COUNT = 5
# The write cache then holds less than half of the events.
SETTINGS = ["segment_size_kb=64"]
KEYS = [f"shipment-{index}".encode() for index in range(2000)] + [b"\xff\x00 +&=", b"", None]
BASE_TIME_MS = 1_700_000_000_000


@dataclass(order=True)
class Event:
    partition: int
    offset: int
    key: bytes | None
    timestamp_ms: int
    status: bytes | None


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, replay_node_count: int) -> Iterator[Cluster]:
    with run_cluster(
        tmp_path_factory.mktemp("search"), SETTINGS, replay_node_count=replay_node_count
    ) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def events(cluster: Cluster) -> list[Event]:
    """Batches of every codec, with timestamps that are only roughly in order."""
    ConfluentClient(cluster.bootstrap_servers).create_topic(TOPIC, PARTITION_COUNT)
    generator, events = random.Random(7), []
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    for codec_index, codec in enumerate(CODECS):
        producer = confluent_kafka.Producer(
            {**config, "compression.type": codec, "batch.size": 20_000}
        )
        for index in range(6000):
            key = generator.choice(KEYS[-4:] if index % 500 == 0 else KEYS)
            jitter_ms = generator.choice([0] * 200 + [-20_000, 20_000])
            time_ms = BASE_TIME_MS + codec_index * 6000 + index + jitter_ms
            status = generator.choice([b"late", b"a=b", None, None, None])

            def record_event(error: object, message: Any, status: bytes | None = status) -> None:
                assert error is None
                position = message.partition(), message.offset()
                events.append(Event(*position, message.key(), message.timestamp()[1], status))

            headers = [("source", b"test")] + ([("status", status)] if status else [])
            value = generator.randbytes(400).hex()
            producer.produce(
                TOPIC, value, key, headers=headers, timestamp=time_ms, on_delivery=record_event
            )
        assert producer.flush(TIMEOUT_S) == 0
    return sorted(events)


def list_positions(records: list[Any]) -> list[tuple[int, int]]:
    return [(record["partition"], record["offset"]) for record in records]


CASES: list[tuple[dict[str, object], Callable[[Event], bool]]] = [
    ({"key": "shipment-7"}, lambda e: e.key == b"shipment-7"),
    ({"key": KEYS[-3]}, lambda e: e.key == KEYS[-3]),
    ({"key": ""}, lambda e: e.key == b""),
    ({"key": "shipment-7", "limit": 2}, lambda e: e.key == b"shipment-7"),
    ({"key": "shipment-7", "partitioner": "crc32"}, lambda e: e.key == b"shipment-7"),
    ({"header": "status", "partitions": "1,3"}, lambda e: e.partition in (1, 3) and bool(e.status)),
    ({"header": ["source", "status=a=b"], "max_bytes": 200_000}, lambda e: e.status == b"a=b"),
    ({"since": BASE_TIME_MS + 29_000}, lambda e: e.timestamp_ms >= BASE_TIME_MS + 29_000),
    ({"until": BASE_TIME_MS + 100}, lambda e: e.timestamp_ms < BASE_TIME_MS + 100),
    (
        {"since": "2023-11-14T22:13:30Z", "until": BASE_TIME_MS + 11_000, "header": "status=late"},
        lambda e: 10_000 <= e.timestamp_ms - BASE_TIME_MS < 11_000 and e.status == b"late",
    ),
]


@pytest.mark.parametrize(("query", "is_match"), CASES)
def test_finds_exactly_the_matching_records(
    api: HttpClient, events: list[Event], query: dict[str, Any], is_match: Callable[[Event], bool]
) -> None:
    expected = [(event.partition, event.offset) for event in events if is_match(event)]
    assert expected
    for _ in range(2):
        assert list_positions(api.search_records(TOPIC, **query)) == expected


def test_searches_a_fork_up_to_its_fork_point(
    api: HttpClient, events: list[Event], fork: str
) -> None:
    matches = [event for event in events if event.key == b"shipment-7"]
    partition, fork_offset = matches[0].partition, matches[-2].offset
    api.create_fork(fork, TOPIC, offsets={partition: fork_offset})
    api.append_records(fork, [{"key": "other"}, {"key": "shipment-7"}], partition)
    expected = [(partition, event.offset) for event in matches[:-2]] + [
        (partition, fork_offset + 1)
    ]
    assert list_positions(api.search_records(fork, key="shipment-7")) == expected
    page = api.fetch_json("GET", get_records_path(fork, partition), key="shipment-7")
    assert list_positions(page["records"]) == expected
    assert list_positions(api.search_records(fork, since="-1h", key="other")) == [
        (partition, fork_offset)
    ]


def test_refuses_the_cursor_of_another_fork(
    api: HttpClient, events: list[Event], fork: str
) -> None:
    api.create_fork(fork, TOPIC, timestamp=int(time.time() * 1000))
    cursor = api.fetch_json("GET", f"/v1/topics/{TOPIC}/search", limit=1)["next_cursor"]
    for text in (cursor, "garbage"):
        response = api.send_request("GET", f"/v1/topics/{fork}/search", cursor=text)
        assert response.get_error() == (400, "invalid_argument")


def test_searches_the_renumbered_segments_of_a_continuous_fork(
    api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic, mode="continuous")
    names = [topic, fork] * 4
    for name in names:
        padding = [{"key": "other", "value": "x" * 1000}] * 499
        api.append_records(name, padding[:300])
        api.append_records(name, [{"key": "route", "value": name}, *padding[300:]])
    expected = [(500 * index + 300, name) for index, name in enumerate(names)]

    def is_read_from_segments() -> bool:
        """Appends until the records have left the write cache, so that blocks are skipped."""
        pages = api.search_pages(fork, key="route")
        records = [record for page in pages for record in page["records"]]
        assert [(record["offset"], record["value"]) for record in records] == expected
        api.append_records(topic, padding * 8)
        page = api.fetch_json("GET", get_records_path(fork), key="absent", end_offset=4000)
        return page["next_offset"] == 4000 and page["scanned_bytes"] < 1_000_000

    wait_until(is_read_from_segments, "a search that skips blocks")


def test_first_search_of_compressed_records_skips_blocks(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    def list_summary_files() -> set[Path]:
        directories = [Path(node.data_dir) for node in cluster.storage_nodes.values()]
        paths = [path for root in directories for path in root.glob("segments/*/*.summary")]
        return {path for path in paths if path.stat().st_size > 0}

    earlier_files, generator = list_summary_files(), random.Random(7)
    config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
    # One batch of 400 KB, which fills a segment.
    producer = confluent_kafka.Producer({**config, "compression.type": "zstd", "linger.ms": 10_000})
    for index in range(800):
        producer.produce(topic, generator.randbytes(500).hex(), f"key-{index}", partition=0)
    assert producer.flush(TIMEOUT_S) == 0
    wait_until(lambda: list_summary_files() - earlier_files, "a summary file")

    def search_segment() -> Any:
        """Until the checkpoint is durable, a search decodes all 800 KB in the write cache."""
        page = api.fetch_json("GET", get_records_path(topic), key="absent")
        return page["scanned_bytes"] < 800_000 and page

    page = wait_until(search_segment, "a search of the segment")
    assert (page["next_offset"], page["scanned_bytes"]) == (800, 0)
    assert list_positions(api.search_records(topic, key="key-7")) == [(0, 7)]


def test_search_by_partitioner_finds_a_key_from_before_partitions_were_added(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 3, {"partitioner": "murmur2"})
    keys = [f"shipment-{index}" for index in range(10)]
    for key in keys:
        body, headers = {"records": [{"key": key}]}, {"Idempotency-Key": key}
        api.fetch_json("POST", f"/v1/topics/{name}/records", body, headers)
    cluster.run_command("topic", "add-partitions", name, "--total", "7")
    api.create_fork(fork, name)
    for log in (name, fork):
        counts = [len(api.search_records(log, key=key, partitioner="murmur2")) for key in keys]
        assert counts == [1] * len(keys)


def test_diff_counts_the_records_of_partitions_that_the_parent_has_gained(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 1)
    api.create_fork(fork, name)
    cluster.run_command("topic", "add-partitions", name, "--total", "3")
    api.append_values(name, ["later"], 2)
    diff = api.fetch_json("GET", f"/v1/forks/{fork}/diff")
    assert diff["parent_offset_count"] == 1
    assert [change["partition"] for change in diff["partitions"]] == [2]
