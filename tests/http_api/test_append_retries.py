"""The retry of a stored append finds it, whichever config would refuse a first attempt by now."""

from typing import Any

import pytest

from support.cluster import Cluster
from support.http import HttpClient, Response, get_records_path


def post_records(api: HttpClient, path: str, records: list[Any], **fields: object) -> Response:
    return api.send_request("POST", path, {"records": records, **fields}, {"Idempotency-Key": "k"})


def count_records(api: HttpClient, name: str) -> int:
    partitions = api.fetch_json("GET", f"/v1/topics/{name}")["partitions"]
    return sum(partition["end_offset"] for partition in partitions)


@pytest.mark.parametrize(
    "config",
    ["cleanup.policy=compact", "message.timestamp.before.max.ms=1000", "max.message.bytes=1"],
)
def test_retry_passes_a_new_record_rule(
    cluster: Cluster, api: HttpClient, topic: str, config: str
) -> None:
    path, records = get_records_path(topic), [{"value": "v", "timestamp_ms": 1}]
    first = post_records(api, path, records)
    cluster.run_command("topic", "alter", topic, f"--config={config}")
    retry = post_records(api, path, records)
    assert (retry.status, retry.body) == (200, first.body)
    other = api.send_request("POST", path, {"records": records}, {"Idempotency-Key": "other"})
    assert other.status in (400, 413)
    assert count_records(api, topic) == 1


@pytest.mark.parametrize("key_count", [1, 20])
@pytest.mark.parametrize(
    ("partition_count", "configs", "fields", "change"),
    [
        (4, [], {"partitioner": "murmur2"}, ["alter", "--partitioner=crc32"]),
        (4, ["partitioner=murmur2"], {"partitioner": "murmur2"}, ["alter", "--partitioner=crc32"]),
        (1, [], {}, ["add-partitions", "--total=4"]),
    ],
    ids=["first", "replaced", "grown"],
)
def test_keyed_retry_passes_a_new_mapping(
    cluster: Cluster,
    api: HttpClient,
    name: str,
    key_count: int,
    partition_count: int,
    configs: list[str],
    fields: dict[str, str],
    change: list[str],
) -> None:
    cluster.create_topic(name, partition_count, *configs)
    path = f"/v1/topics/{name}/records"
    records = [{"key": f"S{index + 1}", "value": "v"} for index in range(key_count)]
    first = post_records(api, path, records, **fields)
    cluster.run_command("topic", *change, name)
    for retry_fields in fields, {"partitioner": "crc32"}:
        retry = post_records(api, path, records, **retry_fields)
        assert (retry.status, retry.body) == (200, first.body)
    assert count_records(api, name) == key_count


def test_refused_mapping_leaves_the_key_to_the_corrected_request(
    cluster: Cluster, api: HttpClient, name: str
) -> None:
    cluster.create_topic(name, 4)
    cluster.run_command("topic", "alter", name, "--partitioner=crc32")
    path, records = f"/v1/topics/{name}/records", [{"key": str(key)} for key in range(20)]
    assert post_records(api, path, records, partitioner="murmur2").status == 400
    assert post_records(api, path, records).status == 200
    assert count_records(api, name) == len(records)


@pytest.mark.parametrize("key_count", [1, 20])
def test_keyed_retry_in_a_fork_outlives_the_partitioner_of_its_topic(
    cluster: Cluster, api: HttpClient, name: str, fork: str, key_count: int
) -> None:
    cluster.create_topic(name, 8)
    api.create_fork(fork, name)
    cluster.run_command("topic", "alter", name, "--partitioner=murmur2")
    path = f"/v1/topics/{fork}/records"
    records = [{"key": f"truck-{index + 7}"} for index in range(key_count)]
    first = post_records(api, path, records)
    cluster.run_command("topic", "drop", name)
    for fields in {}, {"partitioner": "crc32"}:
        retry = post_records(api, path, records, **fields)
        assert (retry.status, retry.body) == (200, first.body)
    assert count_records(api, fork) == key_count
