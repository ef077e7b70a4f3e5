#!/usr/bin/env python3
"""Records that were read after retention was made unlimited are deleted seconds later.

Each round sets retention.ms=500, pauses two nodes for 2.2 s, resumes one, and sets
retention.ms=-1. After that acknowledgement it reads the first record of each partition, resumes
the other node, and reads the same offsets again.

--control: no node is paused.
"""

import signal
import threading
import time

from confluent_kafka import Producer

from leads_support import IS_CONTROL, DevCluster, log_message, run_scenario, wait_until

PARTITION_COUNT, DURATION_S = 6, 150


def produce_continuously(cluster):
    producer = Producer(cluster.get_kafka_config() | {"enable.idempotence": True, "linger.ms": 1})
    while True:
        for partition in range(PARTITION_COUNT):
            producer.produce("events", b"x" * 300, partition=partition)
        producer.poll(0)
        time.sleep(0.02)


def read_page(cluster, node_id, partition, query):
    """Returns the first status that is not retriable, and its body."""

    def try_read():
        path = f"/v1/topics/events/partitions/{partition}/records?limit=1{query}"
        status, page = cluster.call_http("GET", path, node_id=node_id, timeout_s=2)
        return status not in (0, 429, 503) and (status, page)

    return wait_until(try_read, f"a read of partition {partition}", interval_s=0.02)


def run_round(cluster, paused_id, resumed_id, running_id):
    """Returns the range of offsets that each partition lost after the acknowledgement."""
    send_signal = (lambda *_: None) if IS_CONTROL else cluster.send_signal
    cluster.run_command("topic", "alter", "events", "--config", "retention.ms=500")
    time.sleep(3)
    send_signal(paused_id, signal.SIGSTOP)
    send_signal(resumed_id, signal.SIGSTOP)
    time.sleep(2.2)
    send_signal(resumed_id, signal.SIGCONT)
    servers = ",".join(
        cluster.nodes[node_id]["kafka_address"] for node_id in (running_id, resumed_id)
    )
    cluster.run_command("topic", "alter", "events", "--config", "retention.ms=-1", servers=servers)
    time.sleep(0.2)
    pages = {
        partition: read_page(cluster, running_id, partition, "")[1]
        for partition in range(PARTITION_COUNT)
    }
    send_signal(paused_id, signal.SIGCONT)
    time.sleep(5)
    lost_offsets = {}
    for partition, page in pages.items():
        for record in page.get("records", []):
            if read_page(cluster, running_id, partition, f"&offset={record['offset']}")[0] == 416:
                lost_offsets[partition] = range(
                    record["offset"],
                    read_page(cluster, running_id, partition, "")[1]["start_offset"],
                )
    return lost_offsets


def run_test(directory, cleanup):
    cluster = DevCluster(
        directory, cleanup, "initial_shard_count=6", is_secure=False, replay_node_count=0
    )
    cluster.run_command("topic", "create", "events", "--partitions", PARTITION_COUNT)
    threading.Thread(target=produce_continuously, args=[cluster], daemon=True).start()
    deadline, round_count = time.monotonic() + DURATION_S, 0
    while time.monotonic() < deadline:
        lost_offsets = run_round(cluster, *(1 + (round_count + index) % 3 for index in range(3)))
        round_count += 1
        log_message(f"round {round_count}: {lost_offsets}")
        if lost_offsets:
            return (
                True,
                f"in round {round_count}, these offsets were readable under retention.ms=-1 "
                f"and then got 416: {lost_offsets}",
            )
    return False, f"no record was deleted under retention.ms=-1 in {round_count} rounds"


run_scenario(run_test)
