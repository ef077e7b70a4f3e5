#!/usr/bin/env python3
"""A topic that is added to a link lacks the outputs of inputs that the copied offsets have passed.

Trigger: a service has processed 10 inputs, and the link has copied its group's offset. Its output
topic is then added to the link, and the source is lost before that topic's first copy.
Expected: after the failover, the group's offset passes no input whose output is missing.
Actual: the group is at 10, and the output is empty.

--control waits for the first copy.
"""

from support.cluster import Cluster
from support.links import Link, commit_offsets, fetch_offset, start_source
from support.scenario import Verdict, log_message, run_scenario
from support.waiting import wait_until

GROUP_ID = "orders-billing"
VALUES = [f"order-{index}" for index in range(10)]


def run_test(target: Cluster, is_control: bool) -> Verdict:
    source = start_source(target)
    for topic in ("orders", "invoices"):
        source.create_topic(topic, 1)
        source.open_http(1).append_values(topic, VALUES)
    commit_offsets(source, GROUP_ID, "orders", {0: len(VALUES)})
    link = Link(source, target, "orders")
    link.create()
    link.start_process()
    wait_until(lambda: fetch_offset(target, GROUP_ID, "orders"), "the copied offset")
    if not is_control:
        link.kill_processes()
    link.create("--topics=invoices")
    if is_control:
        link.wait_for_partitions("end_offset", [len(VALUES)] * 2)
    source.kill_nodes([1])
    log_message(target.run_text_command("link", "cutover", "orders", "--accept-data-loss"))
    offset = fetch_offset(target, GROUP_ID, "orders") or 0
    output_count = len(target.open_http(1).read_values("invoices"))
    return offset > output_count, f"the group is at {offset}, with {output_count} outputs"


run_scenario(run_test, node_count=1)
