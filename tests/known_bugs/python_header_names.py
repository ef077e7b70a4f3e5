#!/usr/bin/env python3
"""The Python package mishandles two shapes of header name that the server accepts.

A search for a name with "=" returns another record, and a name that is not UTF-8 ends every replay
with `SystemError`. With `--control`, the names are plain.
"""

from forks_harness import run_cluster, run_main


def run_scenario(is_control):
    import forklog

    with run_cluster(["memory_limit_mb=256", "initial_shard_count=3"]) as cluster:
        cluster.create_topic("shipments")
        fork = forklog.Client(cluster.bootstrap_servers).fork("shipments")
        name = "a-b" if is_control else "a=b"
        fork.append_record("expected", headers={name: "c"})
        fork.append_record("other", headers={"a": "b=c"})
        try:
            values = [record.value for record in fork.search_records(headers={name: "c"})]
        except forklog.InvalidArgumentError:
            values = None
        binary_name = "plain" if is_control else {"base64": "/w=="}
        cluster.append_records(fork.name, [{"headers": [{"key": binary_name, "value": "x"}]}])
        try:
            replay_result = len(list(fork.replay_records()))
        except (forklog.ForklogError, SystemError) as error:
            replay_result = error
        has_bug = values not in (None, [b"expected"]) or isinstance(replay_result, SystemError)
        return (
            has_bug,
            f"the search returned {values}; the replay of 3 records gave {replay_result!r}",
        )


run_main(run_scenario)
