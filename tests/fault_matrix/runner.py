"""Runs one scenario on a new cluster. Each client produces to its own topic and to a fork of it."""

import contextlib
import random
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from fault_matrix.checker import (
    RECOVERY_TIMEOUT_S,
    FaultEnd,
    History,
    StoredRecord,
    find_anomalies,
    find_unrecovered_partitions,
)
from fault_matrix.clients import Client
from fault_matrix.faults import Faults
from fault_matrix.producer import FORK_SUFFIX, MAX_TOPIC_BATCH_BYTES, TOPIC_SUFFIX, Producer
from fault_matrix.proxy import LossyProxy
from fault_matrix.reader import read_partition
from fault_matrix.scenarios import Scenario
from support.clients import KafkaPythonClient
from support.cluster import Cluster
from support.waiting import TIMEOUT_S, wait_until

FAULT_INTERVAL_S = 0.5


@dataclass
class Result:
    client_name: str
    topic: str
    history: History
    anomalies: dict[str, list[str]]
    # The count and the first instance of each kind of anomaly that the client must not have.
    violations: list[str]
    # Those of the kinds that docs/reference/limits.md describes for the client.
    known_violations: list[str]


def run_scenario(
    cluster: Cluster, scenario: Scenario, clients: dict[str, Client], seed: int
) -> list[Result]:
    """Writes the drivers' logs, and traces of producers with anomalies, to `cluster.directory`."""
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(contextlib.closing(LossyProxy(cluster)))
        faults = Faults(cluster, proxy, [], random.Random(seed))
        servers = (proxy if scenario.uses_proxy else cluster).bootstrap_servers
        partition_count = 0 if scenario.is_unkeyed else scenario.partition_count
        for name, client in clients.items():
            if scenario.is_unkeyed and not client.supports_unkeyed_records:
                continue
            command = [
                *client.command,
                *(client.gzip_arguments if scenario.uses_gzip else []),
                *(client.timeout_arguments if scenario.has_short_timeouts else []),
            ]
            topic, fork = create_topic_and_fork(cluster, scenario, name)
            faults.producers += [
                Producer(command + arguments, partition_count, scenario.records_per_s)
                for arguments in ([servers, topic], [*client.size_arguments, servers, fork])
            ]

        executor = stack.enter_context(ThreadPoolExecutor(len(faults.producers)))
        futures = []
        for producer in faults.producers:
            log_path = cluster.directory / f"{producer.topic}.log"
            futures.append(executor.submit(producer.run_drivers, log_path))
            stack.callback(producer.stop_driver)
        fault_ends = inject_faults(scenario, faults, futures)

    results = []
    for producer in faults.producers:
        name = producer.topic.rsplit(".", 1)[0]
        records = read_own_records(faults, producer, scenario.partition_count)
        anomalies = find_anomalies(producer.history, records, fault_ends)
        result = Result(name, producer.topic, producer.history, anomalies, [], [])
        for kind, items in anomalies.items():
            is_known = kind in ("resequenced", "reordered") and clients[name].can_resequence
            descriptions = result.known_violations if is_known else result.violations
            descriptions.append(f"{producer.topic}: {len(items)} {kind}, first: {items[0]}")
        results.append(result)
        if anomalies or producer.history.fatal_errors:
            with (cluster.directory / f"{producer.topic}.trace").open("w") as trace:
                trace.writelines(proxy.describe_batches(producer.topic))
    return results


def create_topic_and_fork(cluster: Cluster, scenario: Scenario, prefix: str) -> tuple[str, str]:
    admin = KafkaPythonClient(cluster.bootstrap_servers)
    topic, fork = prefix + TOPIC_SUFFIX, prefix + FORK_SUFFIX
    configs = {"max.message.bytes": str(MAX_TOPIC_BATCH_BYTES)}
    admin.create_topic(topic, scenario.partition_count, configs)
    admin.create_fork(fork, topic, mode=scenario.fork_mode)
    return topic, fork


def inject_faults(
    scenario: Scenario, faults: Faults, driver_futures: list[Future[None]]
) -> list[FaultEnd]:
    """Starts each fault once all producers have recovered from the previous one, or timed out."""

    def wait_for_producers(is_done: Callable[[Producer], bool], timeout_s: float) -> None:
        def are_all_done() -> bool:
            for future in driver_futures:
                if future.done():
                    future.result()
            return all(map(is_done, faults.producers))

        # The checker reports a stalled producer.
        with contextlib.suppress(TimeoutError):
            wait_until(are_all_done, "the producers", timeout_s)

    def wait_for_deliveries(timeout_s: float) -> None:
        start_time = time.monotonic()

        def has_recovered_or_stalled(producer: Producer) -> bool:
            deadlines = find_unrecovered_partitions(producer.history, start_time, timeout_s)
            return min(deadlines.values(), default=0) < time.monotonic()

        wait_for_producers(has_recovered_or_stalled, TIMEOUT_S)
        time.sleep(FAULT_INTERVAL_S)

    wait_for_deliveries(TIMEOUT_S)
    fault_ends = []
    for inject_fault in scenario.faults:
        inject_fault(faults)
        fault_ends.append(FaultEnd(time.monotonic(), inject_fault.__name__))
        wait_for_deliveries(RECOVERY_TIMEOUT_S)
    for producer in faults.producers:
        producer.is_sending = False
    wait_for_producers(lambda producer: not any(producer.pending_keys), RECOVERY_TIMEOUT_S)
    return fault_ends


def read_own_records(
    faults: Faults, producer: Producer, partition_count: int
) -> list[StoredRecord]:
    """Includes deleted records. Leaves out what a fork inherited, which must match its parent."""

    def read_from_zero(topic: str, partition: int) -> list[StoredRecord]:
        deleted = faults.deleted_records[topic, partition]
        return deleted + read_partition(faults.cluster, topic, partition, len(deleted))

    parent = producer.topic.removesuffix(FORK_SUFFIX) + TOPIC_SUFFIX
    own_records = []
    for partition in range(partition_count):
        records = read_from_zero(producer.topic, partition)
        own_records += [record for record in records if not record.key.startswith(parent)]
        if inherited_keys := [record.key for record in records if record.key.startswith(parent)]:
            expected = [record.key for record in read_from_zero(parent, partition)]
            assert inherited_keys == expected, f"{producer.topic} differs from {parent}"
    return own_records
