"""Branches of a pipeline that deletes its input once it has committed it, as Kafka Streams does."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient

from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient
from support.waiting import TIMEOUT_S

RECORD_COUNT = 150
# Their fork points are read between those of the output and the input.
OTHER_TOPIC_COUNT = 60


def test_branch_has_the_output_of_all_input_below_its_copied_offset(
    cluster: Cluster, confluent: ConfluentClient, api: HttpClient, name: str
) -> None:
    topics = [f"{name}-{index:02}" for index in range(OTHER_TOPIC_COUNT + 2)]
    output_topic, input_topic = topics[0], topics[-1]
    for topic in topics:
        confluent.create_topic(topic)
    api.append_values(input_topic, ["input"] * RECORD_COUNT)
    config = {"bootstrap.servers": cluster.bootstrap_servers}
    admin = AdminClient(config)

    def process_records(start_offset: int, end_offset: int) -> None:
        with contextlib.closing(Consumer(config | {"group.id": name})) as consumer:
            for offset in range(start_offset, end_offset):
                api.append_values(output_topic, ["output"])
                positions = [TopicPartition(input_topic, 0, offset + 1)]
                consumer.commit(offsets=positions, asynchronous=False)
                admin.delete_records(positions)[positions[0]].result()

    process_records(0, 1)
    branches = []
    with ThreadPoolExecutor() as executor:
        pipeline = executor.submit(process_records, 1, RECORD_COUNT)
        while not branches or (not pipeline.done() and len(branches) < 30):
            options = {"topics": topics, "copy_groups": [name]}
            response = api.send_request("POST", "/v1/branches", options)
            if b"keeps advancing" not in response.body:
                assert response.status == 201, response.body
                branches.append(response.parse_json())
        pipeline.result()
    for branch in branches:
        with contextlib.closing(Consumer(branch["kafka_config"] | {"group.id": name})) as consumer:
            [position] = consumer.committed([TopicPartition(input_topic, 0)], TIMEOUT_S)
        assert 0 < position.offset <= len(api.read_values(f"{branch['name']}:{output_topic}"))
        api.send_request("DELETE", f"/v1/branches/{branch['name']}")
