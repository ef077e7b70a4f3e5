#!/usr/bin/env python3
"""`cluster remove 3 4` on four nodes is refused, and permanently removes node 3 without saying so.

`--control` sends a request that is refused at its first node, `cluster remove 9 4`.
"""

from operator_support import (
    IS_CONTROL,
    HarnessError,
    get_status,
    log,
    run_cli,
    run_test,
    start_cluster,
    wait_until,
)


def test(directory):
    nodes = start_cluster(directory, 4, initial_shard_count=4)
    result = run_cli(nodes[:1], "cluster", "remove", 9 if IS_CONTROL else 3, 4, is_checked=False)
    log(f"exit status {result.returncode}, stdout {result.stdout!r}, stderr {result.stderr!r}")
    if result.returncode != 1:
        raise HarnessError("the request was not refused")
    wait_until(lambda: not nodes[2].is_running(), "the exit of node 3", 15, is_required=False)
    member_ids = [node["node_id"] for node in get_status(nodes[:1])["nodes"]]
    log(
        "cluster resume 3:",
        run_cli(nodes[:1], "cluster", "resume", 3, is_checked=False).stderr.strip(),
    )
    return member_ids != [1, 2, 3, 4], f"after the refused request, the members are {member_ids}"


run_test(test)
