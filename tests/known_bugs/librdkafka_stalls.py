#!/usr/bin/env python3
"""A librdkafka member keeps its partitions and never fetches, if its OffsetFetch reaches a
deposed coordinator.

The coordinator is paused for 2 s at the moment of the assignment; on_assign only times the signal.
--mode=restarts: no callback; consumers start continuously during graceful rolling restarts.
--control: no fault. --protocol=classic (default) or consumer. --wait=SECONDS (default 70).
"""

import signal
import threading
import time

from confluent_kafka import Consumer

from clients_harness import get_option, run_cluster, run_main

PARTITION_COUNT, RECORD_COUNT, COMMITTED_OFFSET = 3, 100, 10
EXPECTED_COUNT = PARTITION_COUNT * (RECORD_COUNT - COMMITTED_OFFSET)


def create_consumer(cluster, group, **config):
    protocol = get_option("protocol", "classic")
    base = {"bootstrap.servers": cluster.bootstrap, "group.id": group, "group.protocol": protocol}
    return Consumer(base | {"log_level": 0} | config)


def read_backlog(consumer, timeout_s):
    record_count, errors, deadline = 0, [], time.monotonic() + timeout_s
    while record_count < EXPECTED_COUNT and time.monotonic() < deadline:
        if (message := consumer.poll(0.2)) is not None:
            errors += [message.error()] if message.error() else []
            record_count += not message.error()
    return record_count, errors


def commit_initial_offsets(cluster, group):
    cluster.run_command(
        "group", "reset-offsets", group, "--topic", "shipments", "--to", str(COMMITTED_OFFSET)
    )


def check_pause(cluster, is_control):
    commit_initial_offsets(cluster, "billing")
    description = (
        cluster.get_admin_client().describe_consumer_groups(["billing"])["billing"].result(30)
    )
    pending_ids = [] if is_control else [description.coordinator.id]

    def pause_coordinator(*_):
        while pending_ids:
            node_id = pending_ids.pop()
            cluster.signal_node(node_id, signal.SIGSTOP)
            threading.Timer(2, cluster.signal_node, (node_id, signal.SIGCONT)).start()

    consumer, timeout_s = create_consumer(cluster, "billing"), int(get_option("wait", 70))
    consumer.subscribe(["shipments"], on_assign=pause_coordinator)
    record_count, errors = read_backlog(consumer, timeout_s)
    description = cluster.run_command("group", "describe", "billing")
    print("errors:", [(error.str(), f"fatal={error.fatal()}") for error in errors])
    print(
        "state:", description["state"], [member["partitions"] for member in description["members"]]
    )
    if not all(map(cluster.is_node_ready, cluster.nodes)):
        raise RuntimeError("a node is not ready after the pause")
    return record_count < EXPECTED_COUNT, (
        f"the member owns {len(consumer.assignment())} partitions and got {record_count} of "
        f"{EXPECTED_COUNT} backlog records within {timeout_s} s"
    )


def check_restarts(cluster, is_control):
    groups, stop_event, results = [f"group-{index}" for index in range(30)], threading.Event(), []
    for group in groups:
        commit_initial_offsets(cluster, group)

    def start_consumers(group):
        while not stop_event.is_set():
            consumer = create_consumer(cluster, group, **{"enable.auto.commit": False})
            consumer.subscribe(["shipments"])
            record_count, errors = read_backlog(consumer, 12)
            if any("Failed to fetch committed offsets" in error.str() for error in errors):
                stop_event.set()
                # The restarts have ended, so this waits on a healthy cluster.
                record_count += read_backlog(consumer, 30)[0]
                results.append(record_count < EXPECTED_COUNT and bool(consumer.assignment()))
            else:
                results.append(False)
            consumer.close()

    threads = [
        threading.Thread(target=start_consumers, args=(group,), daemon=True) for group in groups
    ]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + 100
    while time.monotonic() < deadline and not stop_event.wait(0.1):
        for node_id in [] if is_control else cluster.nodes:
            cluster.stop_node(node_id, signal.SIGTERM)
            cluster.restart_nodes(node_id)
            if stop_event.wait(4):
                break
    stop_event.set()
    deadline = time.monotonic() + 45
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
    return any(
        results
    ), f"{sum(results)} of {len(results)} consumers kept their partitions and never fetched"


def check_backlog(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments", PARTITION_COUNT)
        cluster.produce_records("shipments", "record", PARTITION_COUNT, RECORD_COUNT)
        check = check_restarts if get_option("mode", "pause") == "restarts" else check_pause
        return check(cluster, is_control)


run_main(check_backlog)
