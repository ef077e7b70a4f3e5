#!/usr/bin/env python3
"""An idempotent kafkajs producer stores an awaited record without key or partition twice.

Trigger: each `send()` has one record and is awaited. One connection closes before its response.
Expected: each record once, since no `send()` overlaps another or spans partitions.
Actual: the retry runs the round-robin partitioner again, so the record is in two partitions.

--control: each record has a key.
--kill: there is no proxy. Nodes are killed in turn under the same sends.
"""

import subprocess
import sys
import threading
import time
from collections import Counter

from fault_matrix.clients import SOURCE_DIRECTORY
from support.cluster import Cluster
from support.proxy import KafkaProxy, is_produce
from support.scenario import Verdict, run_scenario
from support.tcp_proxy import Link

PARTITION_COUNT = 3
PRODUCER = """
import kafkajs from "kafkajs";
const [brokers, hasKeys, duration] = process.argv.slice(1);
const kafka = new kafkajs.Kafka({ brokers: brokers.split(","), logLevel: 0 });
const producer = kafka.producer({ idempotent: true });
await producer.connect();
for (let index = 0, end = Date.now() + duration * 1000; Date.now() < end; index++) {
  const value = `order-${index}`;
  const messages = [hasKeys === "True" ? { key: value, value } : { value }];
  await producer.send({ topic: "orders", messages }).then(() => console.log(value), () => {});
}
process.exit(0);
"""


class ClosingProxy(KafkaProxy):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self.produce_count, self.has_closed = 0, threading.Event()

    def serve_link(self, link: Link) -> None:
        lost_ids = set()

        def select_request(request: bytes) -> bytes:
            if is_produce(request):
                self.produce_count += 1
                if self.produce_count == 10:
                    lost_ids.add(request[4:8])
            return request

        def drop_response(response: bytes) -> bytes | None:
            if response[:4] not in lost_ids:
                return response
            link.close()
            self.has_closed.set()
            return None

        self.forward_messages(link, select_request, drop_response)


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", PARTITION_COUNT)
    cluster.wait_until_healthy()
    proxy = None if "--kill" in sys.argv else ClosingProxy(cluster)
    arguments = [(proxy or cluster).bootstrap_servers, str(is_control), "8" if proxy else "50"]
    output_path = cluster.directory / "acknowledged"
    process = subprocess.Popen(
        ["node", "--input-type=module", "-e", PRODUCER, *arguments],
        cwd=SOURCE_DIRECTORY / "kafkajs",
        stdout=output_path.open("w"),
    )
    kill_count = 0
    while not proxy and process.poll() is None:
        time.sleep(4)
        cluster.kill_nodes([node_id := kill_count % 3 + 1])
        cluster.restart_nodes([node_id])
        kill_count += 1
    assert process.wait(60) == 0 and (not proxy or proxy.has_closed.is_set())
    api, acknowledged = cluster.open_failover_http(), output_path.read_text().split()
    logs = [api.read_values("orders", partition) for partition in range(PARTITION_COUNT)]
    counts = Counter(value for log in logs for value in log)
    wrong = {
        value: [partition for partition, log in enumerate(logs) if value in log]
        for value in acknowledged
        if counts[value] != 1
    }
    return wrong, (
        f"of {len(acknowledged)} acknowledged records, after {kill_count} kills, "
        f"these are not stored once (by partitions): {wrong}"
    )


run_scenario(run_test)
