"""Measures for how long shards take no append after a rack's loss, on saturated links.

It needs root. Each node has a network namespace, whose link `tc tbf` limits. librdkafka producers
on their defaults offer more than the links carry. Then one of three racks loses its links and
its processes. The exit status is 1 if a shard acknowledges nothing for over 5 s, or if an
acknowledged record is missing or repeated.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import random
import signal
import statistics
import threading
import time
from typing import Any

import confluent_kafka

from support.clocks import get_time_ms
from support.cluster import Cluster
from support.network import create_bridged_nodes, run_shell
from support.raw import Connection, RawClient, build_batch
from support.scenario import Verdict, log_message, run_scenario

TOPIC = "load"
RACK_COUNT = 3
RECORD_BYTES = 10_000
MAX_OUTAGE_S = 5
PROBE_INTERVAL_S = 0.1
PROBE_TIMEOUT_S = 60
STATUS_INTERVAL_S = 1


class Load:
    """Appends to `TOPIC`, which has one partition in each shard, until `stop_event` is set."""

    def __init__(self, cluster: Cluster, partition_count: int) -> None:
        self.cluster = cluster
        self.partition_count = partition_count
        self.fault_event, self.stop_event = threading.Event(), multiprocessing.Event()
        self.producer_results: multiprocessing.Queue[Any] = multiprocessing.Queue()
        # (time, partition, offset, key) of each acknowledged record.
        self.acknowledgements: list[tuple[float, int, int, bytes]] = []
        # By partition, when a record was first acknowledged that was sent after the fault.
        self.probe_times: dict[int, float] = {}

    def produce_records(self, producer_index: int, records_per_s: float) -> None:
        """Runs in a process of its own, since a busy thread would delay the probes."""
        config = {"bootstrap.servers": self.cluster.bootstrap_servers, "enable.idempotence": True}
        producer = confluent_kafka.Producer(config | {"log_level": 0})
        value, start_time = os.urandom(RECORD_BYTES), time.monotonic()

        def record_delivery(error: object, message: Any) -> None:
            if not error:
                position = (message.partition(), message.offset(), message.key())
                self.acknowledgements.append((time.monotonic(), *position))

        for index in itertools.count():
            producer.poll(0)
            if self.stop_event.wait(start_time + index / records_per_s - time.monotonic()):
                return self.producer_results.put(self.acknowledgements)
            key, partition = f"{producer_index}-{index}", random.randrange(self.partition_count)
            with contextlib.suppress(BufferError):
                producer.produce(TOPIC, value, key, partition, on_delivery=record_delivery)

    def probe_partition(self, partition: int, node_id: int, producer_id: int) -> None:
        """Sends single records on a connection of its own, which shows no client's delays."""
        address = self.cluster.nodes[node_id].kafka_address
        connection = Connection(address, timeout_s=PROBE_TIMEOUT_S)
        sequence, time_ms = 0, get_time_ms()
        self.fault_event.wait()
        while not self.stop_event.wait(PROBE_INTERVAL_S):
            key = f"probe-{node_id}-{partition}-{sequence}".encode()
            batch = build_batch([b"x"], producer_id, sequence, timestamps=[time_ms], key=key)
            result = connection.produce_batch(TOPIC, batch, partition, timeout_ms=30_000)
            if not result.error_code:
                self.probe_times.setdefault(partition, time.monotonic())
                self.acknowledgements.append((time.monotonic(), partition, result.base_offset, key))
                sequence += 1

    def list_longest_gaps(self, start_time: float, end_time: float) -> list[float]:
        """Returns each partition's longest time without an acknowledgement."""
        times = [[start_time, end_time] for _ in range(self.partition_count)]
        for ack_time, partition, _, _ in list(self.acknowledgements):
            if start_time < ack_time < end_time:
                times[partition].append(ack_time)
        return [max(b - a for a, b in itertools.pairwise(sorted(items))) for items in times]

    def count_wrong_records(self, node_ids: list[int]) -> int:
        """Counts the acknowledged records that are missing, repeated or at another offset."""
        acknowledgements = list(self.acknowledgements)
        config = {"bootstrap.servers": self.cluster.get_bootstrap_servers(node_ids), "log_level": 0}
        consumer = confluent_kafka.Consumer(
            config | {"group.id": "check", "enable.partition.eof": True}
        )
        partitions = set(range(self.partition_count))
        consumer.assign([confluent_kafka.TopicPartition(TOPIC, index, 0) for index in partitions])
        positions: dict[bytes, list[tuple[int, int]]] = {}
        while partitions:
            message: Any = consumer.poll(PROBE_TIMEOUT_S)
            assert message is not None, f"partitions {partitions} deliver nothing"
            if message.error():
                partitions.discard(message.partition())
            else:
                position = (message.partition(), message.offset())
                positions.setdefault(message.key(), []).append(position)
        return sum(
            positions.get(key) != [(partition, offset)]
            for _, partition, offset, key in acknowledgements
        )


def change_queues(cluster: Cluster, action: str, queue: str) -> None:
    for node_id, node in cluster.nodes.items():
        run_shell(f"tc qdisc {action} dev eth0 root {queue}", node.command_prefix)
        if ARGUMENTS.limit_inbound:
            run_shell(f"tc qdisc {action} dev veth{node_id} root {queue}")


def format_durations(durations: list[float]) -> str:
    slow_count = sum(duration > MAX_OUTAGE_S for duration in durations)
    summary = f"median {statistics.median(durations):.1f} s, worst {max(durations):.1f} s"
    return f"{summary}, {slow_count} of {len(durations)} above {MAX_OUTAGE_S} s"


def log_outage_causes(cluster: Cluster, node_ids: list[int], fault_time: float) -> None:
    """Logs the first problem of each status that is `unavailable`, until the fault's end."""
    while (elapsed_s := time.monotonic() - fault_time) < ARGUMENTS.fault_s:
        status = cluster.get_status(node_ids[:1])
        if status["health"] == "unavailable":
            log_message(f"status after {elapsed_s:.1f} s:", status["problems"][0])
        time.sleep(STATUS_INTERVAL_S)


def run_test(cluster: Cluster, _: bool) -> Verdict:
    create_bridged_nodes(cluster, ARGUMENTS.nodes)
    for node_id, node in cluster.nodes.items():
        node.update_settings(rack=f"rack-{node_id % RACK_COUNT}")
    lost_ids = [node_id for node_id in cluster.nodes if node_id % RACK_COUNT == ARGUMENTS.rack]
    live_ids = [node_id for node_id in cluster.nodes if node_id not in lost_ids]
    cluster.initialize()
    cluster.create_topic(TOPIC, ARGUMENTS.shards)
    cluster.wait_until_healthy()
    client = RawClient(cluster)
    producer_ids = {node_id: client.allocate_producer_id() for node_id in live_ids}
    change_queues(cluster, "add", f"tbf rate {ARGUMENTS.link_mbit}mbit burst 64kb latency 50ms")
    # A leader sends each record twice.
    capacity_bytes_per_s = ARGUMENTS.nodes * ARGUMENTS.link_mbit * 1e6 / 8 / 2
    records_per_s = capacity_bytes_per_s * ARGUMENTS.overload / RECORD_BYTES
    load = Load(cluster, ARGUMENTS.shards)
    for index in range(ARGUMENTS.producers):
        arguments = (index, records_per_s / ARGUMENTS.producers)
        multiprocessing.get_context("fork").Process(
            target=load.produce_records, args=arguments
        ).start()
    start_time = time.monotonic()
    time.sleep(ARGUMENTS.warmup_s)
    partitions = client.describe_topic(TOPIC).partitions
    partitions.sort(key=lambda item: item.partition_index)
    for item, node_id in itertools.product(partitions, live_ids):
        if node_id in item.replica_nodes:
            target = (item.partition_index, node_id, producer_ids[node_id])
            threading.Thread(target=load.probe_partition, args=target, daemon=True).start()

    fault_time = time.monotonic()
    run_shell(";".join(f"ip link set veth{node_id} down" for node_id in lost_ids))
    for node in cluster.select_nodes(lost_ids):
        node.send_signal(signal.SIGKILL)
    load.fault_event.set()
    log_outage_causes(cluster, live_ids, fault_time)
    end_time = time.monotonic()
    load.stop_event.set()
    change_queues(cluster, "del", "")
    for _index in range(ARGUMENTS.producers):
        load.acknowledgements += load.producer_results.get()

    carried_count = sum(item[0] < fault_time for item in load.acknowledgements)
    carried_mb_per_s = carried_count * RECORD_BYTES / 1e6 / (fault_time - start_time)
    offered_mb_per_s = records_per_s * RECORD_BYTES / 1e6
    log_message(f"offered {offered_mb_per_s:.1f} MB/s, acknowledged {carried_mb_per_s:.1f} MB/s")
    log_message(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    log_message("gaps before:", format_durations(load.list_longest_gaps(start_time, fault_time)))
    gaps = load.list_longest_gaps(fault_time, end_time)
    delays = [load.probe_times.get(index, end_time) - fault_time for index in range(len(gaps))]
    log_message("gaps after:", format_durations(gaps))
    log_message("first new record:", format_durations(delays))
    for item, gap in zip(partitions, gaps, strict=True):
        if gap > MAX_OUTAGE_S:
            log_message(f"gap of {gap:.1f} s: leader {item.leader_id} of {item.replica_nodes}")
    wrong_count = load.count_wrong_records(live_ids)
    message = f"{wrong_count} of {len(load.acknowledgements)} acknowledged records are wrong"
    return wrong_count or max(gaps) > MAX_OUTAGE_S, message


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--shards", type=int, default=24)
    parser.add_argument("--rack", type=int, default=0, choices=range(RACK_COUNT), help="is lost")
    parser.add_argument("--link-mbit", type=int, default=50)
    parser.add_argument("--limit-inbound", action="store_true", help="besides the outbound rate")
    parser.add_argument("--overload", type=float, default=1.5, help="offered load over capacity")
    parser.add_argument("--producers", type=int, default=4)
    parser.add_argument("--warmup-s", type=float, default=20)
    parser.add_argument("--fault-s", type=float, default=20)
    return parser.parse_args()


if __name__ == "__main__":
    ARGUMENTS = parse_arguments()
    settings = {"initial_shard_count": ARGUMENTS.shards, "memory_limit_mb": 1024}
    run_scenario(run_test, node_count=0, is_started=False, **settings)
