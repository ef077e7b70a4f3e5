#!/usr/bin/env python3
"""`search_records` finds nothing for a key that is a member of a `(str, Enum)` class.

The query has `str(key)`, which is the member's name. The control passes the member's value.
"""

import enum

import forklog

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario


class Region(str, enum.Enum):
    EUROPE = "eu"


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    key = Region.EUROPE.value if is_control else Region.EUROPE
    with forklog.Client(cluster.bootstrap_servers) as client:
        fork = client.fork("orders")
        fork.append_records([{"key": key, "value": "order"}])
        stored_keys = [record.key for record in fork.search_records()]
        found_keys = [record.key for record in fork.search_records(key=key)]
    return found_keys != stored_keys, f"the fork has {stored_keys}, the search finds {found_keys}"


run_scenario(run_test)
