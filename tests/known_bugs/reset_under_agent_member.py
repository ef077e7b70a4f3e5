#!/usr/bin/env python3
"""`forklog group reset-offsets` succeeds while an agent's member consumes that topic together
with a fork, and the member's next commit undoes it. In the control, the member subscribes only
to the topic.
"""

import time

from confluent_kafka import Consumer

from interfaces_harness import run_cluster, run_main, wait_until


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments")
        cluster.append_values("shipments", [str(index) for index in range(100)])
        agent_flags = ["--client-id", "agent-7"]
        cluster.run_command("fork", "create", "what-if", "--parent", "shipments", *agent_flags)
        config = {
            "bootstrap.servers": cluster.bootstrap_servers,
            "group.id": "billing",
            "client.id": "agent-7",
        }
        member = Consumer(
            {**config, "auto.offset.reset": "earliest", "auto.commit.interval.ms": 200}
        )
        member.subscribe(["shipments"] if is_control else ["shipments", "what-if"])
        values = []

        def poll_records():
            values.extend(
                m.value()
                for m in member.consume(200, 0.2)
                if not m.error() and m.topic() == "shipments"
            )
            return len(values)

        wait_until(lambda: poll_records() == 100, "100 records")
        time.sleep(1)
        arguments = [
            "group",
            "reset-offsets",
            "billing",
            "--topic",
            "shipments",
            "--to",
            "start",
            *agent_flags,
        ]
        result = cluster.run_command(*arguments, is_checked=False)
        cluster.append_values("shipments", ["100"])
        wait_until(lambda: poll_records() > 100, "the next record")
        member.close()
        offsets = cluster.run_json_command("group", "describe", "billing", *agent_flags)["offsets"]
        offset = next(
            entry["committed_offset"] for entry in offsets if entry["topic"] == "shipments"
        )
        summary = (
            f"the reset to 0 had status {result.returncode} {result.stderr}; the offset "
            f"afterwards is {offset}"
        )
        return result.returncode == 0, summary


run_main(run_scenario)
