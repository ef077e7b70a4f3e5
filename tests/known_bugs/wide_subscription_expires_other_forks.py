#!/usr/bin/env python3
"""One agent's wide subscription makes another agent's fork expire under its running consumer.

A node reports at most 32,768 uses of forks in each 500 ms, for all principals together, and
silently discards the rest. Each classic heartbeat adds one use for each subscribed name, also
for a missing one. Agent A's confluent-kafka consumer has paused its partition, so only its
heartbeats renew the lease. Agent B's member subscribes to 33,000 missing names.
With --control it subscribes to 32,000. With --secure the agents are authenticated users.
"""

import json
import sys
import threading
import time

from confluent_kafka import Consumer

from suspects_harness import run_scenario, wait_until

LEASE_MS, OBSERVATION_S, HEARTBEAT_INTERVAL_S, IS_SECURE = 15_000, 90, 0.05, "--secure" in sys.argv


def create_agent(cluster, name):
    """Returns the token, or None without authentication."""
    if not IS_SECURE:
        return None
    result = cluster.run_command(
        "user", "create", name, "--role", "agent", "--read", "events", "--json"
    )
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)["token"]


def run(cluster, is_control):
    assert cluster.run_command("topic", "create", "events", "--partitions", "1").returncode == 0
    token, other_token = create_agent(cluster, "agent-a"), create_agent(cluster, "agent-b")
    headers = {"X-Client-Id": "agent-a"}
    status, reply = cluster.call_http(
        "POST",
        "/v1/forks",
        {"name": "plan", "parent": "events", "lease_ms": LEASE_MS},
        headers,
        token,
    )
    assert status == 201, reply
    body = {"records": [{"value": f"step-{i}"} for i in range(5)], "expected_offset": 0}
    assert (
        cluster.call_http("POST", "/v1/topics/plan/partitions/0/records", body, headers, token)[0]
        == 200
    )
    consumer = Consumer(
        {
            **cluster.get_librdkafka_config(token=token),
            "client.id": "agent-a",
            "group.id": "planner",
            "enable.auto.commit": False,
        }
    )
    consumer.subscribe(["plan"])
    wait_until(
        lambda: consumer.poll(0.1) or consumer.assignment(), 30, "the consumer has its partition"
    )
    consumer.pause(consumer.assignment())

    connection = cluster.open_kafka(1, other_token, "agent-b", timeout_s=30)
    member = connection.join_group(
        "wide", [f"missing-{i}" for i in range(32_000 if is_control else 33_000)]
    )
    assert member["error"] == 0, member
    identity = ("wide", member["generation"], member["member_id"])
    assert connection.sync_group(*identity)["error"] == 0
    stop_event, error_codes = threading.Event(), []

    def send_heartbeats():
        while not stop_event.wait(HEARTBEAT_INTERVAL_S):
            error_codes.append(connection.send_heartbeat(*identity)["error"])

    thread = threading.Thread(target=send_heartbeats, daemon=True)
    thread.start()
    start_time, status = time.monotonic(), 200
    while status != 404 and time.monotonic() - start_time < OBSERVATION_S:
        consumer.poll(0.5)
        # A description is no use, so it does not renew the lease.
        status = cluster.call_http("GET", "/v1/forks/plan", None, headers, token)[0]
    duration_s = time.monotonic() - start_time
    stop_event.set()
    thread.join()
    assert error_codes and not any(error_codes), set(error_codes)
    status, reply = cluster.call_http(
        "GET", "/v1/topics/plan/partitions/0/records", None, headers, token
    )
    consumer.close()
    outcome = (
        f"{len(reply['records'])} of 5 records"
        if status == 200
        else f"{status}: {reply['error']['message']}"
    )
    return status != 200, (
        f"after {duration_s:.0f} s with a heartbeat every 3 s and a lease of "
        f"{LEASE_MS // 1000} s, a read of the fork gives {outcome}; "
        f"the other agent sent {len(error_codes)} heartbeats; peak memory "
        f"{cluster.get_peak_resident_mb(1)} MiB"
    )


run_scenario(run, storage_count=1, is_secure=IS_SECURE, settings=["memory_limit_mb=1024"])
