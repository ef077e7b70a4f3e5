"""The fork points that the options of a branch select."""

import time

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient

TOPIC_COUNT = 40


def get_end_offsets(api: HttpClient, name: str) -> list[int]:
    partitions = api.fetch_json("GET", f"/v1/topics/{name}")["partitions"]
    return [entry["end_offset"] for entry in partitions]


def test_relative_time_is_one_instant_for_all_topics(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    topics = [f"{name}-{index}" for index in range(TOPIC_COUNT)]
    start_ms = int(time.time() * 1000) - 3_600_000
    for topic in topics:
        confluent.create_topic(topic)
        api.append_records(topic, [{"timestamp_ms": start_ms + index} for index in range(3000)])
    age_ms = int(time.time() * 1000) - start_ms
    cluster.run_command("branch", "create", name, "--topics", ",".join(topics), f"--at=-{age_ms}ms")
    assert len({get_end_offsets(api, f"{name}:{topic}")[0] for topic in topics}) == 1


def test_repeated_offsets_of_one_topic_all_apply(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, 2)
    for partition in range(2):
        api.append_values(name, list("abcdef"), partition)
    offsets = [f"--offsets={name}=0:3", f"--offsets={name}=1:4"]
    cluster.run_command("branch", "create", fork, "--topics", name, *offsets)
    assert get_end_offsets(api, f"{fork}:{name}") == [3, 4]
