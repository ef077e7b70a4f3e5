#!/usr/bin/env python3
"""A stock client's DeleteGroups or OffsetDelete is delayed in its link, and is not retried. It
erases an offset that was committed after its sender gave up. The script delays a request by
opening the connection first and writing the request later.

--control: the deletion arrives before the commit.
"""

import time

from kafka.protocol.admin import DeleteGroupsRequest
from kafka.protocol.consumer import OffsetDeleteRequest, OffsetFetchRequest

from support.cluster import Cluster
from support.raw import (
    Connection,
    ErrorCode,
    RawClient,
    retry_request,
)
from support.scenario import Verdict, run_scenario


def delete_group(connection: Connection, group: str) -> None:
    connection.call(DeleteGroupsRequest(version=1, groups_names=[group]))


def delete_offset(connection: Connection, group: str) -> None:
    topic_type = OffsetDeleteRequest.OffsetDeleteRequestTopic
    item = topic_type.OffsetDeleteRequestPartition(partition_index=0)
    topics = [topic_type(name="orders", partitions=[item])]
    connection.call(OffsetDeleteRequest(version=0, group_id=group, topics=topics))


def commit_offset(connection: Connection, group: str, offset: int) -> None:
    retry_request(lambda: connection.commit_offset(group, "orders", offset))


def fetch_offset(connection: Connection, group: str) -> int:
    topics = [OffsetFetchRequest.OffsetFetchRequestTopic(name="orders", partition_indexes=[0])]
    response = connection.call(OffsetFetchRequest(version=5, group_id=group, topics=topics))
    assert response.error_code == ErrorCode.NONE, response
    return response.topics[0].partitions[0].committed_offset


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    cluster.open_failover_http().append_values("orders", ["order"] * 10)
    raw, offsets = RawClient(cluster), {}
    for group, send_deletion in ("delete-groups", delete_group), ("offset-delete", delete_offset):
        consumer, admin = raw.connect_leader("orders"), raw.connect_leader("orders")
        commit_offset(consumer, group, 1)
        assert fetch_offset(admin, group) == 1
        time.sleep(3)
        if is_control:
            send_deletion(admin, group)
        commit_offset(consumer, group, 9)
        if not is_control:
            send_deletion(admin, group)
        offsets[group] = fetch_offset(consumer, group)
    return set(offsets.values()) != {9}, f"offsets after the acknowledged commit of 9: {offsets}"


run_scenario(run_test, node_count=1, initial_shard_count=1)
