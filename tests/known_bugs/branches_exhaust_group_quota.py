#!/usr/bin/env python3
"""One agent commits offsets in several branches, in each until it is refused. Another agent's first
commit is then refused too.

--control: the first agent uses one branch.
"""

import itertools

from support.cluster import Cluster
from support.raw import (
    Connection,
)
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

RETRIABLE_ERRORS = {3, 14, 15, 16}


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    first_token, second_token = [
        cluster.run_command("user", "create", name, "--role=agent", "--read=orders")["token"]
        for name in ("first", "second")
    ]

    def open_branch(name: str, token: str) -> Connection:
        branch = cluster.run_command("branch", "create", name, "--topics=orders", token=token)
        config = branch["kafka_config"]
        connection = Connection(cluster.get_node().kafka_address, ca_file=cluster.ca_file)
        connection.authenticate(config["sasl.username"], config["sasl.password"])
        return connection

    def commit_offset(connection: Connection, index: int) -> int:
        def try_commit() -> list[int]:
            result = connection.commit_offset(f"group-{index}", "orders", 0, "m" * 4000)
            return [] if result.error_code in RETRIABLE_ERRORS else [result.error_code]

        return wait_until(try_commit, "a final response to the commit", 30)[0]

    for branch_index in range(1 if is_control else 10):
        connection = open_branch(f"branch-{branch_index}", first_token)
        quota_error = next(
            filter(None, (commit_offset(connection, index) for index in itertools.count()))
        )
    error = commit_offset(open_branch("other", second_token), 0)
    assert error in (0, quota_error), f"expected error 0 or {quota_error}, but got {error}"
    return error, f"the second agent's first commit got the error code {error}"


run_scenario(run_test, node_count=1, is_secure=True, initial_shard_count=1)
