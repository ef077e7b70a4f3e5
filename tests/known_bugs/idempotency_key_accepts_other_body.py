#!/usr/bin/env python3
"""An idempotency key of an append of several keys is accepted again for a part of its records.

Trigger: no fault. Python's `append_records` appends 10 keys. A second call has the same
`idempotency_key` and only the last record.
Expected: it is refused as another body, or appends nothing.
Actual: it stores that record a second time, in the same partition.

--control repeats the last five records, which select several partitions.
"""

import forklog

from support.cluster import Cluster
from support.scenario import Verdict, log_message, run_scenario


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("trucks", 4, "partitioner=murmur2")
    topic = forklog.Client(cluster.bootstrap_servers, client_id="router").get_topic("trucks")
    records = [{"key": f"truck-{index}", "value": "moved"} for index in range(10)]
    topic.append_records(records, idempotency_key="move-1")
    try:
        topic.append_records(records[-5 if is_control else -1 :], idempotency_key="move-1")
    except forklog.ForklogError as error:
        log_message(repr(error))
    record_count = len(list(topic.search_records()))
    return record_count != len(records), f"the topic has {record_count} records of 10 keys"


run_scenario(run_test, node_count=1)
