#!/usr/bin/env python3
"""An idempotent kafkajs producer has one `send()` to several leaders, whose responses take 3 s. One
leader fails, and kafkajs sends the others' records again under the next sequences.

--control: each `send()` has one partition.
"""

import time
from collections import Counter

from fault_matrix.clients import SOURCE_DIRECTORY
from known_support import KafkaProxy, run_scenario, wait_until
from producer_drivers import ProducerDriver

PARTITIONS, MAX_ROUND_COUNT = range(3), 4


class DelayingProxy(KafkaProxy):
    delay_s = 0

    def rewrite_response(self, frame, state):
        if frame[:4] in state["produce_ids"]:
            time.sleep(self.delay_s)
        return super().rewrite_response(frame, state)


def run_test(cluster, is_control):
    cluster.create_topic("orders", len(PARTITIONS))
    cluster.wait_until_healthy()
    proxy = DelayingProxy(cluster)
    command = ["node", SOURCE_DIRECTORY / "kafkajs/producer.mjs", "--concurrent-sends=1"]
    command += [] if is_control else ["--mix-partitions"]
    driver = ProducerDriver(cluster, [*command, proxy.bootstrap_servers, "orders"])

    def find_distinct_leaders():
        leaders = cluster.get_metadata("orders")["leaders"]
        return len(set(leaders.values())) == len(PARTITIONS) and leaders

    def wait_for_outcomes(keys):
        wait_until(lambda: all(map(driver.has_outcome, keys)), 60, "each send has an outcome")

    for _ in range(MAX_ROUND_COUNT):
        leaders = wait_until(find_distinct_leaders, 60, "each node leads a partition")
        # kafkajs connects to all nodes, so that an idle one can answer its Metadata request.
        wait_for_outcomes(driver.send_records(PARTITIONS))
        proxy.delay_s = 3
        cluster.stop_node(leaders[0])
        keys = driver.send_records([0, 1])
        time.sleep(2)
        proxy.delay_s = 0
        cluster.start_node(leaders[0])
        wait_for_outcomes(keys)
        counts = Counter(value for p in PARTITIONS for value in cluster.read_values("orders", p))
        if duplicates := [value for value, count in counts.items() if count > 1]:
            break
    return duplicates, f"of {driver.send_count} records, these are stored twice: {duplicates}"


run_scenario(run_test)
