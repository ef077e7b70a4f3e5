#!/usr/bin/env python3
"""A copy of a transactional service that writes only to a fork fences the production instance.

Trigger: production has an open transaction on `routes`. A copy with the same configuration, except
for the name of a fork as its output, starts and commits. There is no fault.
Expected: forks are isolated from production. Production commits, or the copy is refused.
Actual: production's transaction is aborted, and its producer ends with the fatal error `_FENCED`.

--control: the copy has another `transactional.id`.
"""

import contextlib

from confluent_kafka import KafkaException

from support.cluster import Cluster
from support.scenario import Verdict, run_scenario
from support.transactions import read_committed, start_producer, write_value


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("routes", 1)
    cluster.open_failover_http().create_fork("what-if", "routes")
    production = start_producer(cluster, "router")
    write_value(production, "routes", b"production")
    with contextlib.suppress(KafkaException):
        copy = start_producer(cluster, "router-copy" if is_control else "router")
        write_value(copy, "what-if", b"copy")
        copy.commit_transaction(30)
    try:
        production.commit_transaction(30)
    except KafkaException as error:
        return (
            True,
            f"production's commit failed: {error}; routes has {read_committed(cluster, 'routes')}",
        )
    return False, "production has committed"


run_scenario(run_test)
