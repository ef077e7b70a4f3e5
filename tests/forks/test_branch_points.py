"""The fork points that the options of a branch select."""

import contextlib
import time

import confluent_kafka
import forklog
import mcp
import pytest

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient
from support.waiting import TIMEOUT_S, wait_until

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


@pytest.mark.anyio
@pytest.mark.parametrize("anyio_backend", ["asyncio"])
async def test_each_interface_reports_the_point_that_the_group_starts_from(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    def commit_offset(offset: int) -> None:
        config = {"bootstrap.servers": cluster.bootstrap_servers, "group.id": topic}
        with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
            offsets = [confluent_kafka.TopicPartition(topic, 0, offset)]
            consumer.commit(offsets=offsets, asynchronous=False)

    def fetch_offset(kafka_config: dict[str, str]) -> int:
        config = {**kafka_config, "group.id": topic}
        with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
            partitions = [confluent_kafka.TopicPartition(topic, 0)]
            return int(consumer.committed(partitions, TIMEOUT_S)[0].offset)

    def find_point_time_ms() -> int | None:
        options = {"topics": [topic], "timestamp": "-1ms", "copy_groups": [topic]}
        reply = api.send_request("POST", "/v1/branches", options).parse_json()
        has_commit = "error" not in reply and fetch_offset(reply["kafka_config"]) == 2
        return reply["point_time_ms"] if has_commit else None

    api.append_values(topic, list("abcde"))
    commit_offset(2)
    time_ms = wait_until(find_point_time_ms, "a branch point with the commit", interval_s=1)
    api.append_values(topic, ["f"])
    commit_offset(6)

    with (
        forklog.Client(cluster.bootstrap_servers) as client,
        client.branch([topic], at=time_ms, copy_groups=[topic]) as branch,
    ):
        assert (branch.point_time_ms, fetch_offset(branch.kafka_config)) == (time_ms, 2)
        assert api.read_values(f"{branch.name}:{topic}") == list("abcde")
    async with mcp.Client(f"http://{api.address}/mcp") as agent:
        arguments = {"topics": [topic], "at": time_ms, "copy_groups": [topic]}
        result = await agent.call_tool("create_branch", arguments)
        assert result.structured_content["point_time_ms"] == time_ms
    flags = [f"--topics={topic}", f"--at={time_ms}", f"--copy-groups={topic}"]
    assert cluster.run_command("branch", "create", fork, *flags)["point_time_ms"] == time_ms
    assert cluster.run_command("branch", "describe", fork)["point_time_ms"] == time_ms
