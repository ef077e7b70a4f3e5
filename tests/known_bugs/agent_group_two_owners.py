#!/usr/bin/env python3
"""In an agent's group, each partition of a topic has two owners if one member also names a fork.

Member A subscribes to the topic, and member B to the topic and a fork, with one client ID and
group ID.
--control: B's second name is a topic instead of a fork. --protocol=consumer (default) or classic.
"""

import time

from clients_harness import get_option, run_cluster, run_main, wait_until

PARTITION_COUNT = 4


def check_group(is_control):
    settings = ["client.id=agent-7", "auto.offset.reset=earliest"]
    settings.append(f"group.protocol={get_option('protocol', 'consumer')}")
    with run_cluster() as cluster:
        cluster.create_topic("shipments", PARTITION_COUNT)
        cluster.create_topic("sensors", 2)
        if is_control:
            cluster.create_topic("what-if", 2)
        else:
            cluster.run_command(
                "fork", "create", "what-if", "--parent", "sensors", "--client-id", "agent-7"
            )
        first = cluster.start_consumer("a", "librdkafka", "planner", "shipments", *settings)
        wait_until(first.get_assignment, "assignment of A")
        second = cluster.start_consumer(
            "b", "librdkafka", "planner", "shipments,what-if", *settings
        )
        wait_until(second.get_assignment, "assignment of B")
        time.sleep(15)  # Five heartbeats.
        values = cluster.produce_records("shipments", "new", PARTITION_COUNT, 25)
        time.sleep(8)
        shared_partitions = set(first.get_assignment()) & set(second.get_assignment())
        deliveries = first.list_values("new") + second.list_values("new")
        for member in (first, second):
            commits = [event for event in member.list_events("commit") if not event["error"]]
            print(
                member.name,
                member.get_assignment(),
                "records:",
                len(member.list_values("new")),
                "errors:",
                member.list_events("error"),
                "accepted commits:",
                len(commits),
            )
        description = cluster.run_command("group", "describe", "planner", "--client-id", "agent-7")
        print("state:", description.get("state"), "described members:", len(description["members"]))
        has_bug = bool(shared_partitions) or sorted(deliveries) != sorted(values)
        return has_bug, (
            f"{len(shared_partitions)} of {PARTITION_COUNT} partitions have two owners; "
            f"{len(values)} acknowledged records were delivered {len(deliveries)} times in "
            "one group"
        )


run_main(check_group)
