#!/usr/bin/env python3
"""After a lost response, `forklog topic delete-records` and `topic alter` run a second time, on
a newer topic of the same name, and delete its acknowledged records. `topic drop` sends a request
ID and does not.

The connection goes silent after the request. In the control, the response arrives.
"""

import time

from interfaces_harness import run_cluster, run_main, wait_until

COMMANDS = {
    "delete-records": (21, ["--before", "0:100"]),
    "alter": (44, ["--retention", "1s"]),
    "drop": (20, []),
}


def run_scenario(is_control):
    with run_cluster(has_proxies=True) as cluster:
        record_counts = {}
        for subcommand, (api_key, flags) in COMMANDS.items():
            name = f"shipments-{subcommand}"
            cluster.create_topic(name)
            cluster.append_values(name, [f"old-{index}" for index in range(100)])
            actions = [] if is_control else ["discard_responses"]
            cluster.on_request = lambda key, frame: (
                actions.pop() if key == api_key and actions else None
            )
            command = cluster.start_command("topic", subcommand, name, *flags)

            def count_records():
                return cluster.send_request("GET", f"/v1/topics/{name}")[1].get("record_count", 0)

            wait_until(lambda: count_records() == 0, "the effect of the first attempt")

            cluster.run_command("topic", "drop", name, is_checked=False)
            cluster.create_topic(name)
            cluster.append_values(name, [f"new-{index}" for index in range(150)])
            status = command.wait_for_exit()
            time.sleep(4)
            record_counts[subcommand] = count_records()
            print(f"{subcommand}: status {status} {command.error_lines}")
        return min(
            record_counts.values()
        ) < 150, f"records left of the new topic's 150: {record_counts}"


run_main(run_scenario)
