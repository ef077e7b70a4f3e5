"""DescribeCluster, DescribeLogDirs and topic configs, through admin clients."""

import re

import kafka
import pytest
from confluent_kafka import KafkaException, TopicCollection
from confluent_kafka.admin import AclOperation, AdminClient, ConfigResource
from kafka.protocol.admin import (
    CreateTopicsRequest,
    DeleteTopicsRequest,
    DescribeClusterRequest,
    DescribeConfigsRequest,
    DescribeLogDirsRequest,
    IncrementalAlterConfigsRequest,
)

from support.clients import ConfluentClient, make_values
from support.cluster import Cluster
from support.raw import ErrorCode, RawClient, build_batch, retry_request
from support.waiting import TIMEOUT_S

CONTROLLER_ENDPOINT_TYPE = 2
TOPIC_RESOURCE = 2
BROKER_RESOURCE = 4


def test_describe_cluster(cluster: Cluster, raw: RawClient) -> None:
    connection = raw.connect_node()
    response = connection.call(DescribeClusterRequest(version=1))
    addresses = {item.broker_id: f"{item.host}:{item.port}" for item in response.brokers}
    assert addresses == {key: node.kafka_address for key, node in cluster.nodes.items()}
    assert re.fullmatch("forklog-[0-9a-f]{16}", response.cluster_id)
    assert response.controller_id in addresses
    request = DescribeClusterRequest(version=1, endpoint_type=CONTROLLER_ENDPOINT_TYPE)
    assert connection.call(request).error_code == ErrorCode.MISMATCHED_ENDPOINT_TYPE


@pytest.mark.storage_only
def test_describe_log_dirs_reports_only_own_records(
    confluent: ConfluentClient, raw: RawClient, topic: str, fork: str
) -> None:
    batch = build_batch(make_values("a", 100), raw.allocate_producer_id())
    leader = raw.connect_leader(topic)
    retry_request(lambda: leader.produce_batch(topic, batch))
    confluent.create_fork(fork, topic)

    topic_type = DescribeLogDirsRequest.DescribableLogDirTopic
    topics = [topic_type(topic=name, partitions=[0, 7]) for name in (topic, fork, "missing")]
    [result] = leader.call(DescribeLogDirsRequest(version=4, topics=topics)).results
    sizes = {item.name: [p.partition_size for p in item.partitions] for item in result.topics}
    assert sizes == {topic: [len(batch)], fork: [0]}
    assert 0 < result.usable_bytes <= result.total_bytes

    with kafka.KafkaAdminClient(bootstrap_servers=confluent.bootstrap_servers) as admin:
        listing = str(admin.describe_log_dirs())
    assert topic in listing and fork not in listing


def test_authorized_operations_follow_the_role(confluent: ConfluentClient, topic: str) -> None:
    config = {"bootstrap.servers": confluent.bootstrap_servers, "client.id": "agent-1"}
    for admin, may_write in [(confluent.admin, True), (AdminClient(config), False)]:
        futures = admin.describe_topics(
            TopicCollection([topic]), include_authorized_operations=True
        )
        operations = futures[topic].result(TIMEOUT_S).authorized_operations
        assert AclOperation.READ in operations
        assert (AclOperation.WRITE in operations) == may_write


@pytest.mark.filterwarnings("ignore:alter_configs has been deprecated")
def test_described_configs_can_be_written_back(confluent: ConfluentClient, topic: str) -> None:
    configs = confluent.describe_configs(topic) | {"max.message.bytes": "1000"}
    resource = ConfigResource("topic", topic, set_config=configs)
    confluent.admin.alter_configs([resource])[resource].result(TIMEOUT_S)
    assert confluent.describe_configs(topic) == configs


def test_max_message_bytes(confluent: ConfluentClient, raw: RawClient, name: str) -> None:
    with pytest.raises(KafkaException, match="at most 16777216"):
        confluent.create_topic(name, configs={"max.message.bytes": str(17 << 20)})
    confluent.create_topic(name, configs={"max.message.bytes": "1000"})
    raw.append_values(name, [bytes(900)])
    batch = build_batch([bytes(1000)], raw.allocate_producer_id())
    assert (
        raw.connect_leader(name).produce_batch(name, batch).error_code
        == ErrorCode.MESSAGE_TOO_LARGE
    )


def test_ambiguous_creations_are_refused(raw: RawClient, name: str) -> None:
    topic_type = CreateTopicsRequest.CreatableTopic
    fields = {"name": name, "num_partitions": -1, "replication_factor": -1}
    null_parent = topic_type.CreatableTopicConfig(name="fork.parent", value=None)
    for topics, expected_code in [
        ([topic_type(**fields, configs=[null_parent])], ErrorCode.INVALID_CONFIG),
        ([topic_type(**fields)] * 2, ErrorCode.INVALID_REQUEST),
    ]:
        response = raw.connect_node().call(CreateTopicsRequest(version=7, topics=topics))
        assert {result.error_code for result in response.topics} == {expected_code}
    assert raw.describe_topic(name).error_code == ErrorCode.UNKNOWN_TOPIC_OR_PARTITION


def test_deletion_by_name_and_id_is_refused(raw: RawClient, topic: str) -> None:
    topic_id = raw.describe_topic(topic).topic_id
    topics = [DeleteTopicsRequest.DeleteTopicState(name="another-name", topic_id=topic_id)]
    [result] = raw.connect_node().call(DeleteTopicsRequest(version=6, topics=topics)).responses
    assert result.error_code == ErrorCode.INVALID_REQUEST
    assert raw.describe_topic(topic).error_code == ErrorCode.NONE


def test_null_value_does_not_reset_retention(
    confluent: ConfluentClient, raw: RawClient, name: str
) -> None:
    confluent.create_topic(name, configs={"retention.ms": "-1"})
    resource_type = IncrementalAlterConfigsRequest.AlterConfigsResource
    config = resource_type.AlterableConfig(name="retention.ms", config_operation=0, value=None)
    resource = resource_type(resource_type=TOPIC_RESOURCE, resource_name=name, configs=[config])
    request = IncrementalAlterConfigsRequest(version=1, resources=[resource])
    assert raw.connect_node().call(request).responses[0].error_code == ErrorCode.INVALID_REQUEST
    assert confluent.describe_configs(name)["retention.ms"] == "-1"


def test_node_describes_only_its_own_configs(raw: RawClient) -> None:
    resource_type = DescribeConfigsRequest.DescribeConfigsResource
    names = [str(raw.cluster.get_node(index).node_id) for index in (0, 1)]
    resources = [
        resource_type(resource_type=BROKER_RESOURCE, resource_name=name) for name in (*names, "")
    ]
    response = raw.connect_node().call(DescribeConfigsRequest(version=4, resources=resources))
    results = [(result.error_code, bool(result.configs)) for result in response.results]
    assert results == [(0, True), (ErrorCode.INVALID_REQUEST, False), (0, False)]


def test_group_has_authorized_operations(confluent: ConfluentClient, name: str) -> None:
    futures = confluent.admin.describe_consumer_groups([name], include_authorized_operations=True)
    expected = {AclOperation.READ, AclOperation.DELETE, AclOperation.DESCRIBE}
    assert set(futures[name].result(TIMEOUT_S).authorized_operations) == expected
