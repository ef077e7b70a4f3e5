"""Groups whose topic is recreated, or whose member has lost its membership."""

import contextlib
from collections.abc import Iterator

import confluent_kafka
import pytest
from kafka.protocol.consumer import HeartbeatRequest
from kafka.protocol.metadata import FindCoordinatorRequest

from support.clients import ConfluentClient
from support.cluster import Cluster, run_cluster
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


def test_replay_node_remembers_that_its_client_has_lost_its_membership(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, 1)
    address = cluster.nodes[REPLAY_NODE_ID].kafka_address
    with contextlib.closing(Connection(address, "agent-1")) as connection:
        retry_request(lambda: connection.call(FindCoordinatorRequest(version=3, key=name)))
        retry_request(lambda: connection.commit_offset(name, name, 0))
        heartbeat = HeartbeatRequest(version=1, group_id=name, generation_id=1, member_id="evicted")
        assert connection.call(heartbeat).error_code == UNKNOWN_MEMBER_ID
        assert connection.commit_offset(name, name, 5).error_code == UNKNOWN_MEMBER_ID
