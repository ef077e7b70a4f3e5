#!/usr/bin/env python3
"""The retry of a stored HTTP append gets the final status 403 instead of its first reply, if
that append took its user past the quota `tail_mb`. The control has a quota that is not reached.
"""

import time

from interfaces_harness import run_cluster, run_main


def run_scenario(is_control):
    with run_cluster() as cluster:
        cluster.create_topic("shipments")
        quota = f"tail_mb={100 if is_control else 1}"
        user = cluster.run_json_command(
            "user", "create", "planner", "--role", "agent", "--read", "*", "--quota", quota
        )
        credential = {"Authorization": "Bearer " + user["token"]}
        cluster.call_api(
            "POST", "/v1/forks", {"name": "what-if", "parent": "shipments"}, credential
        )

        def append_batch(key):
            body = {"records": [{"value": key + "x" * 700_000}]}
            path = "/v1/topics/what-if/partitions/0/records"
            return cluster.send_request("POST", path, body, {**credential, "Idempotency-Key": key})

        append_batch("first")
        # The client does not receive this response, and retries after its timeout.
        first_reply = append_batch("second")
        time.sleep(5)
        retry_reply = append_batch("second")
        stored_count = len(cluster.read_records("what-if"))
        summary = (
            f"first reply {first_reply}; retry {retry_reply}; {stored_count} of 2 batches are "
            "stored"
        )
        return first_reply[0] == 200 and retry_reply != first_reply, summary


run_main(run_scenario)
