#!/usr/bin/env python3
"""A promotion appends to its topic after its retry was finally refused with an error.

During a promotion of two partitions, the HTTP node's packets to its peers are lost. It reports
`incomplete`. The operator sets fork.promote.enable=false, and the retry, with the same
Forklog-Request-Id, gets 403. When the link returns, TCP delivers the first attempt's request for
partition 1, whose records enter the topic. With --control, the operator leaves the config alone,
and a conflicting record makes the retry get a report with 409 instead. It needs `unshare`,
`nsenter`, `ip` and `nft`.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import run_scenario

BATCH_COUNT, RECORDS_PER_BATCH = 8, 90


def append_records(cluster, name, partition, records, node_ids=None):
    path = f"/v1/topics/{name}/partitions/{partition}/records"
    status, reply = cluster.call_http(
        "POST", path, {"records": records}, {"Idempotency-Key": str(time.time())}, node_ids=node_ids
    )
    assert status == 200, reply


def interrupt_promotion(cluster, index):
    """Returns (topic, request, other nodes) if partition 0 was promoted and the request for
    partition 1 is in the network."""
    cluster.wait_until_ready()
    time.sleep(4)
    topic, fork, kafka = f"orders-{index}", f"plan-{index}", cluster.open_kafka(1)
    assert kafka.create_topic(topic, 2, {"fork.promote.enable": "true"})["error"] == 0
    node_id = next(
        i for i in cluster.storage_ids if i not in kafka.get_metadata(topic)["leaders"].values()
    )
    other_ids = [i for i in cluster.storage_ids if i != node_id]
    fork_id = cluster.call_http("POST", "/v1/forks", {"name": fork, "parent": topic})[1]["id"]
    for _ in range(BATCH_COUNT):
        append_records(cluster, fork, 0, [{"value": "x" * 10_000}] * RECORDS_PER_BATCH)
    append_records(cluster, fork, 1, [{"value": "reroute"}] * 5)
    body = {
        "check": "unchanged",
        "expected_fork_id": fork_id,
        "expected_record_count": BATCH_COUNT * RECORDS_PER_BATCH + 5,
    }
    request = (
        "POST",
        f"/v1/forks/{fork}/promote",
        body,
        {"Forklog-Request-Id": f"promotion-{index}"},
    )
    with ThreadPoolExecutor() as executor:
        future = executor.submit(cluster.send_http, node_id, *request, timeout_s=30)
        # The audit event follows the check of both partitions, and precedes the appends.
        while not future.done() and f'"{fork}"' not in "".join(
            line
            for line in cluster.run_command("audit", "--json").stdout.splitlines()
            if "fork.promote" in line
        ):
            pass
        list(
            executor.map(
                lambda i: cluster.add_input_rule(
                    i,
                    f"ip saddr {cluster.get_host(node_id)} tcp dport "
                    f"{cluster.get_address(i, 'peer')[1]} drop",
                ),
                other_ids,
            )
        )
        status, report = future.result()
    states = [row["state"] for row in report.get("partitions", [])]
    print("first attempt:", status, report.get("status"), states, report.get("message") or report)
    if (status, states) == (503, ["promoted", "unknown"]):
        return topic, request, other_ids
    [cluster.flush_rules(i) for i in other_ids]
    assert index < 9, "no cut fell between the promotions of the two partitions"


def run(cluster, is_control):
    topic, request, other_ids = next(
        result for i in itertools.count() if (result := interrupt_promotion(cluster, i))
    )
    if is_control:
        append_records(cluster, topic, 1, [{"value": "conflict"}], other_ids)
    else:
        while cluster.open_kafka(other_ids[0]).alter_configs(
            topic, {"fork.promote.enable": "false"}
        )["error"]:
            time.sleep(0.1)
    status, reply = cluster.call_http(*request, node_ids=other_ids)
    print("retry:", status, reply.get("message") or reply["error"]["message"])
    assert status == (409 if is_control else 403)

    def count_promoted_records():
        records = cluster.call_http(
            "GET", f"/v1/topics/{topic}/partitions/1/records", node_ids=other_ids
        )[1]["records"]
        return sum(record["value"] == "reroute" for record in records)

    assert count_promoted_records() == 0
    [cluster.flush_rules(i) for i in other_ids]
    time.sleep(25)
    count = count_promoted_records()
    return (
        count > 0,
        f"after the retry's final status {status}, {count} of the fork's records entered "
        "partition 1 of the topic, expected 0",
    )


run_scenario(run, use_namespaces=True)
