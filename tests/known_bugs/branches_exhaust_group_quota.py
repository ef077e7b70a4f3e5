#!/usr/bin/env python3
"""One agent commits offsets in several branches, in each until it is refused. Another agent's first
commit is then refused too.

--control: the first agent uses one branch.
"""

import itertools

from known_support import run_scenario, wait_until

RETRIABLE_ERRORS = {3, 14, 15, 16}


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    first_token, second_token = [
        cluster.run_json("user", "create", name, "--role=agent", "--read=orders")["token"]
        for name in ("first", "second")
    ]

    def open_branch(name, token):
        cluster.token = token
        config = cluster.run_json("branch", "create", name, "--topics=orders")["kafka_config"]
        return cluster.open_kafka(1, f"{config['sasl.username']}:{config['sasl.password']}")

    def commit_offset(connection, index):
        def try_commit():
            reply = connection.commit_offset(f"group-{index}", "orders", 0, 0, "m" * 4000)
            return reply["error"] not in RETRIABLE_ERRORS and reply

        return wait_until(try_commit, 30, "a final response to the commit")["error"]

    for branch_index in range(1 if is_control else 10):
        connection = open_branch(f"branch-{branch_index}", first_token)
        quota_error = next(
            filter(None, (commit_offset(connection, index) for index in itertools.count()))
        )
    error = commit_offset(open_branch("other", second_token), 0)
    assert error in (0, quota_error), f"expected error 0 or {quota_error}, but got {error}"
    return error, f"the second agent's first commit got the error code {error}"


run_scenario(run_test, storage_count=1, is_secure=True, settings=["initial_shard_count=1"])
