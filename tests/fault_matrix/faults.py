"""The faults. Each method returns when its fault has ended."""

import random
import time
from collections import defaultdict
from dataclasses import dataclass, field

from confluent_kafka import TopicPartition

from fault_matrix.checker import StoredRecord
from fault_matrix.producer import TOPIC_SUFFIX, Producer
from fault_matrix.proxy import LossyProxy
from fault_matrix.reader import read_partition
from support.clients import ConfluentClient
from support.cluster import Cluster, get_binary
from support.waiting import TIMEOUT_S

# Longer than an election, and than the timeouts of `Client.timeout_arguments`.
OUTAGE_S = 3.0


@dataclass
class Faults:
    cluster: Cluster
    proxy: LossyProxy
    producers: list[Producer]
    random: random.Random
    # What DeleteRecords removed, by topic and partition.
    deleted_records: dict[tuple[str, int], list[StoredRecord]] = field(
        default_factory=lambda: defaultdict(list)
    )

    def send_oversized_records(self) -> None:
        """Only partition 0 gets them, so the others show the effect on unrelated batches."""
        for _ in range(3):
            self.queue_oversized_record()
            time.sleep(0.1)

    def lose_responses(self, duration_s: float = 0.3) -> None:
        self.start_response_loss(duration_s)
        self.wait_for_loss_end()

    def lose_responses_beyond_timeout(self) -> None:
        self.lose_responses(OUTAGE_S)

    def lose_responses_around_oversized_record(self) -> None:
        """The client sees a failure while other partitions have stored, unacknowledged batches."""
        self.start_response_loss(0.3)
        self.queue_oversized_record()
        self.wait_for_loss_end()

    def lose_responses_and_kill_node(self) -> None:
        """The retries of stored batches reach a new leader."""
        self.start_response_loss(0.4)
        time.sleep(0.3)
        self.kill_node()

    def lose_responses_and_delete_records(self) -> None:
        """The topics' start offsets pass stored batches before their retries arrive."""
        self.start_response_loss(OUTAGE_S)
        self.send_oversized_records()
        requests = []
        for producer in self.producers:
            if (topic := producer.topic).endswith(TOPIC_SUFFIX):
                for partition in range(producer.history.partition_count):
                    records = self.deleted_records[topic, partition]
                    records += read_partition(self.cluster, topic, partition, len(records))
                    requests.append(TopicPartition(topic, partition, len(records)))
        client = ConfluentClient(self.cluster.bootstrap_servers)
        for future in client.admin.delete_records(requests).values():
            future.result(TIMEOUT_S)
        self.wait_for_loss_end()

    def kill_node(self) -> None:
        node_ids = [self.random.choice(list(self.cluster.nodes))]
        self.cluster.kill_nodes(node_ids)
        time.sleep(1)
        self.cluster.restart_nodes(node_ids)

    def kill_all_nodes(self) -> None:
        self.cluster.kill_nodes(self.cluster.nodes)
        time.sleep(OUTAGE_S)
        self.cluster.restart_nodes(self.cluster.nodes)

    def pause_node(self, node_count: int = 1) -> None:
        nodes = self.random.sample(list(self.cluster.nodes.values()), node_count)
        try:
            for node in nodes:
                node.pause()
            time.sleep(OUTAGE_S)
        finally:
            for node in nodes:
                node.resume()

    def pause_majority(self) -> None:
        self.pause_node(node_count=2)

    def restart_each_node(self) -> None:
        for node_id in self.cluster.nodes:
            self.restart_node(node_id)

    def upgrade_next_node(self) -> None:
        binary = str(get_binary())
        node = next(node for node in self.cluster.nodes.values() if node.command[0] != binary)
        node.command[0] = binary
        self.restart_node(node.node_id)

    def restart_node(self, node_id: int) -> None:
        self.cluster.stop_nodes([node_id])
        self.cluster.restart_nodes([node_id])

    def queue_oversized_record(self) -> None:
        for producer in self.producers:
            producer.oversized_partitions.append(0)

    def start_response_loss(self, duration_s: float) -> None:
        self.proxy.loss_end_time = time.monotonic() + duration_s

    def wait_for_loss_end(self) -> None:
        time.sleep(max(0, self.proxy.loss_end_time - time.monotonic()))
