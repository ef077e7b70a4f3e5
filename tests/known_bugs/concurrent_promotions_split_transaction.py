#!/usr/bin/env python3
"""Trigger: two requests promote one fork at once, and the parent gets a conflicting record. No
node fails.

Expected: once both have answered, the parent has all of the fork's transaction or none.
Actual: both answer `partial`, and the parent has a part of it until a third request.

--control: there is only one request.
"""

import contextlib
import json
import random
import time

from support.cluster import Cluster
from support.http import get_records_path
from support.scenario import Verdict, run_scenario
from support.transactions import start_producer
from support.waiting import TIMEOUT_S, wait_until

DURATION_S = 30


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    api, producer = cluster.open_failover_http(), start_producer(cluster, "writer", log_level=0)
    cluster.create_topic("orders", 3, "fork.promote.enable=true")
    deadline, index = time.monotonic() + DURATION_S, 0

    def is_ready() -> bool:
        return api.send_request("POST", path, {"dry_run": True}).status == 200

    while time.monotonic() < deadline:
        api.create_fork(fork := f"plan-{(index := index + 1)}", "orders")
        path = f"/v1/forks/{fork}/promote"
        producer.list_topics(fork, TIMEOUT_S)
        producer.begin_transaction()
        for partition in range(3):
            producer.produce(fork, fork, f"{fork}-{partition}", partition)
        producer.commit_transaction(TIMEOUT_S)
        wait_until(is_ready, "the markers")
        with contextlib.closing(cluster.open_http(1).open_connection()) as connection:
            connection.request("POST", path, "{}", {"Forklog-Request-Id": fork})
            time.sleep(random.uniform(0, 0.01))
            api.append_records("orders", [{"key": f"{fork}-2", "value": "production"}], 2)
            reports = [] if is_control else [api.send_request("POST", path, {}).parse_json()]
            reports.append(json.loads(connection.getresponse().read()))
        pages = [api.fetch_json("GET", get_records_path("orders", p), offset=-4) for p in range(3)]
        has_records = [fork in [record["value"] for record in page["records"]] for page in pages]
        if len(set(has_records)) > 1:
            messages = [(report["status"], report["message"]) for report in reports]
            return True, f"attempt {index}: partitions {has_records} after {messages}"
        api.send_request("DELETE", f"/v1/forks/{fork}")
    return False, f"{index} transactions are whole"


run_scenario(run_test)
