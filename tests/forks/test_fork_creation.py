"""The creation of forks and branches while their parents' records are deleted."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import confluent_kafka
import pytest

from support.clients import ConfluentClient
from support.http import HttpClient, get_records_path
from support.waiting import TIMEOUT_S


def test_repeated_creation_finds_its_fork(
    confluent: ConfluentClient, api: HttpClient, topic: str, fork: str
) -> None:
    api.append_values(topic, ["x"] * 10)
    confluent.create_fork(fork, topic, offsets="0:3")
    for delete in (
        lambda: confluent.delete_records(topic, 8),
        lambda: confluent.delete_topic(topic),
    ):
        delete()
        with pytest.raises(confluent_kafka.KafkaException, match="TOPIC_ALREADY_EXISTS"):
            confluent.create_fork(fork, topic, offsets="0:3")


def test_repeated_creation_finds_its_branch(
    confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    api.append_values(topic, ["x"] * 10)
    options = {"name": topic, "topics": [topic], "offsets": {topic: {"0": 3}}}
    with_password = {**options, "password": "0123456789abcdef"}
    token = api.fetch_json("POST", "/v1/branches", with_password)["token"]
    confluent.delete_records(topic, 8)
    assert api.fetch_json("POST", "/v1/branches", with_password)["token"] == token
    assert api.send_request("POST", "/v1/branches", options).get_error() == (409, "already_exists")


def test_new_fork_has_every_record_that_its_parent_reports(
    confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    def get_start_offset(name: str) -> int:
        return int(api.fetch_json("GET", get_records_path(name), offset=-1)["start_offset"])

    def check_forks(worker_index: int) -> None:
        name = f"{topic}-{worker_index}"
        while not deletion.done():
            api.create_fork(name, topic, reuse_name=True)
            assert get_start_offset(topic) >= get_start_offset(name)
            api.fetch_json("DELETE", f"/v1/forks/{name}")

    api.append_values(topic, ["x"] * 301)
    with ThreadPoolExecutor(5) as pool:
        deletion = pool.submit(lambda: [confluent.delete_records(topic, end) for end in range(300)])
        list(pool.map(check_forks, range(4)))
        deletion.result()


def test_copied_offset_below_the_history_start_is_refused(
    confluent: ConfluentClient, api: HttpClient, topic: str
) -> None:
    api.append_records(topic, [{"value": "old", "timestamp_ms": 1}] * 5 + [{"value": "new"}])
    config = {"bootstrap.servers": confluent.bootstrap_servers, "group.id": topic}
    partitions = [confluent_kafka.TopicPartition(topic, 0, 2)]
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.commit(offsets=partitions, asynchronous=False)
    options = {"name": topic, "topics": [topic], "history_ms": 3_600_000, "copy_groups": [topic]}
    response = api.send_request("POST", "/v1/branches", options)
    assert response.status == 400 and b"5 to 6; inherit more history" in response.body
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        consumer.commit(offsets=[confluent_kafka.TopicPartition(topic, 0, 5)], asynchronous=False)
    config |= api.fetch_json("POST", "/v1/branches", options)["kafka_config"]
    with contextlib.closing(confluent_kafka.Consumer(config)) as consumer:
        assert consumer.committed(partitions, TIMEOUT_S)[0].offset == 5
