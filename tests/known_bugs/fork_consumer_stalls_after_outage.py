#!/usr/bin/env python3
"""A kafka-python group consumer of a fork never reads again after the controller was down for
seconds.

Two of the three controller voters of six nodes are killed for 6 s, up to three times. Each
consumer has its own group.
`--control` consumes the topic. `--wait=SECONDS` (15) is the time that a consumer gets after the
outage.
"""

import contextlib
import time

from clients_harness import get_option, run_cluster, run_main, wait_until


def check_consumers(is_control):
    with run_cluster(
        int(get_option("nodes", "6")), options=["--replay-nodes", get_option("replay-nodes", "0")]
    ) as cluster:
        cluster.create_topic("events", 6)
        cluster.create_topic("what-if", -1, {"fork.parent": "events"})
        name, client = "events" if is_control else "what-if", get_option("client", "kafka-python")
        consumers = [
            cluster.start_consumer(f"c{index}", client, f"group-{index}", name, "client.id=agent-1")
            for index in range(8)
        ]

        def list_stalled_consumers(prefix, timeout_s):
            values = set(cluster.produce_records(name, prefix, 6, 1))
            with contextlib.suppress(TimeoutError):
                wait_until(
                    lambda: all(values <= set(c.list_values()) for c in consumers),
                    "records",
                    timeout_s,
                )
            return [c for c in consumers if not values <= set(c.list_values())]

        wait_until(lambda: all(len(c.get_assignment()) == 6 for c in consumers), "the assignments")
        time.sleep(2)
        if list_stalled_consumers("before", 20):
            raise RuntimeError("a consumer got no records before the outage")
        time.sleep(6)  # For the automatic commit.
        for index in range(3):
            for node_id in (1, 2):
                cluster.stop_node(node_id)
            time.sleep(6)
            cluster.restart_nodes(1, 2)
            if stalled := list_stalled_consumers(f"after{index}", int(get_option("wait", "15"))):
                groups = [
                    cluster.run_command(
                        "group", "describe", f"group-{c.name[1:]}", "--client-id", "agent-1"
                    )
                    for c in stalled
                ]
                states = [(group["state"], len(group["members"])) for group in groups]
                events = [
                    [e["kind"] for e in c.list_events("assigned", "revoked", "error")][-3:]
                    for c in stalled
                ]
                health = cluster.run_command("cluster", "status")["health"]
                return (
                    True,
                    f"outage {index + 1}: {len(stalled)} of 8 consumers get no records; "
                    f"cluster {health}; {states} {events}",
                )
        return False, "all 8 consumers got the records after each of 3 outages"


run_main(check_consumers)
