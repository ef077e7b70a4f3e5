#!/usr/bin/env python3
"""A running `forklog consume` or `produce` never learns of added partitions. As a group's leader,
`consume` also keeps them from every other member, in each later rebalance.

The control adds the partitions before the commands start. `--wait SECONDS` extends the wait of
20 s.
"""

import sys
import time

from confluent_kafka import Consumer

from interfaces_harness import run_cluster, run_main, wait_until

WAIT_S = float(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 20


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments", 2)
        cluster.create_topic("keyed", 2)

        def add_partitions():
            for name in ("shipments", "keyed"):
                cluster.run_command("topic", "add-partitions", name, "--total", 4)

        if is_control:
            add_partitions()
        leader = cluster.start_command("consume", "shipments", "--group", "billing")
        follower = cluster.start_command("consume", "shipments")
        producer = cluster.start_command("produce", "keyed", "--key-separator", "=")
        producer.write_input("first=first\n")
        cluster.append_values("shipments", ["first"])
        wait_until(lambda: leader.lines and follower.lines, "the first record")
        wait_until(
            lambda: cluster.call_api("GET", "/v1/topics/keyed/search", key="first")["records"],
            "the first line",
        )
        if not is_control:
            add_partitions()
        values = set()
        for partition in range(4):
            values.update(batch := [f"{partition}-{index}" for index in range(25)])
            cluster.append_values("shipments", batch, partition)

        # This member knows all 4 partitions, and causes a rebalance.
        application = Consumer(
            {
                "bootstrap.servers": cluster.bootstrap_servers,
                "group.id": "billing",
                "auto.offset.reset": "earliest",
            }
        )
        application.subscribe(["shipments"])
        received, deadline = set(), time.monotonic() + WAIT_S
        while time.monotonic() < deadline:
            if (message := application.poll(0.2)) and not message.error():
                received.add(message.value().decode())
        group = cluster.run_json_command("group", "describe", "billing")
        assignments = [member["partitions"].get("shipments") for member in group["members"]]
        lag = sum(entry["lag"] for entry in group["offsets"])
        application.close()
        group_count = len(values & {*received, *leader.lines})
        follower_count = len(values & set(follower.lines))

        keys = [f"truck-{index}" for index in range(100)]
        producer.write_input("".join(f"{key}=loaded\n" for key in keys))
        producer.process.stdin.close()
        producer_status = producer.wait_for_exit()

        def search(key):
            return cluster.call_api(
                "GET", "/v1/topics/keyed/search", key=key, partitioner="murmur2"
            )

        found_count = sum(bool(search(key)["records"]) for key in keys)
        summary = (
            f"after {WAIT_S:.0f} s the group ({group['state']}, lag {lag}, assignments "
            f"{assignments}) has received "
            f"{group_count} of 100 records, and `consume` without a group {follower_count}; "
            "`produce` (status "
            f"{producer_status}) put {found_count} of 100 keys in their Murmur2 partition; "
            f"standard error: {leader.error_lines + follower.error_lines}"
        )
        return group_count < 100, summary


run_main(run_scenario)
