#!/usr/bin/env python3
"""HTTP stores a header name that contains U+0000. Python's `replay_records` silently returns the
name cut at that character, while `search_records` returns all of it.

--control: the name has a hyphen instead.
"""

import forklog
from known_support import run_scenario


def run_test(cluster, is_control):
    cluster.create_topic("shipments", 1)
    name = "approved-draft" if is_control else "approved\0draft"
    cluster.append_records("shipments", 0, [{"headers": [{"key": name, "value": "yes"}]}])
    topic = forklog.Client(cluster.get_bootstrap_servers()).get_topic("shipments")
    (replayed,), (found,) = topic.replay_records(), topic.search_records()
    return replayed != found, f"the replay has {replayed.headers}, and the search {found.headers}"


run_scenario(run_test, storage_count=1)
