#!/usr/bin/env python3
"""After one oversized line, `forklog produce` drops thousands of valid lines and then stores the
later ones. It also cannot store short lines in a topic whose `max.message.bytes` is below its
own batch size of 256 KiB.

The control has no oversized line and the default `max.message.bytes`.
"""

from interfaces_harness import run_cluster, run_main

LINE_COUNT = 50_000
OVERSIZED_INDEX = 10_000


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments")
        cluster.run_command("fork", "create", "what-if", "--parent", "shipments")
        cluster.create_topic("sensors", 1, *([] if is_control else ["max.message.bytes=100000"]))
        lines = [f"{index} {'x' * 100}" for index in range(LINE_COUNT)]

        def produce_lines(name):
            result = cluster.run_command(
                "produce", name, input_bytes="\n".join(lines).encode(), is_checked=False
            )
            indexes = [
                int(record["value"].split()[0])
                for record in cluster.read_records(name, limit=10_000)
            ]
            gaps = [
                (left + 1, right - 1)
                for left, right in zip([-1, *indexes], indexes, strict=False)
                if right != left + 1
            ]
            print(
                f"{name}: status {result.returncode}: "
                f"{(result.stdout + result.stderr).decode().strip()}"
            )
            return len(indexes), gaps

        small_limit_count, _ = produce_lines("sensors")
        if not is_control:
            lines[OVERSIZED_INDEX] += "x" * 1_100_000
        stored_count, gaps = produce_lines("what-if")
        summary = (
            f"the fork has {stored_count} of {LINE_COUNT} lines, with the missing ranges "
            f"{gaps} before its last line; "
            f"the topic `sensors` has {small_limit_count} of {LINE_COUNT} short lines"
        )
        return any(last > first for first, last in gaps), summary


run_main(run_scenario)
