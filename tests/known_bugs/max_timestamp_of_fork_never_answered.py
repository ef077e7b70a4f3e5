#!/usr/bin/env python3
"""ListOffsets for the highest timestamp of a continuous fork never succeeds beside a topic's.

Trigger: the fork's records alternate 2,000 times with its parent's. On an idle node, one librdkafka
admin client lists the topic's offsets, and then the fork's.
Expected: the fork's last offset, at least after a retry.
Actual: each attempt starts again, and gets NOT_LEADER_OR_FOLLOWER after 25 ms.

--control: the admin client does not list the topic's offsets.
"""

import time

from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec

from support.cluster import Cluster
from support.raw import RawClient, build_batch, retry_request
from support.scenario import Verdict, run_scenario

ALTERNATION_COUNT = 2000
RETRY_DURATION_S = 20


def list_max_timestamp_offset(admin: AdminClient, name: str) -> int:
    partition = TopicPartition(name, 0)
    futures = admin.list_offsets({partition: OffsetSpec.max_timestamp()}, request_timeout=10)
    return int(futures[partition].result().offset)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    cluster.open_failover_http().create_fork("draft", "orders", mode="continuous")
    client, timestamp = RawClient(cluster), int(time.time() * 1000) - 3_600_000
    connections = {name: client.connect_leader(name) for name in ("orders", "draft")}
    producer_id = client.allocate_producer_id()

    def append_record(name: str, sequence: int, record_timestamp: int) -> None:
        batch = build_batch([b"value"], producer_id, sequence, timestamps=[record_timestamp])
        assert retry_request(lambda: connections[name].produce_batch(name, batch)).error_code == 0

    for sequence in range(ALTERNATION_COUNT):
        append_record("orders", sequence, timestamp + 2 * sequence)
        append_record("draft", sequence, timestamp + 2 * sequence + 1)
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap_servers})
    if not is_control:
        assert list_max_timestamp_offset(admin, "orders") == ALTERNATION_COUNT - 1
    errors, deadline = [], time.monotonic() + RETRY_DURATION_S
    while time.monotonic() < deadline:
        try:
            assert list_max_timestamp_offset(admin, "draft") == 2 * ALTERNATION_COUNT - 1
            return False, f"the offset was listed after {len(errors)} errors"
        except KafkaException as error:
            errors.append(error.args[0].name())
            time.sleep(0.2)
    return True, f"all {len(errors)} calls in {RETRY_DURATION_S} s failed, with {set(errors)}"


run_scenario(run_test, node_count=1)
