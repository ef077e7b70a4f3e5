#!/usr/bin/env python3
"""A fork and then its parent write one key, and the parent gains partitions in between. The check
`unchanged` ignores the added partitions, and promotes. All writers use Murmur2.

--control: no partition is added.
"""

import time

from kafka.partitioner import murmur2

import forklog
from clients_harness import run_cluster, run_main

# It has partition 0 of 2, and partition 2 of 4.
KEY = next(key for key in (b"SHP-%d" % index for index in range(99)) if murmur2(key) % 4 == 2)


def check_promotion(is_control):
    with run_cluster() as cluster, forklog.Client(cluster.bootstrap, client_id="planner") as client:
        cluster.create_topic("shipments", 2, {"fork.promote.enable": "true"})
        fork = client.fork("shipments")
        fork.append_record("rerouted", key=KEY)
        if not is_control:
            cluster.run_command("topic", "add-partitions", "shipments", "--total", "4")
        time.sleep(1)
        with client.get_topic("shipments") as topic:
            topic.append_record("delivered", key=KEY)
        parent_count = fork.get_diff().parent_record_count
        try:
            report = fork.promote_records(check="unchanged")
        except forklog.PromotionError as error:
            report = error.report
        records = [(item.partition, item.value) for item in topic.search_records(key=KEY)]
        return report.status != "refused", (
            f"the diff has {parent_count} of the parent's 1 new record; the promotion is "
            f"{report.status} ({report.message}); the key's records in the topic: {records}"
        )


run_main(check_promotion)
