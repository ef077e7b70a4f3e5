#!/usr/bin/env python3
"""An HTTP change that got 503 runs after its retry, if the client keeps its connection.

The link between the HTTP node and the controller's leader drops packets for a few seconds. Two
clients, each on one keep-alive connection, repeat a request after 503, as docs/http-api.md says,
and go on:

- One creates a fork, and then drops it.
- One sets a fork's lease to 3 s, and then to 1 hour.

When the link returns, TCP delivers the first attempts. The dropped fork exists again, and the
other fork expires with its acknowledged record. With --control, each request has a new
connection. It needs `unshare`, `nsenter`, `ip` and `nft`.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from history_harness import run_scenario


def run(cluster, is_control):
    time.sleep(4)
    controller_id = cluster.call_http("GET", "/v1/cluster")[1]["controller_leader"]
    node_id = next(i for i in cluster.storage_ids if i != controller_id)
    kafka = cluster.open_kafka(node_id)
    for index in itertools.count():
        topic = f"orders-{index}"
        assert kafka.create_topic(topic, 1, {})["error"] == 0
        if kafka.get_metadata(topic)["leaders"][0] != controller_id:
            break

    def append_record(name):
        path = f"/v1/topics/{name}/partitions/0/records"
        assert (
            cluster.call_http(
                "POST",
                path,
                {"records": [{"value": "x"}]},
                {"Idempotency-Key": str(time.time())},
                node_ids=[node_id],
            )[0]
            == 200
        )

    def send_requests(requests):
        """Returns the statuses of all attempts."""
        connection, statuses = None if is_control else cluster.open_http(node_id, 30), []
        for request in requests:
            while True:
                statuses.append(
                    cluster.send_http(node_id, *request, connection=connection, timeout_s=30)[0]
                )
                if statuses[-1] != 503:
                    break
            assert statuses[-1] in (200, 201, 204), statuses
        return statuses

    assert (
        cluster.call_http(
            "POST", "/v1/forks", {"name": "plan", "parent": topic}, node_ids=[node_id]
        )[0]
        == 201
    )
    for _ in range(3):
        append_record("plan")
    creation = "POST", "/v1/forks", {"name": "what-if", "parent": topic}
    renewals = [
        ("POST", "/v1/forks/plan/renew", {"lease_ms": lease_ms}) for lease_ms in (3000, 3_600_000)
    ]
    cluster.cut_links([node_id], [controller_id])
    with ThreadPoolExecutor() as executor:
        print(
            "statuses:",
            list(
                executor.map(send_requests, [[creation, ("DELETE", "/v1/forks/what-if")], renewals])
            ),
        )

    def describe_fork(name):
        return cluster.call_http("GET", f"/v1/forks/{name}", node_ids=[controller_id])

    assert describe_fork("what-if")[0] == 404 and describe_fork("plan")[1]["lease_ms"] == 3_600_000
    append_record(topic)
    for i in cluster.node_ids:
        cluster.flush_rules(i)
    time.sleep(25)
    dropped_status, (renewed_status, reply) = describe_fork("what-if")[0], describe_fork("plan")
    status, _ = cluster.call_http(*creation)
    inherited_count = cluster.call_http("GET", "/v1/topics/what-if")[1]["record_count"]
    print(cluster.run_command("audit").stdout)
    return dropped_status != 404 or renewed_status != 200 or reply["lease_ms"] != 3_600_000, (
        f"the dropped fork has the status {dropped_status}, expected 404; creating it again "
        f"gives {status} with {inherited_count} of the parent's 1 records; "
        f"the fork with a lease of 1 hour has the status {renewed_status}, expected 200: "
        f"{reply.get('error', {}).get('message') or reply['lease_ms']}"
    )


run_scenario(run, use_namespaces=True)
