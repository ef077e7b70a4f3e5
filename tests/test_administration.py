"""DescribeCluster, DescribeLogDirs and topic configs, through admin clients."""

import kafka
import pytest
from confluent_kafka import KafkaException, TopicCollection
from confluent_kafka.admin import AclOperation, AdminClient, ConfigResource
from kafka.protocol.admin import DescribeClusterRequest, DescribeLogDirsRequest

from support.clients import ConfluentClient, make_values
from support.cluster import Cluster
from support.raw import ErrorCode, RawClient, build_batch, retry_request
from support.waiting import TIMEOUT_S

CONTROLLER_ENDPOINT_TYPE = 2


def test_describe_cluster(cluster: Cluster, raw: RawClient) -> None:
    connection = raw.connect_node()
    response = connection.call(DescribeClusterRequest(version=1))
    addresses = {item.broker_id: f"{item.host}:{item.port}" for item in response.brokers}
    assert addresses == {key: node.kafka_address for key, node in cluster.nodes.items()}
    assert response.cluster_id == "forklog" and response.controller_id in addresses
    request = DescribeClusterRequest(version=1, endpoint_type=CONTROLLER_ENDPOINT_TYPE)
    assert connection.call(request).error_code == ErrorCode.MISMATCHED_ENDPOINT_TYPE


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


def test_compaction_cannot_be_turned_on(confluent: ConfluentClient, topic: str) -> None:
    with kafka.KafkaAdminClient(bootstrap_servers=confluent.bootstrap_servers) as admin:
        resource = kafka.admin.ConfigResource("topic", topic, {"cleanup.policy": "compact"})
        result = admin.alter_configs([resource], raise_on_unknown=False)
    assert "only cleanup.policy=delete" in str(result)
    assert confluent.describe_configs(topic)["cleanup.policy"] == "delete"
