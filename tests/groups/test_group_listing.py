"""`forklog group list` returns all groups or fails."""

import contextlib
import json
import subprocess
import uuid

from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition

from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary
from support.proxy import KafkaProxy
from support.waiting import TIMEOUT_S


def test_group_list_is_complete_if_metadata_lacks_a_coordinator(cluster: Cluster) -> None:
    client, topic = ConfluentClient(cluster.bootstrap_servers), f"listed-{uuid.uuid4().hex}"
    client.create_topic(topic)
    group_ids = {f"{topic}-{index}" for index in range(30)}
    for group_id in group_ids:
        offsets = ConsumerGroupTopicPartitions(group_id, [TopicPartition(topic, 0, 0)])
        result = client.admin.alter_consumer_group_offsets([offsets])[group_id].result(TIMEOUT_S)
        assert result.topic_partitions[0].error is None

    with contextlib.closing(KafkaProxy(cluster)) as proxy:
        # Metadata gives every broker the first node's address.
        address = proxy.addresses[cluster.get_node().kafka_address]
        proxy.addresses = dict.fromkeys(proxy.addresses, address)
        command = [str(get_binary()), "group", "list", "--json", f"--bootstrap-server={address}"]
        groups = json.loads(subprocess.check_output(command, env={}))

    assert group_ids <= {group["group_id"] for group in groups}
