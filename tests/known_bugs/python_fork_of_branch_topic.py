#!/usr/bin/env python3
"""`client.fork(branch.get_topic(NAME))` forks the production topic instead of the branch's.

With `--control`, the parent is given as `client.get_fork("BRANCH:TOPIC")`.
"""

from forks_harness import run_cluster, run_main


def list_values(topic):
    return [record.value.decode() for record in topic.replay_records()]


def run_scenario(is_control):
    import forklog

    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        cluster.create_topic("shipments")
        cluster.append_records("shipments", [{"value": "before-branch"}])
        client = forklog.Client(cluster.bootstrap_servers)
        with client.branch(["shipments"]) as branch:
            branch_topic = branch.get_topic("shipments")
            branch_topic.append_record("branch-what-if")
            branch_topic.flush()
            cluster.append_records("shipments", [{"value": "production-after-branch"}])
            parent = client.get_fork(f"{branch.name}:shipments") if is_control else branch_topic
            try:
                fork = client.fork(parent)
            except forklog.InvalidArgumentError as error:
                return False, f"fork() raised {error!r}"
            parent_values, fork_values = list_values(parent), list_values(fork)
            return fork_values != parent_values, (
                f"the parent handle has {parent_values}; its new fork has {fork_values} "
                f"and the parent {fork.get_summary().parent_name}"
            )


run_main(run_scenario)
