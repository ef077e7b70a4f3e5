#!/usr/bin/env python3
"""A fork and then its parent write one key, and the parent gains partitions in between. The check
`unchanged` ignores the added partitions, and promotes. All writers use Murmur2.

--control: no partition is added.
"""

import time

from kafka.partitioner import murmur2

import forklog
from known_support import run_scenario

# It has partition 0 of 2, and partition 2 of 4.
KEY = next(key for key in (b"SHP-%d" % index for index in range(99)) if murmur2(key) % 4 == 2)


def run_test(cluster, is_control):
    cluster.create_topic("shipments", 2, "fork.promote.enable=true")
    client = forklog.Client(cluster.get_bootstrap_servers(), client_id="planner")
    fork = client.fork("shipments")
    fork.append_record("rerouted", key=KEY)
    if not is_control:
        cluster.run_json("topic", "add-partitions", "shipments", "--total", 4)
    time.sleep(1)
    with client.get_topic("shipments") as topic:
        topic.append_record("delivered", key=KEY)
    try:
        report = fork.promote_records(check="unchanged")
    except forklog.PromotionError as error:
        report = error.report
    return report.status == "promoted", f"the promotion is {report.status}: {report.message}"


run_scenario(run_test, storage_count=1)
