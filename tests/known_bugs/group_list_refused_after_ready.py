#!/usr/bin/env python3
"""A stock client's ListGroups fails on a healthy cluster that has just reported readiness. With
--control, it waits for 3 s first."""

import time

import kafka

from clients_harness import run_cluster, run_main


def check(is_control):
    with run_cluster() as cluster:
        time.sleep(3 * is_control)
        try:
            groups = kafka.KafkaAdminClient(
                bootstrap_servers=cluster.bootstrap.split(",")
            ).list_groups()
        except kafka.errors.CoordinatorLoadInProgressError as error:
            return True, f"list_groups raised {error!r}"
        return False, f"list_groups returned {groups}"


run_main(check)
