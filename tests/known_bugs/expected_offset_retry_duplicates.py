#!/usr/bin/env python3
"""The retry of `POST /v1/topics/NAME/records` with `expected_offset` is stored again after
partitions were added.

The control adds no partitions.
"""

from interfaces_harness import run_cluster, run_main

TOPIC_COUNT = 10


def run_scenario(is_control):
    with run_cluster() as cluster:
        statuses, record_counts = [], []
        for index in range(TOPIC_COUNT):
            name, key = f"shipments-{index}", f"SHP-{index}"
            cluster.create_topic(name, 2)
            body = {"records": [{"key": key, "value": "booked"}], "expected_offset": 0}
            # The client does not receive this response.
            cluster.call_api("POST", f"/v1/topics/{name}/records", body)
            if not is_control:
                cluster.run_command("topic", "add-partitions", name, "--total", 8)
            statuses.append(cluster.send_request("POST", f"/v1/topics/{name}/records", body)[0])
            record_counts.append(
                len(cluster.call_api("GET", f"/v1/topics/{name}/search", key=key)["records"])
            )
        return max(
            record_counts
        ) > 1, f"statuses of the retries: {statuses}; stored copies: {record_counts}"


run_main(run_scenario)
