#!/usr/bin/env python3
"""An open connection of a continuous branch gets production's records that are sent after the
branch has ended.

`--mode=branch` (default) drops the branch, `--mode=owner` its owner. A record is sent once the
command has returned.
`--mode=fork` drops a continuous fork under a consumer with `fetch.wait.max.ms=20000`, and sends
it `--delay` (0) seconds later.
`--control` waits a second before it sends the record.
"""

import time

from clients_harness import get_option, run_cluster, run_main, wait_until

ROUND_COUNT = 5


def check_drops(is_control):
    mode = get_option("mode", "branch")
    with run_cluster() as cluster:
        producer, delivered_count = cluster.create_producer(**{"linger.ms": 0}), 0
        cluster.create_topic("events", 1)
        for index in range(ROUND_COUNT):
            user = cluster.run_command(
                "user", "create", f"u{index}", "--role", "agent", "--read", "events"
            )
            cluster.environment["FORKLOG_TOKEN"] = user["token"]
            branch = cluster.run_command(
                "branch", "create", f"b{index}", "--topics", "events", "--mode", "continuous"
            )
            del cluster.environment["FORKLOG_TOKEN"]
            settings = [f"{key}={value}" for key, value in branch["kafka_config"].items()] + [
                "auto.offset.reset=earliest"
            ]
            name = "events"
            if mode == "fork":
                name, settings = (
                    f"f{index}",
                    ["auto.offset.reset=earliest", "fetch.wait.max.ms=20000"],
                )
                cluster.create_topic(name, -1, {"fork.parent": "events", "fork.mode": "continuous"})
            consumer = cluster.start_consumer(
                f"c{index}", "librdkafka", f"g{index}", name, *settings
            )
            cluster.produce_records("events", f"before{index}", 1, 1, producer)
            wait_until(lambda: consumer.list_values(f"before{index}"), "the first record")
            time.sleep(0.1)
            if mode == "fork":
                cluster.run_command("fork", "drop", name)
            elif mode == "owner":
                cluster.run_command("user", "drop", f"u{index}")
            else:
                cluster.run_command("branch", "drop", f"b{index}")
            time.sleep(1 if is_control else float(get_option("delay", "0")))
            cluster.produce_records("events", f"after{index}", 1, 1, producer)
            time.sleep(1)
            delivered_count += bool(consumer.list_values(f"after{index}"))
            consumer.kill()
        return (
            delivered_count > 0,
            f"{delivered_count} of {ROUND_COUNT} consumers got a record that was sent after "
            "the drop",
        )


run_main(check_drops)
