#!/usr/bin/env python3
"""A second `Client.fork(parent, name=NAME)` returns the existing fork instead of a new one or an
error.

Two separate clients ask for a fork of the same name. With `--control`, the names differ.
"""

from forks_harness import run_cluster, run_main


def list_values(fork):
    return [record.value.decode() for record in fork.replay_records()]


def run_scenario(is_control):
    import forklog

    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        cluster.create_topic("shipments")
        cluster.append_records("shipments", [{"value": "production-0"}])
        first_client = forklog.Client(cluster.bootstrap_servers)
        first_fork = first_client.fork("shipments", name="what-if")
        first_fork.append_record("first-client-record")
        first_fork.flush()
        cluster.append_records("shipments", [{"value": "production-1"}])

        second_client = forklog.Client(cluster.bootstrap_servers)
        second_name = "other-what-if" if is_control else "what-if"
        try:
            with second_client.fork("shipments", name=second_name) as second_fork:
                second_values = list_values(second_fork)
        except forklog.AlreadyExistsError as error:
            return False, f"the second fork() raised {error!r}"
        try:
            first_values = list_values(first_fork)
        except forklog.NotFoundError as error:
            first_values = repr(error)
        has_bug = second_values != ["production-0", "production-1"]
        has_bug |= first_values != ["production-0", "first-client-record"]
        return has_bug, (
            f"the second client's new fork has {second_values}; "
            f"after its with block, the first client's fork gives {first_values}"
        )


run_main(run_scenario)
