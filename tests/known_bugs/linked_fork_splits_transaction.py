#!/usr/bin/env python3
"""A fork at the end of a linked topic has a part of a transaction.

Trigger: each transaction of the source writes one record to each of two partitions. The copy is
forked at its end while the link runs. There is no fault.
Expected: "A fork or branch at the end has all of a transaction or none", or the fork is refused.
Actual: the fork has a transaction's record in one partition, and never gets the other.

--control: the source is forked instead.
"""

import itertools
import threading
import time

from support.cluster import Cluster
from support.links import open_link, start_source
from support.scenario import Verdict, run_scenario
from support.transactions import start_producer

FORK_COUNT = 500


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    source = start_source(cluster)
    source.create_topic("ledger", 2)
    producer = start_producer(source, "transfer")

    def write_transactions() -> None:
        for number in itertools.count():
            producer.begin_transaction()
            for partition in 0, 1:
                producer.produce("ledger", str(number), partition=partition)
            producer.commit_transaction(30)
            time.sleep(0.02)

    threading.Thread(target=write_transactions, daemon=True).start()
    with open_link(source, cluster, "ledger") as link:
        link.create()
        link.start_process()
        http = (source if is_control else cluster).open_failover_http()
        time.sleep(3)
        for index in range(FORK_COUNT):
            if (
                http.send_request(
                    "POST", "/v1/forks", {"name": f"fork-{index}", "parent": "ledger"}
                ).status
                >= 300
            ):
                continue
            first, second = (
                set(http.read_values(f"fork-{index}", partition)) for partition in (0, 1)
            )
            if first != second:
                return (
                    True,
                    f"fork {index} has only one record of {len(first ^ second)} transactions",
                )
    return False, f"each of {FORK_COUNT} forks has whole transactions"


run_scenario(run_test)
