#!/usr/bin/env python3
"""A static Java member with group.protocol=consumer is refused for good by its own first join.

The coordinator's two followers are paused for 2 s while the member joins. The join fails with
NOT_COORDINATOR, but is committed afterwards. --control: no pause. --dynamic: no group.instance.id.
"""

import signal
import sys
import time

from clients_harness import run_cluster, run_main, wait_until

PARTITION_COUNT, MAX_ATTEMPTS = 3, 10


def check_join(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments", PARTITION_COUNT)
        values = cluster.produce_records("shipments", "record", PARTITION_COUNT, 10)
        for attempt in range(MAX_ATTEMPTS):
            group = f"billing-{attempt}"
            settings = [
                "group.protocol=consumer",
                "auto.offset.reset=earliest",
                "test.wait.for.input=true",
            ]
            settings += [] if "--dynamic" in sys.argv else ["group.instance.id=pod-0"]
            member = cluster.start_consumer(group, "java", group, "shipments", *settings)
            wait_until(lambda: member.list_events("connected"), "the consumer's connection")
            description = (
                cluster.get_admin_client().describe_consumer_groups([group])[group].result(30)
            )
            follower_ids = [] if is_control else set(cluster.nodes) - {description.coordinator.id}
            for node_id in follower_ids:
                cluster.signal_node(node_id, signal.SIGSTOP)
            member.process.stdin.write("\n")
            member.process.stdin.flush()
            time.sleep(2)
            for node_id in follower_ids:
                cluster.signal_node(node_id, signal.SIGCONT)
            start_time = time.monotonic()
            try:
                wait_until(lambda: len(member.list_values()) == len(values), "all records", 65)
            except TimeoutError:
                errors = sorted({event["message"] for event in member.list_events("error")})
                return (
                    True,
                    f"attempt {attempt + 1}: {len(member.list_values())} of {len(values)} "
                    f"records after 65 s; errors: {errors}",
                )
            delay_s = time.monotonic() - start_time
            if delay_s > 30:
                return (
                    True,
                    f"attempt {attempt + 1}: the only member waited {delay_s:.0f} s for its "
                    "abandoned member ID",
                )
            print(f"attempt {attempt + 1}: all records after {delay_s:.1f} s")
            member.close()
            time.sleep(3)
        return False, f"the member got all records in {MAX_ATTEMPTS} of {MAX_ATTEMPTS} attempts"


run_main(check_join)
