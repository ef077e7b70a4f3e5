#!/usr/bin/env python3
"""With `group.protocol=consumer`, a pattern subscription to production topics needs the controller.

Two of the three controller voters of six nodes are killed. Only groups whose shard keeps a
leader are counted.
`--mode=service` (default): the pattern also matches a topic without a grant, and a second member
joins in the outage.
`--mode=agent`: an agent's running member must keep its partitions for longer than its session
timeout.
`--control` subscribes by name.
"""

import contextlib
import time

from clients_harness import get_option, run_cluster, run_main, wait_until

SETTINGS = ["group_consumer_session_timeout_ms=8000", "group_consumer_heartbeat_interval_ms=1000"]


def check_groups(is_control):
    role = get_option("mode", "service")
    with run_cluster(6, SETTINGS) as cluster:
        for name in ("events-eu", "events-us"):
            cluster.create_topic(name, 4)
        grants = ["--group", "*"] if role == "service" else []
        user = cluster.run_command(
            "user", "create", "reader", "--role", role, "--read", "events-eu", *grants
        )
        settings = [f"{key}={value}" for key, value in user["kafka_config"].items()] + [
            "group.protocol=consumer"
        ]
        subscription = "events-eu" if is_control else "^events-.*"

        def start_members(suffix):
            return [
                cluster.start_consumer(
                    f"c{i}{suffix}", "librdkafka", f"group-{i}", subscription, *settings
                )
                for i in range(4)
            ]

        first_members = start_members("a")
        wait_until(
            lambda: all(len(member.get_assignment()) == 4 for member in first_members),
            "the assignments",
        )
        for node_id in (1, 2):
            cluster.stop_node(node_id)
        time.sleep(3)
        second_members = start_members("b") if role == "service" else first_members
        time.sleep(17)
        import confluent_kafka.admin

        admin_client = confluent_kafka.admin.AdminClient(user["kafka_config"] | {"log_level": 0})
        futures = [
            admin_client.describe_consumer_groups([f"group-{i}"], request_timeout=5)[f"group-{i}"]
            for i in range(4)
        ]
        results = []
        for future, member in zip(futures, second_members, strict=False):
            with contextlib.suppress(confluent_kafka.KafkaException):
                results.append((len(future.result().members), len(member.get_assignment())))
        if not results:
            raise RuntimeError("no group has a coordinator")
        expected = (2, 2) if role == "service" else (1, 4)
        summary = (
            f"members of each group and partitions of its last member: {results}, expected "
            f"{expected}"
        )
        return any(result != expected for result in results), summary


run_main(check_groups)
