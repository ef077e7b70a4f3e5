"""The check of a keyed HTTP append for a history that librdkafka's CRC32 has placed elsewhere."""

import itertools
import zlib
from collections.abc import Iterator

import confluent_kafka
import pytest
from kafka.partitioner.default import murmur2

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.http import HttpClient, Response, get_records_path
from support.waiting import TIMEOUT_S

KEY_COUNT = 8000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    settings = ["quota_replay_mb_per_second=1"]
    with run_cluster(tmp_path_factory.mktemp("keys"), settings, node_count=1) as cluster:
        yield cluster


@pytest.fixture
def agent(cluster: Cluster, confluent: ConfluentClient, name: str, fork: str) -> HttpClient:
    """It owns `fork`, whose two partitions inherit 8 kB for each of `KEY_COUNT` keys."""
    confluent.create_topic(name, 2)
    config = {"enable.idempotence": True, "compression.type": "zstd"}
    producer = confluent_kafka.Producer({"bootstrap.servers": cluster.bootstrap_servers, **config})
    for index in range(KEY_COUNT):
        producer.produce(name, bytes(8000), f"truck-{index}")
    assert producer.flush(TIMEOUT_S) == 0
    client = HttpClient(cluster.get_node().http_address, {"X-Client-Id": f"agent-{name}"})
    client.create_fork(fork, name)
    return client


def find_disputed_key(indexes: Iterator[int]) -> str:
    """Returns a key for which Murmur2 selects partition 0, and CRC32 partition 1."""
    keys = (f"truck-{index}".encode() for index in indexes)
    return next(key for key in keys if (murmur2(key) % 2, zlib.crc32(key) % 2) == (0, 1)).decode()


def append_keys(agent: HttpClient, fork: str, *keys: str) -> Response:
    body = {"records": [{"key": key, "value": "rerouted"} for key in keys]}
    headers = {"Idempotency-Key": ",".join(keys)}
    return agent.send_request("POST", f"/v1/topics/{fork}/records", body, headers)


def test_every_key_of_an_append_is_checked(agent: HttpClient, fork: str) -> None:
    new_key = find_disputed_key(itertools.count(KEY_COUNT))
    stored_key = find_disputed_key(itertools.count(KEY_COUNT - 400))
    response = append_keys(agent, fork, new_key, stored_key)
    assert response.status == 400
    assert stored_key.encode() in response.body and b"name partition 1 " in response.body


def test_check_uses_no_replay_quota(agent: HttpClient, fork: str) -> None:
    assert append_keys(agent, fork, find_disputed_key(itertools.count(KEY_COUNT))).status == 200
    [record] = agent.fetch_json("GET", get_records_path(fork), offset=-1)["records"]
    assert record["value"] == "rerouted"


def test_search_reaches_small_records_behind_large_ones(agent: HttpClient, fork: str) -> None:
    stored_key = find_disputed_key(itertools.count(KEY_COUNT))
    other_keys = (f"route-{index}" for index in range(200))
    keys = [stored_key, *(key for key in other_keys if zlib.crc32(key.encode()) % 2 == 1)]
    agent.append_records(fork, [{"key": key, "value": "loaded"} for key in keys], partition=1)
    assert append_keys(agent, fork, stored_key).status == 400
