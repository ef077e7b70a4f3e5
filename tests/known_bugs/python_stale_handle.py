#!/usr/bin/env python3
"""A handle from `Client.fork()` reads, forks and appends to a newer fork of the same name.

The first fork's lease ends, and another client creates a fork of another topic under that name.
With `--control`, the newer fork has another name.
"""

from forks_harness import run_cluster, run_main, wait_until


def run_scenario(is_control):
    import forklog

    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        for topic in ("shipments", "routes"):
            cluster.create_topic(topic)
            cluster.append_records(topic, [{"value": f"{topic}-0"}])
        client = forklog.Client(cluster.bootstrap_servers, timeout_s=5)
        old_fork = client.fork("shipments", name="what-if", lease="2s")
        wait_until(lambda: cluster.send_request("GET", "/v1/forks/what-if")[0] == 404, "the expiry")
        other_client = forklog.Client(cluster.bootstrap_servers)
        new_fork = other_client.fork("routes", name="other-what-if" if is_control else "what-if")

        def list_values(records):
            return [record.value.decode() for record in records]

        def append_record():
            old_fork.append_record("record-of-old-handle")
            old_fork.flush()
            return "acknowledged"

        operations = {
            "get_summary": old_fork.get_summary,
            "replay_records": lambda: list_values(old_fork.replay_records()),
            "search_records": lambda: list_values(old_fork.search_records()),
            "fork": lambda: list_values(client.fork(old_fork).replay_records()),
            "append_record": append_record,
        }
        successes = {}
        for name, operation in operations.items():
            try:
                successes[name] = operation()
                print(f"{name}: {successes[name]}")
            except forklog.ForklogError as error:
                print(f"{name}: {error!r}")
        new_values = list_values(new_fork.replay_records())
        return bool(successes) or new_values != ["routes-0"], (
            f"operations on the expired fork's handle that succeeded: {successes}; "
            f"the newer fork has {new_values}"
        )


run_main(run_scenario)
