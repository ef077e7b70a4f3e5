#!/usr/bin/env python3
"""On three nodes with an object store, a service writes a record to each partition of one fork of
2,000 partitions after another. Every node keeps all of those tails in memory, and passes
`memory_limit_mb` before it refuses a fork.

--control: only one partition of each fork is written.
"""

import itertools
import time

from kafka.protocol.producer import ProduceRequest

from support.cluster import Cluster
from support.memory import MEMORY_LIMIT_MB, read_peak_memory_mb
from support.raw import RawClient, build_batch
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

PARTITION_COUNT, MAX_FORK_COUNT, TIMEOUT_S = 2000, 300, 120
TopicData = ProduceRequest.TopicProduceData


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    objects = cluster.directory / "objects"
    objects.mkdir()
    cluster.update_settings(object_store_url=objects.as_uri())
    cluster.initialize()
    cluster.create_topic("orders", PARTITION_COUNT)
    raw = RawClient(cluster)
    connections = {node_id: raw.connect_node(node_id) for node_id in cluster.nodes}
    leader_ids: dict[int, int] = {}

    def append_records(fork: str) -> None:
        """Sends one request to each leader, which is much faster than a stock client."""
        batch = build_batch([bytes(200)], raw.allocate_producer_id())
        pending = set(range(1 if is_control else PARTITION_COUNT))
        while pending and not is_finished():
            for node_id, connection in connections.items():
                data = [
                    TopicData.PartitionProduceData(index=index, records=batch)
                    for index in pending
                    if leader_ids.get(index) == node_id
                ]
                topics = [TopicData(name=fork, partition_data=data)]
                connection.send_requests(
                    ProduceRequest(version=9, acks=-1, timeout_ms=5000, topic_data=topics)
                )
            for connection in connections.values():
                for topic in connection.receive_response().responses:
                    pending -= {i.index for i in topic.partition_responses if not i.error_code}
            if pending:
                partitions = wait_until(lambda: raw.list_known_partitions("orders"), "metadata")
                leader_ids.update({item.partition_index: item.leader_id for item in partitions})

    def get_peak_mb() -> int:
        return max(read_peak_memory_mb(node.pid) for node in cluster.nodes.values())

    def is_finished() -> bool:
        return get_peak_mb() > MEMORY_LIMIT_MB or time.monotonic() > end_time

    end_time = time.monotonic() + TIMEOUT_S
    for fork_count in itertools.count():
        if fork_count == MAX_FORK_COUNT or is_finished():
            break
        body = {"name": f"plan-{fork_count}", "parent": "orders"}
        if cluster.open_failover_http().send_request("POST", "/v1/forks", body).status == 403:
            break
        append_records(body["name"])
    peak_mb = get_peak_mb()
    return peak_mb > MEMORY_LIMIT_MB, (
        f"a peak of {peak_mb} MiB after {fork_count} forks, with a limit of {MEMORY_LIMIT_MB}"
    )


run_scenario(run_test, is_started=False, memory_limit_mb=MEMORY_LIMIT_MB, initial_shard_count=None)
