"""Groups whose topic is recreated, or whose member has lost its membership."""

import asyncio
import contextlib
from collections.abc import Iterator
from functools import partial

import aiokafka
import confluent_kafka
import pytest
from confluent_kafka.admin import AdminClient, NewTopic
from kafka.protocol.consumer import HeartbeatRequest
from kafka.protocol.metadata import ApiVersionsRequest, FindCoordinatorRequest

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
from support.proxy import HookProxy
from support.raw import Connection, retry_request
from support.waiting import TIMEOUT_S, wait_until

UNKNOWN_MEMBER_ID = 25
REPLAY_NODE_ID = 4


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("former"), replay_node_count=1) as cluster:
        yield cluster


@pytest.mark.parametrize("protocol", ["classic", "consumer"])
def test_running_group_starts_at_the_first_record_of_a_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, name: str, protocol: str
) -> None:
    def open_consumer() -> contextlib.closing[confluent_kafka.Consumer]:
        config = {"bootstrap.servers": cluster.bootstrap_servers, "group.protocol": protocol}
        return contextlib.closing(confluent_kafka.Consumer(config | {"group.id": name}))

    confluent.create_topic(name, 1)
    confluent.produce_values(name, {0: [b"old"] * 3})
    with open_consumer() as member:
        member.subscribe([name])
        wait_until(lambda: member.poll(0.1) is None and member.assignment(), "the assignment")
        confluent.delete_topic(name)
    confluent.create_topic(name, 1)
    confluent.produce_values(name, {0: [b"new"]})
    with open_consumer() as successor:
        partition = confluent_kafka.TopicPartition(name, 0)
        assert successor.committed([partition], TIMEOUT_S)[0].offset == 3


@pytest.mark.parametrize("protocol", ["classic", "consumer"])
def test_running_group_of_a_branch_starts_at_the_first_record_of_a_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, name: str, protocol: str
) -> None:
    confluent.create_topic(name, 1)
    config = cluster.run_command("branch", "create", name, f"--topics={name}")["kafka_config"]
    admin = AdminClient(config)

    def open_consumer(group_id: str) -> contextlib.closing[confluent_kafka.Consumer]:
        settings = {"group.id": group_id, "group.protocol": protocol}
        return contextlib.closing(confluent_kafka.Consumer(config | settings))

    with open_consumer("running") as member:
        member.subscribe([name])
        wait_until(lambda: member.poll(0.1) is None and member.assignment(), "the assignment")
        admin.delete_topics([name])[name].result(TIMEOUT_S)
    admin.create_topics([NewTopic(name, 1)])[name].result(TIMEOUT_S)
    partition = confluent_kafka.TopicPartition(name, 0)
    with open_consumer("running") as successor, open_consumer("new") as other:
        first_offset, _ = successor.get_watermark_offsets(partition, TIMEOUT_S)
        assert successor.committed([partition], TIMEOUT_S)[0].offset == first_offset
        assert other.committed([partition], TIMEOUT_S)[0].offset == confluent_kafka.OFFSET_INVALID


@pytest.mark.parametrize(
    "source",
    [
        "production",
        "lag",
        pytest.param(
            "branch",
            marks=pytest.mark.xfail(
                raises=AssertionError, strict=True, reason="docs/known-issues.md"
            ),
        ),
    ],
)
def test_branch_and_lag_have_the_first_offset_of_a_recreated_topic(
    cluster: Cluster, confluent: ConfluentClient, name: str, source: str
) -> None:
    def open_consumer(config: dict[str, str]) -> contextlib.closing[confluent_kafka.Consumer]:
        return contextlib.closing(confluent_kafka.Consumer(config | {"group.id": name}))

    confluent.create_topic(name, 2)
    confluent.produce_values(name, {0: [b"old"] * 3})
    config, options = {"bootstrap.servers": cluster.bootstrap_servers}, [f"--topics={name}"]
    if source == "branch":
        config = cluster.run_command("branch", "create", name, *options)["kafka_config"]
        options.append(f"--parent={name}")
    admin = AdminClient(config)
    with open_consumer(config) as member:
        member.subscribe([name])
        wait_until(lambda: member.poll(0.1) is None and member.assignment(), "the assignment")
        admin.delete_topics([name])[name].result(TIMEOUT_S)
    admin.create_topics([NewTopic(name, 2)])[name].result(TIMEOUT_S)
    producer = confluent_kafka.Producer(config | {"enable.idempotence": True})
    for partition in [0, 0, 1, 1]:
        producer.produce(name, b"new", partition=partition)
    assert producer.flush(TIMEOUT_S) == 0
    with open_consumer(config) as consumer:
        consumer.commit(offsets=[confluent_kafka.TopicPartition(name, 0, 4)], asynchronous=False)
    if source == "lag":
        lags = cluster.run_command("group", "describe", name)["offsets"]
        assert [(entry["committed_offset"], entry["lag"]) for entry in lags] == [(4, 1), (3, 2)]
        return
    copy = cluster.run_command("branch", "create", f"{name}-1", *options, f"--copy-groups={name}")
    with open_consumer(copy["kafka_config"]) as consumer:
        partitions = [confluent_kafka.TopicPartition(name, index) for index in range(2)]
        assert [entry.offset for entry in consumer.committed(partitions, TIMEOUT_S)] == [4, 3]


def test_former_aiokafka_member_does_not_undo_a_reset_on_a_new_connection(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 1)
    confluent.produce_values(name, {0: [b"order"] * 10})

    def reset_group() -> None:
        command = ["group", "reset-offsets", name, f"--topic={name}", "--to=start"]
        wait_until(lambda: cluster.attempt_command(*command).returncode == 0, "the reset")
        proxy.close_connections()

    async def process_records() -> None:
        async with aiokafka.AIOKafkaConsumer(
            name,
            bootstrap_servers=proxy.bootstrap_servers,
            group_id=name,
            auto_offset_reset="earliest",
            enable_auto_commit=False,
            max_poll_interval_ms=1000,
            heartbeat_interval_ms=200,
        ) as consumer:
            await consumer.getone()
            await asyncio.to_thread(reset_group)
            with pytest.raises(aiokafka.errors.CommitFailedError):
                await consumer.commit()
            assert await consumer.committed(aiokafka.TopicPartition(name, 0)) == 0

    with contextlib.closing(HookProxy(cluster)) as proxy:
        asyncio.run(asyncio.wait_for(process_records(), 2 * TIMEOUT_S))


def test_aiokafka_with_its_own_assignment_replaces_a_reset_on_a_new_connection(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 1)
    confluent.produce_values(name, {0: [b"order"]})
    cluster.run_text_command("group", "reset-offsets", name, f"--topic={name}", "--to=start")
    partition = aiokafka.TopicPartition(name, 0)

    async def process_record() -> None:
        async with aiokafka.AIOKafkaConsumer(
            bootstrap_servers=proxy.bootstrap_servers, group_id=name, enable_auto_commit=False
        ) as consumer:
            consumer.assign([partition])
            await consumer.getone()
            proxy.close_connections()
            await consumer.commit()
            assert await consumer.committed(partition) == 1

    with contextlib.closing(HookProxy(cluster)) as proxy:
        asyncio.run(asyncio.wait_for(process_record(), 2 * TIMEOUT_S))


def test_replay_node_remembers_that_its_client_has_lost_its_membership(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 1)
    address = cluster.nodes[REPLAY_NODE_ID].kafka_address
    with contextlib.closing(Connection(address, "agent-1")) as connection:
        # These two versions identify aiokafka.
        connection.call(ApiVersionsRequest(version=0))
        commit_offset = partial(connection.commit_offset, name, name, version=3)
        retry_request(lambda: connection.call(FindCoordinatorRequest(version=3, key=name)))
        retry_request(partial(commit_offset, 0))
        heartbeat = HeartbeatRequest(version=1, group_id=name, generation_id=1, member_id="evicted")
        assert connection.call(heartbeat).error_code == UNKNOWN_MEMBER_ID
        assert commit_offset(5).error_code == UNKNOWN_MEMBER_ID
