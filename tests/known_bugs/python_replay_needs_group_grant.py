#!/usr/bin/env python3
"""Python's `replay_records()` always fails for a service that has the read grant, also on its
own fork.

`--control` also grants it the undocumented group `forklog-replay`.
"""

import forklog
from clients_harness import run_cluster, run_main


def check_replays(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("events", 1)
        cluster.produce_records("events", "event", 1, 10)
        groups = "billing,forklog-replay" if is_control else "billing"
        user = cluster.run_command(
            "user", "create", "billing", "--role", "service", "--read", "events", "--group", groups
        )
        results = []
        with (
            forklog.Client(cluster.bootstrap, token=user["token"]) as client,
            client.fork("events") as fork,
        ):
            for log in (client.get_topic("events"), fork):
                try:
                    results.append(len(list(log.replay_records())))
                except forklog.ForklogError as error:
                    results.append(repr(error))
        return results != [10, 10], f"expected 10 records of the topic and of the fork: {results}"


run_main(check_replays)
