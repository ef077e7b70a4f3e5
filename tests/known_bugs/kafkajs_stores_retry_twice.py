#!/usr/bin/env python3
"""An idempotent kafkajs producer has one `send()` to several leaders, whose responses take 3 s. One
leader fails, and kafkajs sends the others' records again under the next sequences.

--control: each `send()` has one partition.
"""

import time
from collections import Counter

from fault_matrix.clients import SOURCE_DIRECTORY
from support.cluster import Cluster
from support.producer_driver import ProducerDriver
from support.proxy import KafkaProxy, is_produce
from support.raw import (
    RawClient,
)
from support.scenario import Verdict, run_scenario
from support.tcp_proxy import Link
from support.waiting import wait_until

PARTITIONS, MAX_ROUND_COUNT = range(3), 4


class DelayingProxy(KafkaProxy):
    delay_s = 0

    def serve_link(self, link: Link) -> None:
        correlation_ids = set()

        def record_produce(request: bytes) -> bytes:
            if is_produce(request):
                correlation_ids.add(request[4:8])
            return request

        def delay_produce(response: bytes) -> bytes:
            if response[:4] in correlation_ids:
                time.sleep(self.delay_s)
            return response

        self.forward_messages(link, record_produce, delay_produce)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    raw = RawClient(cluster)
    api = cluster.open_failover_http()
    cluster.create_topic("orders", len(PARTITIONS))
    cluster.wait_until_healthy()
    proxy = DelayingProxy(cluster)
    command = ["node", SOURCE_DIRECTORY / "kafkajs/producer.mjs", "--concurrent-sends=1"]
    command += [] if is_control else ["--mix-partitions"]
    driver = ProducerDriver(cluster.directory, [*command, proxy.bootstrap_servers, "orders"])

    def find_distinct_leaders() -> list[int]:
        leaders = [raw.find_leader("orders", partition) for partition in PARTITIONS]
        return leaders if len(set(leaders)) == len(PARTITIONS) else []

    def wait_for_outcomes(keys: list[str]) -> None:
        wait_until(lambda: all(map(driver.has_outcome, keys)), "the outcome of each send", 60)

    for _ in range(MAX_ROUND_COUNT):
        leaders = wait_until(find_distinct_leaders, "each node to lead a partition", 60)
        # kafkajs connects to all nodes, so that an idle one can answer its Metadata request.
        wait_for_outcomes(driver.send_records(PARTITIONS))
        proxy.delay_s = 3
        cluster.kill_nodes([leaders[0]])
        keys = driver.send_records([0, 1])
        time.sleep(2)
        proxy.delay_s = 0
        cluster.start_nodes([leaders[0]])
        wait_for_outcomes(keys)
        counts = Counter(value for p in PARTITIONS for value in api.read_values("orders", p))
        if duplicates := [value for value, count in counts.items() if count > 1]:
            break
    return duplicates, f"of {driver.send_count} records, these are stored twice: {duplicates}"


run_scenario(run_test)
