#!/usr/bin/env python3
"""All nodes lose power under load, on disks that discard unsynced writes. No acknowledged record
or transaction is lost. Syncs hang before each power loss, so an early acknowledgement is among the
discarded writes.

--one-node: the cluster has one node instead of three.
"""

import itertools
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import (
    OFFSET_BEGINNING,
    Consumer,
    KafkaError,
    KafkaException,
    Message,
    Producer,
    TopicPartition,
)

from support.cluster import Cluster
from support.scenario import Verdict, log_message, run_scenario
from support.volatile_disk import VolatileDisk
from support.waiting import wait_until

PARTITION_COUNT = 3
TRANSACTIONAL_IDS = [f"writer-{index}" for index in range(4)]
POWER_LOSS_COUNT = 4
SYNC_HOLD_S = 0.5
CALL_TIMEOUT_S = 10
PROGRESS_TIMEOUT_S = 60
CLIENT_CONFIG = {"log_level": 0, "linger.ms": 0}


class History:
    def __init__(self) -> None:
        # (partition, offset, value)
        self.acknowledged_records: set[tuple[int, int, str]] = set()
        # By the value that a transaction writes to each partition: committed, aborted or unknown.
        self.outcomes: dict[str, str] = {}
        # By the name of a writer.
        self.success_counts: Counter[str] = Counter()


def append_records(servers: str, name: str, history: History, stop: threading.Event) -> None:
    def record_delivery(error: KafkaError | None, message: Message) -> None:
        if not error:
            record = message.partition(), message.offset(), message.value().decode()
            history.acknowledged_records.add(record)
            history.success_counts[name] += 1

    producer = Producer(CLIENT_CONFIG | {"bootstrap.servers": servers, "enable.idempotence": True})
    for index in itertools.takewhile(lambda _: not stop.wait(0.002), itertools.count()):
        partition = index % PARTITION_COUNT
        producer.produce("events", f"{name}/{index}", None, partition, on_delivery=record_delivery)
        producer.poll(0)
    producer.purge()
    producer.poll(0)


def run_transactions(servers: str, name: str, history: History, stop: threading.Event) -> None:
    """A successor's initialization ends the transaction that was open at the power loss."""
    producer = create_transactional_producer(servers, name)
    try:
        for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            value = f"{name}/{index}"
            history.outcomes[value] = "aborted"
            producer.begin_transaction()
            for partition in range(PARTITION_COUNT):
                producer.produce("ledger", value, None, partition)
            if index % 4 == 3:
                producer.flush(CALL_TIMEOUT_S)
                producer.abort_transaction(CALL_TIMEOUT_S)
            else:
                history.outcomes[value] = "unknown"
                producer.commit_transaction(CALL_TIMEOUT_S)
                history.outcomes[value] = "committed"
                history.success_counts[name] += 1
    except KafkaException as error:
        log_message(name, error)


def create_transactional_producer(servers: str, name: str) -> Producer:
    """`name` is `TRANSACTIONAL_ID/ROUND`."""
    config = {"bootstrap.servers": servers, "transactional.id": name.split("/")[0]}
    producer = Producer(CLIENT_CONFIG | config)
    producer.init_transactions(PROGRESS_TIMEOUT_S)
    return producer


def read_committed_records(servers: str, topic: str) -> list[tuple[int, int, str]]:
    config = {"bootstrap.servers": servers, "group.id": "reader", "enable.partition.eof": True}
    consumer = Consumer(config | {"enable.auto.commit": False})
    unread_partitions, records = set(range(PARTITION_COUNT)), []
    consumer.assign([TopicPartition(topic, p, OFFSET_BEGINNING) for p in unread_partitions])
    while unread_partitions:
        if not (message := consumer.poll(PROGRESS_TIMEOUT_S)):
            raise TimeoutError(f"partitions {unread_partitions} of {topic} have no end")
        if not message.error():
            records.append((message.partition(), message.offset(), message.value().decode()))
        elif message.error().code() == KafkaError._PARTITION_EOF:
            unread_partitions.discard(message.partition())
    return records


def find_violations(servers: str, history: History) -> list[str]:
    records = read_committed_records(servers, "events")
    violations = [f"{r} is lost" for r in sorted(history.acknowledged_records - set(records))]
    value_counts = Counter(value for *_, value in records)
    violations += [f"{value} is stored {n} times" for value, n in value_counts.items() if n > 1]
    records = read_committed_records(servers, "ledger")
    for value, outcome in history.outcomes.items():
        partitions = sorted(partition for partition, _, other in records if other == value)
        is_whole = partitions == list(range(PARTITION_COUNT))
        if not ((outcome != "aborted" and is_whole) or (outcome != "committed" and not partitions)):
            violations.append(f"the transaction {value} is {outcome}, and in {partitions}")
    return violations


def cut_power(cluster: Cluster, disks: list[VolatileDisk]) -> int:
    """Returns the number of discarded changes."""
    for disk in disks:
        disk.hold_syncs()
    time.sleep(SYNC_HOLD_S)
    nodes = cluster.nodes.values()
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    for disk in disks:
        disk.cut_power()
    wait_until(lambda: not any(node.is_running() for node in nodes), "the nodes' exits")
    return sum(disk.restore_power() for disk in disks)


def run_round(cluster: Cluster, disks: list[VolatileDisk], history: History, number: int) -> None:
    stop = threading.Event()
    writers = {f"{name}/{number}": run_transactions for name in TRANSACTIONAL_IDS}
    writers[f"appender/{number}"] = append_records
    with ThreadPoolExecutor(len(writers)) as executor:
        futures = [
            executor.submit(run_writer, cluster.bootstrap_servers, name, history, stop)
            for name, run_writer in writers.items()
        ]
        try:
            wait_until(
                lambda: all(history.success_counts[name] >= 5 for name in writers),
                "5 successes of each writer",
                PROGRESS_TIMEOUT_S,
            )
            discarded_count = cut_power(cluster, disks)
        finally:
            stop.set()
        log_message(f"the power loss has discarded {discarded_count} changes")
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes, PROGRESS_TIMEOUT_S)
    for future in futures:
        future.result()


def run_test(cluster: Cluster, _: bool) -> Verdict:
    disks = [VolatileDisk(Path(node.data_dir)) for node in cluster.nodes.values()]
    cluster.initialize()
    for topic in "events", "ledger":
        cluster.create_topic(topic, PARTITION_COUNT)
    history = History()
    for number in range(POWER_LOSS_COUNT):
        run_round(cluster, disks, history, number)
    for name in TRANSACTIONAL_IDS:
        create_transactional_producer(cluster.bootstrap_servers, name)
    violations = find_violations(cluster.bootstrap_servers, history)
    return violations, (
        f"{len(history.acknowledged_records)} records and {Counter(history.outcomes.values())} "
        f"have {len(violations)} violations: {violations[:3] + violations[3:][-3:]}"
    )


run_scenario(run_test, node_count=1 if "--one-node" in sys.argv else 3, is_started=False)
