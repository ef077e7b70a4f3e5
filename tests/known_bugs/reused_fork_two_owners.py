#!/usr/bin/env python3
"""After a fork is dropped and created again, one classic group has two owners of each partition.

Member A consumes the fork. The fork is dropped and created again, and A continues on the new one.
Member B then joins with the same group ID and subscription.
--control: the fork is not recreated. --client=librdkafka (default) or kafka-python.
--kind=topic runs the same steps on a topic, which passes. --gap=SECONDS waits between drop and
creation.
"""

import time

from clients_harness import get_option, run_cluster, run_main, wait_until

PARTITION_COUNT = 4


def check_group(is_control):
    client, kind = get_option("client", "librdkafka"), get_option("kind", "fork")
    with run_cluster() as cluster:
        cluster.create_topic("shipments", PARTITION_COUNT)
        cluster.produce_records("shipments", "parent", PARTITION_COUNT, 5)

        def create_log():
            if kind == "fork":
                cluster.create_topic("what-if", -1, {"fork.parent": "shipments"})
            else:
                cluster.run_command(
                    "topic", "create", "what-if", "--partitions", str(PARTITION_COUNT)
                )

        def start_member(name):
            return cluster.start_consumer(
                name, client, "billing", "what-if", "auto.offset.reset=earliest"
            )

        create_log()
        old_values = cluster.produce_records("what-if", "old", PARTITION_COUNT, 5)
        first = start_member("a")
        wait_until(
            lambda: len(first.list_values("old")) == len(old_values), "A reads the first log"
        )
        time.sleep(6.5)  # Above auto.commit.interval.ms.
        if not is_control:
            cluster.delete_topic("what-if")
            time.sleep(float(get_option("gap", 0)))
            create_log()
        values = cluster.produce_records("what-if", "middle", PARTITION_COUNT, 2)
        wait_until(lambda: set(values) <= set(first.list_values()), "A reads the current log")
        time.sleep(6.5)
        reset = cluster.run_command(
            "group", "reset-offsets", "billing", "--topic", "what-if", "--to", "end", check=False
        )
        print(
            "reset-offsets while A consumes:", "refused" if isinstance(reset, str) else "accepted"
        )

        second = start_member("b")
        wait_until(second.get_assignment, "assignment of B")
        time.sleep(20)  # Six heartbeats and four automatic commits.
        values = cluster.produce_records("what-if", "new", PARTITION_COUNT, 25)
        time.sleep(8)
        shared_partitions = set(first.get_assignment()) & set(second.get_assignment())
        deliveries = first.list_values("new") + second.list_values("new")
        for member in (first, second):
            failed_commits = [event for event in member.list_events("commit") if event["error"]]
            print(
                member.name,
                member.get_assignment(),
                "records:",
                len(member.list_values("new")),
                "errors:",
                member.list_events("error"),
                "failed commits:",
                len(failed_commits),
            )
        description = cluster.run_command("group", "describe", "billing")
        print("state:", description.get("state"), "members:", description.get("members"))
        has_bug = bool(shared_partitions) or sorted(deliveries) != sorted(values)
        return has_bug, (
            f"{len(shared_partitions)} of {PARTITION_COUNT} partitions have two owners; "
            f"{len(values)} acknowledged records were delivered {len(deliveries)} times in "
            "one group"
        )


run_main(check_group)
