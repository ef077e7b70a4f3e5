#!/usr/bin/env python3
"""A fork of a copy lacks keys if its source was compacted, and has `cleanup.policy=delete` now.

Trigger: the source has compacted the first values of 10 keys. It gets the policy `delete`, and is
linked. The copy is forked between the first and second values.
Expected: the fork is refused, as the same fork of the source is.
Actual: it is created, and has none of the keys.

--control: the policy stays `compact`.
"""

from support.cluster import Cluster
from support.http import get_records_path
from support.links import Link, read_contents, start_source
from support.scenario import Verdict, run_scenario
from support.waiting import wait_until

NAME, KEYS = "balances", [f"account-{index}" for index in range(10)]


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    source = start_source(cluster)
    configs = ["min.compaction.lag.ms=0", "min.cleanable.dirty.ratio=0", "segment.ms=1000"]
    source.create_topic(NAME, 1, "cleanup.policy=compact", *configs)
    api, others = source.open_failover_http(), [f"other-{index}" for index in range(200)]
    api.append_records(NAME, [{"key": key, "value": "1"} for key in KEYS + others + KEYS])

    def is_compacted() -> bool:
        api.append_records(NAME, [{"key": "filler", "value": "1"}])
        return api.fetch_json("GET", get_records_path(NAME), limit=1)["records"][0]["offset"] > 0

    wait_until(is_compacted, "a pass", interval_s=1)
    if not is_control:
        source.run_text_command("topic", "alter", NAME, "--config=cleanup.policy=delete")
    arguments = ["fork", "create", "what-if", f"--parent={NAME}", "--offsets=0:100"]
    assert source.attempt_command(*arguments).returncode, "the source accepts the fork"
    link = Link(source, cluster, NAME)
    link.create()
    link.start_process()
    link.wait_for_equal_contents()
    result = cluster.attempt_command(*arguments)
    if result.returncode:
        return False, f"the fork is refused: {result.stderr}"
    keys = {key for _, key, _, _ in read_contents(cluster, "what-if").values()}
    missing_keys = [key for key in KEYS if key.encode() not in keys]
    return missing_keys, f"the fork lacks {len(missing_keys)} of {len(KEYS)} keys"


run_scenario(run_test, node_count=1)
